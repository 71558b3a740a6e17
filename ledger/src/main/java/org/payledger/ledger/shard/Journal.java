package org.payledger.ledger.shard;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.PaymentOrder;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The shard's transactions, their hash chain, and what has happened to each since. */
final class Journal {
    private static final long SEAL_INTERVAL_MICROS = 1_000_000;
    /** Records are hashed this many bytes at a time, since each call to the digest has a cost of its own. */
    private static final int HASHED_BYTES = 4096;
    private static final int PAYMENT = Codec.tagOf(Cause.Payment.class);
    private static final Codec<Cause> CAUSES = Codec.of(Cause.class);
    private static final Codec<Cause.Earlier> EARLIER = Codec.of(Cause.Earlier.class);

    private final int shard;
    private final Store store;
    private final Header header;
    private final Rows<Sequel> sequels;
    private final PaymentRows paymentRows;
    /** The latest records, which the digest has not taken yet. */
    private final Encoder unhashed = new Encoder(256);
    private int recordStart;
    private final MessageDigest run = Hashes.sha256();
    private boolean runStarted;
    private long keyPrefix = KeyHash.NO_PREFIX;

    Journal(int shard, Store store, Header header) {
        this.shard = shard;
        this.store = store;
        this.header = header;
        sequels = new Rows<>(store, Table.STATES, Sequel.class);
        paymentRows = new PaymentRows(store);
    }

    long lastPosition() {
        return store.lastPosition();
    }

    /** Says which key's order is being executed from now on, or with {@link KeyHash#NO_PREFIX} that none is. */
    void executing(long prefix) {
        keyPrefix = header.follows(RuleVersion.V0_4) ? prefix : KeyHash.NO_PREFIX;
    }

    /** Whether this ledger issued an id that is not here, which only a restore or a forced quorum explains. */
    boolean hasLost(TransactionId id) {
        return header.follows(RuleVersion.V0_4) && id.position() != TransactionId.UNREACHED_POSITION
                && find(id) == null;
    }

    /** Starts a {@link Transaction}. The caller writes its entries to the encoder, and then calls {@link #end}. */
    Encoder begin(Cause cause) {
        // Only these can be the subject of a later request.
        boolean nameable = cause instanceof Cause.Transfer || cause instanceof Cause.Legs
                || cause instanceof Cause.Hold;
        begin(nameable ? keyPrefix : KeyHash.NO_PREFIX);
        CAUSES.write(unhashed, cause);
        return unhashed;
    }

    /** Starts a transaction whose cause is a {@link Cause.Payment}, with an order's metadata. */
    Encoder begin(PaymentOrder order, @Nullable Recorded hold) {
        begin(keyPrefix);
        unhashed.writeByte(PAYMENT);
        unhashed.writeRaw(order.bytes, order.metadataFrom, order.metadataLength);
        unhashed.writeBoolean(hold != null);
        if (hold != null) EARLIER.write(unhashed, earlier(hold));
        return unhashed;
    }

    private void begin(long prefix) {
        if (unhashed.size() >= HASHED_BYTES) hash();
        if (!runStarted) run.update(header.chain);
        runStarted = true;
        recordStart = unhashed.size();
        unhashed.writeWithAdded(header.clock, prefix);
    }

    long end() {
        return store.append(unhashed.array(), recordStart, unhashed.size() - recordStart);
    }

    /** The transaction that has just ended. */
    Recorded last() {
        Decoder in = new Decoder(unhashed.array(), recordStart, unhashed.size() - recordStart);
        return new Recorded(shard, lastPosition(), Transaction.CODEC.decode(in));
    }

    /** Writes a transaction that has no entries, and returns its position. */
    long append(Cause cause) {
        begin(cause).writeInt(0);
        return end();
    }

    /** Folds the records of the present time into the chain. Called before the clock moves. */
    void endRun() {
        if (!runStarted) return;
        hash();
        header.chain = run.digest();
        runStarted = false;
    }

    private void hash() {
        run.update(unhashed.array(), 0, unhashed.size());
        unhashed.truncate(0);
    }

    /** Called first at a new time. */
    void sealIfDue() {
        if (lastPosition() > header.sealPosition && header.clock - header.sealTime >= SEAL_INTERVAL_MICROS) {
            header.sealPosition = append(new Cause.Seal(header.chain, header.totals.list()));
            header.sealTime = header.clock;
        }
    }

    Recorded read(long position) {
        return new Recorded(shard, position, Transaction.CODEC.decode(store.read(position)));
    }

    @Nullable
    Recorded find(TransactionId id) {
        if (id.shard() != shard || id.position() > lastPosition()) return null;
        Recorded recorded = read(id.position());
        return recorded.id().equals(id) && !(recorded.cause() instanceof Cause.Seal) ? recorded : null;
    }

    @Nullable
    Tracked findPayment(TransactionId id) {
        Recorded recorded = find(id);
        return recorded != null && recorded.cause() instanceof Cause.Payment ? track(recorded) : null;
    }

    /**
     * How the next transaction names a payment that nothing has happened to, or null if the id is not of one. It reads
     * only the head of the record.
     */
    Cause.@Nullable Earlier untouchedPayment(TransactionId id) {
        if (id.shard() != shard || id.position() > lastPosition()) return null;
        Decoder in = new Decoder(store.read(id.position()));
        long first = in.readLong();
        long prefix = in.readAdded(first);
        long time = first < 0 ? ~first : first;
        boolean untouched = TransactionId.of(shard, id.position(), time, prefix).equals(id) && in.skipIf(PAYMENT)
                && sequels.get(RowKeys.position(id.position())) == null;
        return untouched ? earlier(id.position(), time, prefix) : null;
    }

    /** How the next transaction names an earlier one. */
    Cause.Earlier earlier(Recorded recorded) {
        return earlier(recorded.position(), recorded.time(), recorded.transaction().keyPrefix());
    }

    private Cause.Earlier earlier(long position, long time, long prefix) {
        return new Cause.Earlier(lastPosition() + 1 - position, header.clock - time, prefix);
    }

    Tracked track(Recorded recorded) {
        return new Tracked(recorded, sequels.get(RowKeys.position(recorded.position())));
    }

    void setSequel(Recorded recorded, Sequel sequel) {
        setSequel(recorded.position(), sequel);
    }

    void setSequel(long position, Sequel sequel) {
        sequels.put(RowKeys.position(position), sequel);
    }

    /** A transaction, and those that its sequel names. */
    List<Recorded> timeline(Recorded first) {
        List<Recorded> timeline = new ArrayList<>(List.of(first));
        Tracked tracked = track(first);
        switch (tracked.sequel()) {
            case Sequel.Known _,Sequel.Paired _ ->
                tracked.known().later().forEach(later -> timeline.add(read(first.position() + later)));
            case Sequel.Totalled(_, List<Long> recent) -> Stream
                    .concat(paymentRows.stretches(first.position()).stream().flatMap(part -> part.later().stream()),
                            recent.stream())
                    .forEach(later -> timeline.add(read(first.position() + later)));
            case Sequel.Captured captured -> timeline.add(read(captured.payment().position()));
            case Sequel.Reversed reversed -> timeline.add(read(reversed.by().position()));
            case Sequel.Released _,Sequel.Viewed _ -> {
            }
            case null -> {
            }
        }
        return timeline;
    }

    /** Replies that the place is absent if a restore or a forced quorum has lost it. */
    Reply after(long position, long time, int limit) {
        if (position > lastPosition() || (position > 0 && read(position).time() != time)) return Reply.ABSENT;
        TransactionPage page = new TransactionPage(limit);
        for (long at = position > 0 ? position : lastUpTo(time); at < lastPosition() && !page.full(); at++) {
            Recorded recorded = read(at + 1);
            if (!(recorded.cause() instanceof Cause.Seal)) page.add(recorded);
        }
        return page.reply();
    }

    /** The position of the last record that is not later than a time, or 0. */
    private long lastUpTo(long time) {
        long low = 0;
        for (long high = lastPosition(); low < high;) {
            long middle = (low + high + 1) >>> 1;
            if (read(middle).time() <= time) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
