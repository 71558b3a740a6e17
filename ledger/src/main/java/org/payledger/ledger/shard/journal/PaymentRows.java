package org.payledger.ledger.shard.journal;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The rows of a payment that one fact reads or writes singly: its refunds and disputes, and its pairs by amount. */
public final class PaymentRows {
    private static final byte REFUND = 'a';
    private static final byte DISPUTE = 'b';
    private static final byte CHARGE = 'f';
    private static final byte MOVE = 'm';
    private static final byte PAIRS = 'p';
    private static final byte TIMELINE = 't';
    private static final int STRETCHES_PER_READ = 16;

    /** How many requests and notices of one amount could pair, by attempt. See {@link PaymentPart.Effect}. */
    public record Pairs(List<Count> counts) {
        public static final Pairs NONE = new Pairs(List.of());

        public record Count(int attempt, int waiting, int free) {}

        public Pairs plus(PaymentPart.Effect effect) {
            List<Count> next = new ArrayList<>();
            int waiting = effect.waiting();
            int free = effect.free();
            for (Count count : counts) {
                if (count.attempt == effect.attempt()) {
                    waiting += count.waiting;
                    free += count.free;
                } else {
                    next.add(count);
                }
            }
            if (waiting != 0 || free != 0) next.add(new Count(effect.attempt(), waiting, free));
            return new Pairs(next);
        }
    }

    /** A stretch of a payment's timeline that its own row no longer holds. */
    public record Stretch(List<Long> later) {}

    private final Rows<PaymentPart> parts;
    private final Rows<Pairs> pairs;
    private final Rows<Stretch> stretches;

    public PaymentRows(Store store) {
        parts = new Rows<>(store, Table.PAYMENT_PARTS, PaymentPart.class);
        pairs = new Rows<>(store, Table.PAYMENT_PARTS, Pairs.class);
        stretches = new Rows<>(store, Table.PAYMENT_PARTS, Stretch.class);
    }

    public @Nullable PaymentPart part(long payment, boolean refund, String id) {
        return parts.get(partKey(payment, refund, id));
    }

    public void put(long payment, PaymentPart part) {
        parts.put(partKey(payment, part instanceof PaymentPart.Refund, part.id()), part);
    }

    /** The refunds, then the disputes. */
    public List<PaymentPart> parts(long payment) {
        List<PaymentPart> all = new ArrayList<>(parts.all(prefix(payment, REFUND)));
        all.addAll(parts.all(prefix(payment, DISPUTE)));
        return all;
    }

    /** Those that some facts are about, in the same order. */
    public List<PaymentPart> parts(long payment, List<Fact> facts) {
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Fact fact : facts) {
            if (!fact.type().isPayment()) keys.add(partKey(payment, fact.type().isRefund(), fact.id()));
        }
        return keys.stream().map(parts::get).filter(Objects::nonNull).toList();
    }

    public Pairs pairs(long payment, long amount) {
        Pairs found = pairs.get(numberKey(payment, PAIRS, amount));
        return found == null ? Pairs.NONE : found;
    }

    public void put(long payment, long amount, Pairs next) {
        pairs.put(numberKey(payment, PAIRS, amount), next);
    }

    public void put(long payment, Stretch stretch) {
        stretches.put(numberKey(payment, TIMELINE, stretch.later.getFirst()), stretch);
    }

    /** At least so many of the distances in a payment's stretches that are greater than one, or else all of them. */
    List<Long> later(long payment, long beyond, int count) {
        List<Long> found = new ArrayList<>();
        for (long from = startOfStretch(payment, beyond); found.size() < count;) {
            List<Stretch> some = stretchesFrom(payment, from, STRETCHES_PER_READ);
            some.forEach(stretch -> stretch.later.stream().filter(distance -> distance > beyond).forEach(found::add));
            if (some.isEmpty()) break;
            from = some.getLast().later.getLast() + 1;
        }
        return found;
    }

    /** Where the last stretch starts that is not beyond a distance, or 0. Rows can be sought only forwards. */
    private long startOfStretch(long payment, long distance) {
        long low = 0;
        for (long high = distance; low < high;) {
            long middle = (low + high + 1) >>> 1;
            List<Stretch> next = stretchesFrom(payment, middle, 1);
            if (!next.isEmpty() && next.getFirst().later.getFirst() <= distance) {
                low = next.getFirst().later.getFirst();
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private List<Stretch> stretchesFrom(long payment, long distance, int count) {
        byte[] prefix = prefix(payment, TIMELINE);
        return stretches.page(numberKey(payment, TIMELINE, distance), key -> RowKeys.startsWith(key, prefix), count)
                .map(Rows.Row::value);
    }

    public static byte[] chargeKey(long payment, String charge) {
        return RowKeys.concat(prefix(payment, CHARGE), charge.getBytes(StandardCharsets.UTF_8));
    }

    public static byte[] moveKey(long payment, String charge) {
        return RowKeys.concat(prefix(payment, MOVE), charge.getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] partKey(long payment, boolean refund, String id) {
        return RowKeys.concat(prefix(payment, refund ? REFUND : DISPUTE), id.getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] numberKey(long payment, byte kind, long number) {
        return RowKeys.timed(prefix(payment, kind), number, 0);
    }

    private static byte[] prefix(long payment, byte kind) {
        return RowKeys.concat(RowKeys.position(payment), new byte[]{kind});
    }
}
