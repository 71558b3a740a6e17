package org.payledger.ledger.shard;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.shard.accounts.Debts;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.shard.moves.Moves;
import org.payledger.ledger.shard.payments.KeyReuse;
import org.payledger.ledger.shard.payments.OverduePayments;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Keeps a shard's thread from waiting for the disk. What a {@link ReadSet} cannot name is found by a <b>rehearsal</b>: a
 * copy of the shard does the same work on another thread, against a view. Nothing that is applied or answered depends
 * on any of this.
 */
public final class Prefetcher {
    private static final int SMALL_ENTRY_BYTES = 4 << 10;

    private final Shard shard;
    private final HotReader store;
    private final GuardedStore guard;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final Moves moves;
    private final Debts debts;
    private final SalesDays sales;
    private final Holds holds;
    private final KeyReuse reuse;
    private final IntPredicate owes;
    private final Predicate<SuccessNotice> pending;
    private final BooleanSupplier idle;
    /** A copy of a shard never needs one. */
    private @Nullable ReadSet readSet;

    Prefetcher(Shard shard, HotReader store, Components state) {
        this.shard = shard;
        ownedSlots = state.ownedSlots;
        guard = state.store;
        header = state.header;
        moves = state.moves;
        debts = state.postings.debts;
        sales = state.postings.sales;
        holds = state.holds;
        reuse = state.reuse;
        Journal journal = state.journal;
        OverduePayments overdue = state.overdue;
        owes = debts::anyIn;
        pending = notice -> journal.isPending(notice) && notice.position > header.overduePosition
                && journal.expectNotice(notice.position);
        idle = () -> header.parkedKeys == 0 && store.isResident(Table.DEADLINES) && store.isResident(Table.EXCEPTIONS)
                && holds.isIdle() && overdue.isIdle();
        this.store = store;
    }

    /**
     * Tells the store what a log entry's frames will read.
     *
     * @param frames which it keeps, so the caller must read them with other decoders
     * @param begin starts the entry on a shard
     * @return the reads that another thread should make first, or null if applying the entry needs no disk
     */
    public @Nullable Consumer<StoreReader> prefetch(List<Decoder> frames, Consumer<Shard> begin) {
        Outlook outlook = outlook();
        if (readSet == null) readSet = new ReadSet(store, outlook, false);
        ReadSet.Missing missing = readSet.prefetch(frames, outlook);
        if (missing == null) return null;
        Outlook fixed = outlook.forWorker(debts.any());
        Function<StoreReader, Shard> copies = shard.copies();
        return view -> {
            List<Command> unforeseen = new ReadSet(new HotReader(view), fixed, true).fetch(missing);
            if (unforeseen.isEmpty()) return;
            Shard copy = copies.apply(view);
            begin.accept(copy);
            if (isSmall(frames)) {
                frames.forEach(frame -> copy.apply(frame.restart(), false, Resends.NO_ID));
            } else {
                Encoder frame = new Encoder(256);
                Frames.start(frame);
                copy.passOn(frame);
                unforeseen.forEach(command -> Frames.COMMANDS.write(frame, command));
                copy.apply(Frames.finish(frame, missing.stamp()), false);
            }
            copy.end();
        };
    }

    /** Like {@link Shard#read}, but it gives up rather than wait for the disk or read many rows. */
    public Reading tryRead(byte[] frame) {
        guard.guarded = true;
        try {
            return shard.answer(frame);
        } catch (GuardedStore.WouldWait wait) {
            Function<StoreReader, Shard> copies = shard.copies();
            Function<StoreReader, Reading.Answered> answer = view -> {
                Shard copy = copies.apply(view);
                copy.state.journal.shareBoundariesOf(shard.state.journal);
                return copy.answer(frame);
            };
            if (!mayLeave(frame)) return new Reading.Unfetched(view -> copies.apply(view).read(frame));
            return wait.bulky ? new Reading.Bulky(answer, isAided(frame)) : new Reading.Cold(answer);
        } finally {
            guard.guarded = false;
        }
    }

    private static boolean isAided(byte[] frame) {
        Decoder in = new Decoder(frame);
        Frames.open(in);
        return in.readByte() == Codec.tagOf(Query.Aided.class);
    }

    /** Such an entry is rehearsed whole, which also finds where one of its commands leads another. */
    private static boolean isSmall(List<Decoder> frames) {
        return frames.stream().mapToInt(Decoder::length).sum() <= SMALL_ENTRY_BYTES;
    }

    private Outlook outlook() {
        return new Outlook(ownedSlots.tenure(), header.parkedKeys > 0, holds.mayBeOpen(), header.overduePosition,
                reuse.foresight(), owes, pending, idle, sales.numbers());
    }

    /** Whether a copy may answer a frame. A few queries use or change what only this replica remembers. */
    private boolean mayLeave(byte[] frame) {
        Decoder in = new Decoder(frame);
        Frames.open(in);
        while (in.hasMore()) {
            Query query = Frames.QUERIES.read(in);
            if (query instanceof Query.Recount || query instanceof Query.Leaving) return false;
            if (query instanceof Query.Reservations reservations) moves.noteCopying(reservations.move());
            if (query instanceof Query.Packed packed) moves.notePaging(packed.move(), packed.cursor());
        }
        return true;
    }
}
