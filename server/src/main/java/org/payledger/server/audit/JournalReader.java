package org.payledger.server.audit;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Added;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.MalformedException;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.shard.Header;
import org.payledger.ledger.store.StoreReader;

/** Reads a journal in order, through any number of views. Checks each transaction's sum, and the hash chain. */
final class JournalReader {
    private static final int MAX_BROKEN_STRETCHES = 4;
    private static final Codec<Head> HEADS = Codec.of(Head.class);

    /** The positions from {@code first} to {@code last}, both included. */
    record Stretch(long first, long last) {}

    /** What a {@link Transaction} starts with. */
    private record Head(long time, Cause cause, @Added long keyPrefix) {}

    private final Findings findings;
    private final BiConsumer<StoreReader, Recorded> observer;
    private final MessageDigest run = Hashes.sha256();
    private final List<Stretch> broken = new ArrayList<>();
    private long position;
    private byte[] chain;
    private long vouchedPosition;
    private long runTime = -1;
    private boolean inRun;

    /** Starts at the beginning, and shows every transaction to the observer. */
    JournalReader(Findings findings, BiConsumer<StoreReader, Recorded> observer) {
        this.findings = findings;
        this.observer = observer;
        this.chain = new byte[run.getDigestLength()];
    }

    /** Starts at the end of a view, taking what came before on trust. */
    JournalReader(Findings findings, StoreReader view) {
        this(findings, (_, _) -> {});
        chain = Header.read(view).chain();
        position = view.lastPosition();
        vouchedPosition = position;
    }

    long position() {
        return position;
    }

    /** Where the chain has failed. Another replica can tell which record there is wrong. */
    List<Stretch> broken() {
        return List.copyOf(broken);
    }

    /** The record at a position, or null if its bytes are not one. */
    static @Nullable Recorded recordAt(StoreReader view, int shard, long position) {
        return decode(shard, position, view.read(position));
    }

    private static @Nullable Recorded decode(int shard, long position, byte[] bytes) {
        try {
            return new Recorded(shard, position, Transaction.CODEC.decode(bytes));
        } catch (MalformedException e) {
            return null;
        }
    }

    /** Reads up to a position, or to the end of the view if that is sooner. Returns whether it is at that end. */
    boolean readTo(StoreReader view, long end, Figure.Sink sink) {
        for (long last = Math.min(end, view.lastPosition()); position < last;) {
            byte[] bytes = view.read(position + 1);
            Recorded recorded = decode(findings.shard(), ++position, bytes);
            if (recorded == null) {
                unreadable();
            } else {
                enter(recorded.time(), recorded.cause());
                check(view, recorded, sink);
            }
            hash(bytes);
        }
        return finish(view);
    }

    /** Reads to the end of a view, checking only the chain. */
    void skim(StoreReader view) {
        while (position < view.lastPosition()) {
            byte[] bytes = view.read(position + 1);
            position++;
            try {
                Head head = HEADS.read(new Decoder(bytes));
                enter(head.time, head.cause);
            } catch (MalformedException e) {
                unreadable();
            }
            hash(bytes);
        }
        finish(view);
    }

    private void unreadable() {
        findings.add(Finding.Kind.UNREADABLE, "the record at position " + position, "is not a transaction");
    }

    private void enter(long time, Cause cause) {
        if (time != runTime) endRun();
        runTime = time;
        if (cause instanceof Cause.Seal seal) vouch(seal.chain(), seal.totals(), position - 1);
    }

    private void hash(byte[] record) {
        if (!inRun) run.update(chain);
        inRun = true;
        run.update(record);
    }

    private boolean finish(StoreReader view) {
        if (position < view.lastPosition()) return false;
        // A view lies between log entries, so no later record has the same time.
        endRun();
        Header.Stored header = Header.read(view);
        if (position > vouchedPosition) vouch(header.chain(), header.totals(), position);
        return true;
    }

    private void endRun() {
        if (inRun) chain = run.digest();
        inRun = false;
    }

    private void check(StoreReader view, Recorded recorded, Figure.Sink sink) {
        switch (recorded.cause()) {
            case Cause.Hold hold -> sink.add(hold.customer(), hold.currency(), Figure.RESERVED, hold.amount());
            case Cause.HoldEnd end -> release(view, recorded, end.hold(), sink);
            case Cause.Payment payment when payment.hold() != null -> release(view, recorded, payment.hold(), sink);
            default -> {
            }
        }
        List<Entry> entries = recorded.entries();
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            if (i == 0 || !entry.currency().equals(entries.get(i - 1).currency())) checkSum(recorded, entry.currency());
            boolean merchants = i == Cause.Payment.MERCHANT && recorded.cause() instanceof Cause.Payment;
            if (entry.amount() == 0 && !merchants) continue;
            sink.add(entry.account(), entry.currency(), entry.amount() > 0 ? Figure.CREDITS : Figure.DEBITS,
                    entry.amount() > 0 ? entry.amount() : -entry.amount());
            sink.add(entry.account(), entry.currency(), Figure.LAST_POSITION,
                    entry.back() == 0 ? position : entry.back());
        }
        observer.accept(view, recorded);
    }

    /** Sums the amounts' halves apart, so that no values can wrap round to zero. */
    private void checkSum(Recorded recorded, String currency) {
        long high = 0;
        long low = 0;
        for (Entry entry : recorded.entries()) {
            if (!entry.currency().equals(currency)) continue;
            high += entry.amount() >> Integer.SIZE;
            low += entry.amount() & 0xFFFF_FFFFL;
        }
        if ((int) low == 0 && high + (low >> Integer.SIZE) == 0) return;
        BigInteger net = BigInteger.valueOf(high).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(low));
        findings.addTransaction(Finding.Kind.UNBALANCED, recorded, "sums to " + net + " in " + currency);
    }

    private void release(StoreReader view, Recorded recorded, Cause.Earlier earlier, Figure.Sink sink) {
        Recorded placed = earlier.positions() > 0 && earlier.positions() < position
                ? recordAt(view, findings.shard(), position - earlier.positions())
                : null;
        if (placed != null && placed.cause() instanceof Cause.Hold hold) {
            sink.add(hold.customer(), hold.currency(), Figure.RELEASED, hold.amount());
        } else {
            findings.addTransaction(Finding.Kind.BALANCE, recorded, "ends a hold that does not exist");
        }
    }

    /** Compares the chain with the one stored after a position, and goes on from the stored one. */
    private void vouch(byte[] stored, List<Total> totals, long last) {
        if (!Arrays.equals(chain, stored)) {
            long first = Math.min(vouchedPosition + 1, last + 1);
            Stretch stretch = new Stretch(first, Math.max(first, last));
            findings.add(Finding.Kind.CHAIN, "the journal from position " + stretch.first() + " to " + stretch.last(),
                    "does not match its hash");
            if (broken.size() < MAX_BROKEN_STRETCHES) broken.add(stretch);
            chain = stored;
        }
        for (Total total : totals) {
            if (total.net().signum() != 0) {
                findings.add(Finding.Kind.UNBALANCED, "the stored total in " + total.currency(), "is " + total.net());
            }
        }
        vouchedPosition = last;
    }
}
