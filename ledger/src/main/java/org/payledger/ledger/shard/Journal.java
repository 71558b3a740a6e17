package org.payledger.ledger.shard;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The shard's transactions, their hash chain, and what has happened to each since. */
final class Journal {
    private static final long SEAL_INTERVAL_MICROS = 1_000_000;

    private final int shard;
    private final Store store;
    private final Header header;
    private final Rows<Sequel> sequels;
    private final PaymentRows paymentRows;
    private final Encoder encoder = new Encoder(256);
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

    /** Says which key's order is being executed from now on, or with null that none is. */
    void executing(@Nullable KeyHash key) {
        keyPrefix = key != null && header.follows(RuleVersion.V0_4) ? key.prefix() : KeyHash.NO_PREFIX;
    }

    /** Whether this ledger issued an id that is not here, so that its key may lead to what has replaced it. */
    boolean hasLost(TransactionId id) {
        return id.keyPrefix() != KeyHash.NO_PREFIX && find(id) == null;
    }

    Recorded append(Cause cause, List<Entry> entries) {
        // Only these can be the subject of a later request.
        boolean nameable = cause instanceof Cause.Payment || cause instanceof Cause.Transfer
                || cause instanceof Cause.Legs || cause instanceof Cause.Hold;
        Transaction transaction = new Transaction(header.clock, cause, entries,
                nameable ? keyPrefix : KeyHash.NO_PREFIX);
        Transaction.CODEC.write(encoder, transaction);
        byte[] bytes = encoder.take();
        if (!runStarted) run.update(header.chain);
        runStarted = true;
        run.update(bytes);
        return new Recorded(shard, store.append(bytes), transaction);
    }

    /** Folds the records of the present time into the chain. Called before the clock moves. */
    void endRun() {
        if (runStarted) header.chain = run.digest();
        runStarted = false;
    }

    /** Called first at a new time. */
    void sealIfDue() {
        if (lastPosition() > header.sealPosition && header.clock - header.sealTime >= SEAL_INTERVAL_MICROS) {
            header.sealPosition = append(new Cause.Seal(header.chain, header.totals()), List.of()).position();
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

    /** How the next transaction names an earlier one. */
    Cause.Earlier earlier(Recorded recorded) {
        return new Cause.Earlier(lastPosition() + 1 - recorded.position(), header.clock - recorded.time(),
                recorded.transaction().keyPrefix());
    }

    Tracked track(Recorded recorded) {
        return new Tracked(recorded, sequels.get(RowKeys.position(recorded.position())));
    }

    void setSequel(Recorded recorded, Sequel sequel) {
        sequels.put(RowKeys.position(recorded.position()), sequel);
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
