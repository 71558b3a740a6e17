package org.payledger.ledger.shard;

import java.util.function.BooleanSupplier;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.AccountReads;
import org.payledger.ledger.shard.accounts.AccountRecovery;
import org.payledger.ledger.shard.accounts.History;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.accounts.Recount;
import org.payledger.ledger.shard.accounts.SubAccounts;
import org.payledger.ledger.shard.accounts.Turnovers;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.OldRecords;
import org.payledger.ledger.shard.keys.BackfillWait;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyUses;
import org.payledger.ledger.shard.keys.PassedReservations;
import org.payledger.ledger.shard.keys.UsePacker;
import org.payledger.ledger.shard.moves.Arrivals;
import org.payledger.ledger.shard.moves.MoveLog;
import org.payledger.ledger.shard.moves.Moves;
import org.payledger.ledger.shard.operations.KeyedNotices;
import org.payledger.ledger.shard.operations.KeyedOperations;
import org.payledger.ledger.shard.operations.Operations;
import org.payledger.ledger.shard.payments.Backfill;
import org.payledger.ledger.shard.payments.Bundles;
import org.payledger.ledger.shard.payments.ChargeRows;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.payments.KeyReuse;
import org.payledger.ledger.shard.payments.NoticeBundler;
import org.payledger.ledger.shard.payments.OldParkedFacts;
import org.payledger.ledger.shard.payments.OldPayments;
import org.payledger.ledger.shard.payments.OverduePayments;
import org.payledger.ledger.shard.payments.ParkedNotices;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.recovery.Fences;
import org.payledger.ledger.shard.recovery.ImpliedReservations;
import org.payledger.ledger.shard.recovery.LostReservations;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotStore;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.ResendingGate;
import org.payledger.ledger.shard.time.ClockJumps;
import org.payledger.ledger.shard.time.Horizons;

/** What a {@link Shard} is made of, wired together over one store. */
final class Components {
    final GuardedStore store;
    final long keyLifeMicros;
    final Header header;
    final OwnedSlots ownedSlots;
    final Journal journal;
    final Recount recount;
    final Turnovers turnovers;
    final OldRecords oldRecords;
    final AccountBook book;
    final Postings postings;
    final SubAccounts spans;
    final AccountRecovery mending;
    final KeyBook keys;
    final Horizons horizons;
    final ClockJumps jumps;
    final Holds holds;
    final Cases cases;
    final Payments payments;
    final ChargeRows charges;
    final OverduePayments overdue;
    final OldParkedFacts oldParked;
    final EarlyNotices early;
    final NoticeBundler bundler;
    final KeyedNotices keyedNotices;
    final Operations operations;
    final MoveLog moveLog;
    final Moves moves;
    final Arrivals arrivals;
    final ResendingGate resending;
    final Fences fences;
    final LostReservations lost;
    final ImpliedReservations implied;
    final KeyedOperations keyed;
    final AccountReads accounts;
    final Catalogue catalogue;
    final Eviction eviction;
    final Backfill backfill;
    final BackfillWait backfillWait;
    final KeyReuse reuse;
    final KeyUses uses;
    final UsePacker packer;

    Components(int number, LedgerRules rules, SlotMap genesis, HotStore rows) {
        store = new GuardedStore(rows);
        catalogue = rows.catalogue;
        header = new Header(store, rules);
        keyLifeMicros = rules.keyLifeMicros();
        ownedSlots = new OwnedSlots(number, genesis, store, header);
        journal = new Journal(number, store, rows, header);
        recount = new Recount(rows, header);
        book = new AccountBook(store, header, ownedSlots);
        oldRecords = new OldRecords(store, journal);
        turnovers = new Turnovers(store, header, journal, book);
        jumps = new ClockJumps(header, number < genesis.shards());
        cases = new Cases(number, genesis, store, rules, header);
        holds = new Holds(store, header, book, journal, jumps, cases);
        History history = new History(store, journal);
        postings = new Postings(store, header, ownedSlots, book, journal, history, holds);
        spans = new SubAccounts(rules, header, ownedSlots, book, postings, holds);
        mending = new AccountRecovery(header, ownedSlots, book, postings, spans);
        keys = new KeyBook(store, rules, header, ownedSlots, journal.pageEnds);
        fences = new Fences(store, header, keys);
        resending = new ResendingGate(store, header);
        lost = new LostReservations(store, header, ownedSlots, fences, new Registers(store));
        horizons = new Horizons(header, ownedSlots, lost, number < genesis.shards());
        implied = new ImpliedReservations(ownedSlots, journal, keys, fences);
        overdue = new OverduePayments(store, rules, header, journal, cases);
        payments = new Payments(store, header, journal, postings, cases, overdue,
                new OldPayments(header, journal, postings, cases, overdue), holds.notices);
        charges = new ChargeRows(store, header, journal, payments);
        oldParked = new OldParkedFacts(store, header, cases);
        uses = new KeyUses(store, rules, header);
        backfill = new Backfill(store, rules, header, journal, keys, uses, payments);
        backfillWait = new BackfillWait(store, header, lost, number >= genesis.shards());
        reuse = new KeyReuse(store, rules, header, jumps, keys, uses);
        ParkedNotices parked = new ParkedNotices(store, header, oldParked, new Bundles(store, header, ownedSlots));
        bundler = new NoticeBundler(header, parked, keys);
        early = new EarlyNotices(rules, header, ownedSlots, journal, keys, parked,
                oldParked, payments, cases, lost, reuse);
        operations = new Operations(header, book, journal, postings, holds, payments, ownedSlots, lost, resending,
                early);
        moveLog = new MoveLog(store, header, ownedSlots);
        PassedReservations passed = new PassedReservations(store, rules, header, uses);
        moves = new Moves(store, header, ownedSlots, book, postings, keys, uses, early, bundler, lost, moveLog, passed);
        arrivals = new Arrivals(store, header, ownedSlots, book, postings, keys, uses, early, bundler.bundles, lost,
                moveLog, passed);
        keyed = new KeyedOperations(header, ownedSlots, journal, keys, operations, early, moves, lost, passed);
        keyedNotices = new KeyedNotices(header, journal, keyed, payments, early, cases, oldParked, reuse);
        accounts = new AccountReads(ownedSlots, book, history, holds, lost);
        BooleanSupplier isSettled = () -> lost.isSound() && backfill.recordsLeft() == null;
        eviction = new Eviction(store, rows, rules, header, journal, turnovers, holds, overdue, isSettled);
        packer = new UsePacker(store, rows, rules, header, ownedSlots, uses, isSettled);
    }

    /** @param awaitsDate known only while an entry is applied, since no date is stored */
    ShardStatus status(boolean awaitsDate) {
        return new ShardStatus(header.clock, journal.lastPosition(), header.totals.list(),
                header.openCases(),
                header.parkedKeys, lost.shardsKnown(), backfill.recordsLeft(),
                header.statedVersion(), oldRecords.isUnderWay() ? true : null,
                resending.isUnderWay() ? true : null, holds.stops.leaptMicros(), awaitsDate ? true : null);
    }
}
