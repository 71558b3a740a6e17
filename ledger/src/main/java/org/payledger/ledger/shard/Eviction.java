package org.payledger.ledger.shard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.Turnovers;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.payments.OverduePayments;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotStore;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Lets old history leave the nodes, an {@link Era} at a time. The era is frozen, what ticks will read of it is thawed, and once
 * its volume is in the archive the floor rises to its end. Each step may be repeated, or be lost in a forced quorum.
 */
final class Eviction {
    /** History stays for up to one part in so many longer than it must. */
    private static final int ERAS_PER_STAY = 8;
    /** Years of history may come due at once, as after an import, and a refund must not have to read a volume of that size. */
    private static final long LONGEST_ERA_MICROS = TimeUnit.DAYS.toMicros(5);
    private static final int WATCHED_PER_STEP = 256;

    /** Where the walk over the holds, and then over the slow charges, goes on. The row is gone once it has ended. */
    private record Walk(boolean isAmongHolds, byte[] cursor) {}

    private final Store store;
    private final HotStore hot;
    private final Catalogue catalogue;
    private final long keyLifeMicros;
    private final Header header;
    private final Journal journal;
    private final Turnovers turnovers;
    private final Holds holds;
    private final OverduePayments overdue;
    private final BooleanSupplier isSettled;

    /** @param isSettled whether no backfill or mending is reading the shard's past */
    Eviction(Store store, HotStore hot, LedgerRules rules, Header header, Journal journal, Turnovers turnovers,
            Holds holds,
            OverduePayments overdue, BooleanSupplier isSettled) {
        this.store = store;
        this.hot = hot;
        this.header = header;
        this.journal = journal;
        this.turnovers = turnovers;
        this.holds = holds;
        this.overdue = overdue;
        this.isSettled = isSettled;
        catalogue = hot.catalogue;
        keyLifeMicros = rules.keyLifeMicros();
    }

    Reply next(Query.Evictable query, boolean hasUsesToPack) {
        boolean mayBegin = catalogue.frozen() == null && isSettled.getAsBoolean();
        return new Reply.Eviction(catalogue.floor(), catalogue.frozen(), mayBegin ? dueTime(query) : 0,
                hasUsesToPack ? true : null);
    }

    /** An era ends before a seal, from which the audit takes up the hash chain. */
    private long dueTime(Query.Evictable query) {
        long floor = catalogue.floor();
        long stay = Math.max(query.hotMicros(), query.outlastsKeys() ? keyLifeMicros : 0);
        long latest = Math.min(header.clock - stay,
                query.outlastsKeys() ? header.ageing.horizon(header.clock) - 1 : Long.MAX_VALUE);
        if (overdue.lookedUpTo() <= floor
                || latest - journal.timeOf(floor + 1) < stay / ERAS_PER_STAY) {
            return 0;
        }
        // The first record is a seal, which may be long before the next. An era of only that could not end before a seal.
        if (header.follows(RuleVersion.V0_8) && floor + 2 <= journal.lastPosition())
            latest = Math.min(latest, journal.timeOf(floor + 2) + LONGEST_ERA_MICROS);
        long last = Math.min(Math.min(journal.lastUpTo(latest), overdue.lookedUpTo()), journal.lastPosition() - 1);
        while (last > floor && !journal.head(last + 1).isSeal)
            last--;
        return last > floor ? journal.timeOf(last) : 0;
    }

    Reply freeze(Command.Freeze command) {
        Turnover end = command.turnover();
        long last = end.position();
        if (catalogue.frozen() != null || last <= catalogue.floor() || last >= journal.lastPosition()
                || last > overdue.lookedUpTo() || journal.isLost(last, end.time())
                || !journal.head(last + 1).isSeal || !turnovers.hasIndexedOldCharges()) {
            return Reply.OUTDATED;
        }
        // So a trial balance of any later time starts above the floor.
        turnovers.keep(new Command.KeepTurnover(end, List.of()));
        catalogue.freeze(store, new Era(catalogue.floor() + 1, last, end.time(), journal.lastPosition(), header.clock));
        walks().put(RowKeys.WATCHED_THAWED, new Walk(true, RowKeys.FIRST));
        return new Reply.Eviction(catalogue.floor(), catalogue.frozen(), 0, null);
    }

    Reply thawWatched() {
        Walk walk = walks().get(RowKeys.WATCHED_THAWED);
        if (walk == null) return Reply.OK;
        byte[] next = walk.isAmongHolds
                ? holds.keepHot(walk.cursor, WATCHED_PER_STEP)
                : overdue.keepHot(walk.cursor, WATCHED_PER_STEP);
        if (next.length == 0 && !walk.isAmongHolds) {
            walks().delete(RowKeys.WATCHED_THAWED);
            return Reply.OK;
        }
        walks().put(RowKeys.WATCHED_THAWED, new Walk(walk.isAmongHolds && next.length > 0, next));
        return new Reply.More(next);
    }

    Reply evict(Command.Evict command) {
        Volume volume = command.volume();
        if (catalogue.lists(volume.era().last(), volume.digest())) return Reply.OK;
        if (volume.shard() != journal.shard || !volume.era().equals(catalogue.frozen())
                || walks().get(RowKeys.WATCHED_THAWED) != null) {
            return Reply.OUTDATED;
        }
        catalogue.add(store, volume);
        store.put(Table.REGISTERS, RowKeys.CLOSING_SUMS, command.closingSums());
        hot.evict(catalogue.floor());
        return Reply.OK;
    }

    Reply relocate(Volume volume) {
        if (!catalogue.lists(volume.era().last(), volume.digest())) return Reply.OUTDATED;
        catalogue.relocate(store, volume);
        return Reply.OK;
    }

    Reply thaw(Command.Thaw page) {
        return hot.thaw(page);
    }

    /** Answers a query with the archived transactions that it has brought. */
    void aid(Query.Aided query, Consumer<Query> answer) {
        Map<Long, Subject> subjects = new HashMap<>();
        boolean areOurs = query.volumes().stream()
                .allMatch(volume -> catalogue.lists(volume.era().last(), volume.digest()));
        for (var in = new Decoder(query.subjects()); areOurs && in.hasMore();) {
            Subject subject = Subject.CODEC.read(in);
            subjects.put(subject.position(), subject);
        }
        hot.supply(subjects::get);
        try {
            answer.accept(query.inner());
        } finally {
            hot.supply(null);
        }
    }

    private Rows<Walk> walks() {
        return new Rows<>(store, Table.REGISTERS, Walk.class);
    }
}
