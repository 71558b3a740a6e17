package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/** Reads a journal in order, through any number of views. Checks each transaction's sum, and the hash chain. */
final class JournalReader {
    private static final int MAX_BROKEN_STRETCHES = 4;
    private static final int HASHED_BYTES = 4096;

    /** The positions from {@code first} to {@code last}, both included. */
    record Stretch(long first, long last) {}

    /** Is shown each transaction, without its entries or a payment's metadata. */
    @FunctionalInterface
    interface Observer {

        void observe(StoreReader view, long position, long time, Cause cause);
    }

    private final Findings findings;
    private final @Nullable Observer observer;
    /** Each call to the digest has a cost of its own, so records wait here for company. */
    private final Encoder unhashed = new Encoder(2 * HASHED_BYTES);
    private final Slice bytes = new Slice();
    private final JournalRecord record = new JournalRecord();
    private final MessageDigest run = Hashes.sha256();
    private final List<Stretch> broken = new ArrayList<>();
    private long position;
    private byte[] chain;
    private long vouchedPosition;
    private long runTime = -1;
    private boolean inRun;
    /** The cause of the last record, until the checks that read the view again are done. They go on in the next view if need be. */
    private @Nullable Cause unfinished;
    private boolean holdCounted;
    private boolean saleCounted;
    private @Nullable SalesCheck sales;
    /** By their last positions, the eras whose holds' ends are counted in {@link ClosingSums}. */
    private final NavigableMap<Long, Era> closed = new TreeMap<>();
    private boolean isClosing;

    /** Starts at the beginning, and shows every transaction to the observer. */
    JournalReader(Findings findings, @Nullable Observer observer) {
        this.findings = findings;
        this.observer = observer;
        this.chain = new byte[run.getDigestLength()];
    }

    /** Starts at the end of a view, taking what came before on trust. */
    JournalReader(Findings findings, StoreReader view) {
        this(findings, (Observer) null);
        chain = Header.read(view).chain();
        position = view.lastPosition();
        vouchedPosition = position;
    }

    /**
    * Starts at the seal after the floor, for a sink that has the closing sums up to there.
    *
    * @param closing the frozen era, if its closing sums are being made
    */
    static JournalReader atFloor(Findings findings, @Nullable Observer observer, HotReader view,
            @Nullable Era closing) {
        JournalReader reader = new JournalReader(findings, observer);
        reader.position = view.catalogue.floor();
        reader.vouchedPosition = reader.position;
        Recorded next = reader.position == 0 ? null : recordAt(view, findings.shard(), reader.position + 1);
        if (next != null && next.cause() instanceof Cause.Seal seal) reader.chain = seal.chain();
        Stream.concat(view.catalogue.volumes().stream().map(Volume::era), Stream.ofNullable(closing))
                .forEach(era -> reader.closed.put(era.last(), era));
        reader.isClosing = closing != null;
        return reader;
    }

    /** Starts anywhere, only to read the figures. What it finds about the chain means nothing. */
    static JournalReader after(long position, Findings findings) {
        JournalReader reader = new JournalReader(findings, (Observer) null);
        reader.position = position;
        return reader;
    }

    /** Shows it the following records too. */
    void feed(SalesCheck check) {
        sales = check;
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
        try {
            return new Recorded(shard, position, ShortRecords.read(view::read, position));
        } catch (MalformedException e) {
            return null;
        }
    }

    /** Reads up to a position, or to the end of the view if that is sooner. Returns whether it is at that end. */
    boolean readTo(StoreReader view, long end, Figure.Sink sink) {
        if (unfinished != null) checkInView(view, unfinished, sink);
        for (long last = Math.min(end, view.lastPosition()); position < last;) {
            if (next(view, true)) check(view, sink);
        }
        return finish(view);
    }

    /** Reads to the end of a view, checking only the chain. */
    void skim(StoreReader view) {
        unfinished = null;
        while (position < view.lastPosition())
            next(view, false);
        finish(view);
    }

    /** Takes the next record into the chain. Returns whether it is a transaction. */
    private boolean next(StoreReader view, boolean withLegs) {
        view.read(position + 1, bytes);
        position++;
        boolean readable = true;
        try {
            record.readHead(bytes);
            if (withLegs) record.readLegs();
            enter(record.time(), record.seal());
        } catch (MalformedException _) {
            findings.add(Finding.Kind.UNREADABLE, "the record at position " + position, "is not a transaction");
            readable = false;
        }
        if (!inRun) unhashed.writeRaw(chain, 0, chain.length);
        inRun = true;
        unhashed.writeRaw(bytes.bytes, bytes.offset, bytes.length);
        if (unhashed.size() >= HASHED_BYTES) hash();
        return readable;
    }

    private void enter(long time, Cause.@Nullable Seal seal) {
        if (time != runTime) endRun();
        runTime = time;
        if (seal != null) vouch(seal.chain(), seal.totals(), position - 1);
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
        if (!inRun) return;
        hash();
        chain = run.digest();
        inRun = false;
    }

    private void hash() {
        run.update(unhashed.array(), 0, unhashed.size());
        unhashed.truncate(0);
    }

    private void check(StoreReader view, Figure.Sink sink) {
        if (record.isSuccess() && observer == null) return;
        Cause cause = record.cause();
        // The legs come first, since another read of the view may overwrite their ids.
        addLegs(record, position, cause, sink);
        List<Leg> pending = cause.pending();
        if (pending != null)
            pending.forEach(change -> add(change.account(), change.currency(), Figure.PENDING, change.amount(), sink));
        unfinished = cause;
        holdCounted = false;
        saleCounted = false;
        checkInView(view, cause, sink);
    }

    static void addLegs(JournalRecord record, long position, Cause cause, Figure.Sink sink) {
        for (int i = 0; i < record.legCount(); i++) {
            JournalRecord.Leg leg = record.leg(i);
            if (leg.amount == 0 && !(cause instanceof Cause.Payment payment && i != payment.feesEntry())) continue;
            sink.select(leg.account, leg.currency);
            sink.add(leg.amount > 0 ? Figure.CREDITS : Figure.DEBITS, leg.amount > 0 ? leg.amount : -leg.amount);
            sink.add(Figure.LAST_POSITION, leg.back == 0 ? position : leg.back);
            if (i > 0 && cause instanceof Cause.Payment payment && payment.processor() != null)
                sink.add(Figure.PENDING, leg.amount);
        }
    }

    private void checkInView(StoreReader view, Cause cause, Figure.Sink sink) {
        if (sales != null && !saleCounted) sales.add(view, position, record, cause);
        saleCounted = true;
        for (int i = 0; i < record.legCount(); i++) {
            String currency = record.leg(i).currency;
            if (i == 0 || !currency.equals(record.leg(i - 1).currency)) checkSum(view, currency);
        }
        if (!holdCounted) countHold(view, cause, sink);
        holdCounted = true;
        if (observer != null) observer.observe(view, position, record.time(), cause);
        unfinished = null;
    }

    private void countHold(StoreReader view, Cause cause, Figure.Sink sink) {
        if (cause instanceof Cause.Payment payment) {
            if (payment.hold() != null) release(view, payment.hold(), sink);
        } else if (cause instanceof Cause.Hold hold) {
            boolean hadEnded = isClosing && hadEndedWhenFrozen(view);
            add(hold, Figure.RESERVED, sink);
            if (hadEnded) add(hold, Figure.RELEASED, sink);
        } else if (cause instanceof Cause.HoldEnd end) {
            release(view, end.hold(), sink);
        }
    }

    private boolean hadEndedWhenFrozen(StoreReader view) {
        return view instanceof HotReader hot && hot.asFrozen().get(Table.STATES, RowKeys.position(position)) != null;
    }

    /** Sums the amounts' halves apart, so that no values can wrap round to zero. */
    private void checkSum(StoreReader view, String currency) {
        long high = 0;
        long low = 0;
        for (int i = 0; i < record.legCount(); i++) {
            JournalRecord.Leg leg = record.leg(i);
            if (!leg.currency.equals(currency)) continue;
            high += leg.amount >> Integer.SIZE;
            low += leg.amount & 0xFFFF_FFFFL;
        }
        if ((int) low == 0 && high + (low >> Integer.SIZE) == 0) return;
        BigInteger net = BigInteger.valueOf(high).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(low));
        report(view, Finding.Kind.UNBALANCED, "sums to " + net + " in " + currency);
    }

    private void release(StoreReader view, Cause.Earlier earlier, Figure.Sink sink) {
        Map.Entry<Long, Era> era = closed.ceilingEntry(position - earlier.positions());
        if (era != null && position <= era.getValue().frozenPosition()) return;
        Recorded placed = earlier.positions() > 0 && earlier.positions() < position
                ? recordAt(view, findings.shard(), position - earlier.positions())
                : null;
        if (placed != null && placed.cause() instanceof Cause.Hold hold) {
            add(hold, Figure.RELEASED, sink);
        } else {
            report(view, Finding.Kind.BALANCE, "ends a hold that does not exist");
        }
    }

    private static void add(Cause.Hold hold, Figure figure, Figure.Sink sink) {
        if (hold.processor() == null) add(hold.customer(), hold.currency(), figure, hold.amount(), sink);
    }

    private static void add(String account, String currency, Figure figure, long amount, Figure.Sink sink) {
        byte[] text = account.getBytes(UTF_8);
        Slice id = new Slice();
        id.set(text, 0, text.length);
        sink.select(id, currency);
        sink.add(figure, amount);
    }

    private void report(StoreReader view, Finding.Kind kind, String detail) {
        findings.addTransaction(kind, requireNonNull(recordAt(view, findings.shard(), position)), detail);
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
