package org.payledger.ledger.shard.accounts;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.shard.state.RowKeys;

/** The legs of the transaction that is being made, for {@link Postings} to check and post. It is used again and again. */
public final class Posting {
    /** A leg whose account's id lies in another's array, as UTF-8. */
    public static final class Line {
        byte[] text = {};
        int from;
        int length;
        String currency = "";
        long amount;
        /** See {@link org.payledger.ledger.model.Entry}. */
        public boolean inHistory;
        /** Null until it has been looked up. */
        @Nullable
        Account account;

        String id() {
            return new String(text, from, length, StandardCharsets.UTF_8);
        }
    }

    private Line[] lines = {};
    private int size;

    /** Drops all legs but the first few. */
    public Posting keep(int count) {
        size = count;
        return this;
    }

    public Posting of(List<Leg> legs) {
        keep(0);
        for (Leg leg : legs) {
            add(leg.account(), leg.currency(), leg.amount());
        }
        return this;
    }

    public Posting add(String account, String currency, long amount) {
        byte[] id = account.getBytes(StandardCharsets.UTF_8);
        return add(id, 0, id.length, currency, amount);
    }

    public Posting add(Account account, long amount) {
        add(account.bytes, RowKeys.SLOT_BYTES, account.keyLength - RowKeys.SLOT_BYTES, account.currency, amount);
        lines[size - 1].account = account;
        return this;
    }

    /** Adds a leg. Credits are positive. */
    public Posting add(byte[] text, int from, int length, String currency, long amount) {
        if (size == lines.length) grow();
        Line line = lines[size++];
        line.text = text;
        line.from = from;
        line.length = length;
        line.currency = currency;
        line.amount = amount;
        line.inHistory = amount != 0;
        line.account = null;
        return this;
    }

    int size() {
        return size;
    }

    public Line line(int index) {
        return lines[index];
    }

    /** Whether the legs sum to zero in each currency. */
    boolean isBalanced() {
        for (int i = 0; i < size; i++) {
            String currency = lines[i].currency;
            if (i > 0 && currency.equals(lines[i - 1].currency)) continue;
            long net = 0;
            for (int j = 0; j < size; j++) {
                if (currency.equals(lines[j].currency)) net = Math.addExact(net, lines[j].amount);
            }
            if (net != 0) return false;
        }
        return true;
    }

    @Override
    public String toString() {
        return Arrays.stream(lines, 0, size).map(line -> new Leg(line.id(), line.currency, line.amount)).toList()
                .toString();
    }

    private void grow() {
        lines = Stream.concat(Stream.of(lines), Stream.generate(Line::new).limit(size + 4L)).toArray(Line[]::new);
    }
}
