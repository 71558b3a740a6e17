package org.payledger.ledger.shard;

import java.util.List;
import org.payledger.codec.Decoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SalesWindow;
import org.payledger.ledger.shard.recovery.RivalResults;
import org.payledger.ledger.shard.state.Effort;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.RuleVersion;

/** Hands each query to the component that answers it. */
final class Queries {
    private final Components state;
    private final Replies replies;

    Queries(Components state, Replies replies) {
        this.state = state;
        this.replies = replies;
    }

    /** See {@link Shard#read}. */
    Reading.Answered read(byte[] frame) {
        Decoder in = new Decoder(frame);
        int steps = Frames.stepsIn(Frames.open(in));
        PageEnds pages = state.journal.pageEnds;
        pages.beginFrame(steps);
        replies.start();
        try {
            Effort effort = Effort.forFrame(state.store);
            Reading.Cut cut = null;
            int answered = 0;
            while (in.hasMore()
                    && (steps > 0 || (replies.out().size() < Frames.FULL_READ_BYTES && !effort.isSpent()))) {
                answerNext(in);
                state.book.forget();
                answered++;
                if (cut == null && pages.cutAfter() > 0) cut = new Reading.Cut(answered, pages.cutAfter(), false);
            }
            if (cut == null && in.hasMore()) cut = new Reading.Cut(answered, Integer.MAX_VALUE, !effort.isSpent());
            return new Reading.Answered(replies.finish(), cut);
        } finally {
            pages.beginFrame(0);
            state.book.forget();
        }
    }

    /** A query that meets a wrong row must not fail the others in its frame. What the store throws fails them all. */
    private void answerNext(Decoder in) {
        int start = in.position();
        int written = replies.out().size();
        try {
            if (state.lost.isSound() && state.accounts.outlineWhole(in, replies.out())) return;
            Query query = Frames.QUERIES.read(in);
            if (state.store.guarded && query.bulky()) throw new GuardedStore.WouldWait(true);
            reply(query);
        } catch (Evicted evicted) {
            replies.out().truncate(written);
            replies.addToQuery(state.catalogue.replyTo(evicted));
        } catch (MalformedException | NullPointerException | IndexOutOfBoundsException | ClassCastException e) {
            in.rewind(start);
            // This throws again if it is the frame that is wrong.
            String kind = Frames.QUERIES.read(in).getClass().getSimpleName();
            replies.out().truncate(written);
            replies.addToQuery(
                    new Reply.Failed(kind + " failed on shard " + state.ownedSlots.shard + ": " + e.getClass()));
        }
    }

    private void reply(Query query) {
        if (query instanceof Query.Aided aided) state.eviction.aid(aided, this::reply);
        else
            replies.addToQuery(query.asOf() > state.header.clock ? new Reply.Behind() : answer(query));
    }

    private Reply answer(Query query) {
        return switch (query) {
            case Query.HomeOf(String id, long asOf, var anyway) when asOf == 0 ->
                anyway != null
                        ? state.moves.lastHome(id)
                        : state.ownedSlots.asHome(id, () -> state.accounts.home(id, 0));
            case Query.HomeOf(String id, long asOf, _) ->
                state.lost.asSoundHome(SlotMap.slotOf(id), () -> state.accounts.home(id, asOf));
            case Query.PartOf(String id) -> state.spans.part(id);
            case Query.HomeAndSales(String id) ->
                state.lost.asSoundHome(SlotMap.slotOf(id), () -> state.postings.withholding.home(id));
            case Query.PartAndSales(String id, SalesWindow window) -> state.spans.partAndSales(id, window);
            case Query.OutlineOf(String id) ->
                state.lost.asSoundHome(SlotMap.slotOf(id), () -> state.accounts.outline(id));
            case Query.SharesOf(List<String> ids) -> state.spans.shares(ids);
            case Query.Find(TransactionId id) ->
                state.journal.has(id) ? new Reply.Located(id.position(), true) : Reply.ABSENT;
            case Query.FindSmall find -> state.payments.findSmall(find);
            case Query.FindKey find -> state.keyed.lookUp(find);
            case Query.ReservationOf(long keyPrefix) -> state.keyed.reservationOf(keyPrefix);
            case Query.BalanceAt balance -> state.accounts.balanceAt(balance);
            case Query.Homes homes -> state.lost.asSoundHome(homes.slot(), () -> state.accounts.homes(homes));
            case Query.Entries entries -> state.accounts.entries(entries);
            case Query.EarlierEntries entries -> state.accounts.earlierEntries(entries);
            case Query.Records records -> state.journal.after(records);
            case Query.Indexed indexed -> (indexed.by() == SearchBy.CHARGE && !state.turnovers.hasIndexedOldCharges())
                    || (indexed.by() == SearchBy.REFUND && !state.header.follows(RuleVersion.V0_7))
                            ? Reply.LATER
                            : state.oldRecords.search(indexed);
            case Query.UnindexedRecords _ -> state.oldRecords.page();
            case Query.Summing summing -> state.turnovers.sum(summing);
            case Query.Evictable evictable -> state.eviction.next(evictable, state.packer.isDue());
            case Query.ListedUse use -> state.uses.packed.find(use);
            case Query.Aided _ -> throw new IllegalStateException("only its inner query is answered");
            case Query.Timeline timeline -> state.journal.timeline(timeline);
            case Query.SealAt seal -> state.journal.seal(seal);
            case Query.Recount asked -> state.recount.answer(asked);
            case Query.Status _ -> new Reply.Status(state.status(false));
            case Query.Cases list -> state.cases.list(list);
            case Query.GetRegister(String name) ->
                state.charges.isInIndex(name)
                        ? new Reply.Value(state.charges.indexRow(name))
                        : state.lost.getRegister(name);
            case Query.ChargeIndex(String charge) ->
                new Reply.Filed(state.charges.indexRow(Register.CHARGES + charge), state.lost.wasEverForced());
            case Query.ChargeFile file -> state.charges.read(file, state.lost.wasEverForced());
            case Query.Debtors(byte[] cursor) -> state.postings.debts.page(cursor, state.book);
            case Query.IdleParts(byte[] cursor) -> state.spans.idleParts(cursor);
            case Query.ParkedKeys(byte[] cursor) -> state.early.due(cursor);
            case Query.ParkedNotices parked -> state.early.read(parked);
            case Query.WaitingCharges(byte[] cursor) -> state.early.charges(cursor);
            case Query.OpenClaims(byte[] cursor) -> state.payments.claims.page(cursor);
            case Query.Referrals _ -> state.cases.referrals();
            case Query.Horizon _ -> state.horizons.answer();
            case Query.Overdue _ -> state.overdue.find();
            case Query.Backfill _ -> state.backfillWait.after(state.backfill.page());
            case Query.Reservations(Move move, byte[] cursor) -> state.moves.reservations(move, cursor);
            case Query.FormerHomes(Move move, byte[] cursor) -> state.moves.formerHomes(move, cursor);
            case Query.Packed(Move move, byte[] cursor) ->
                state.moves.during(move, () -> state.moves.packed(move, cursor));
            case Query.NextToDiscard(Move move) -> state.arrivals.intakes.nextToDiscard(move);
            case Query.Leaving _ -> state.moves.unattended();
            case Query.Moves _ -> state.moveLog.history();
            case Query.MilestonesOf _ -> new Reply.Testimony(state.moves.milestones());
            case Query.Doubts _ -> state.lost.doubts();
            case Query.ImpliedReservations search -> state.implied.page(search);
            case Query.RivalResults search -> RivalResults.page(state.keys, state.keyLifeMicros, search);
            case Query.RivalRows search -> RivalResults.accounts(state.book, search);
            case Query.Ties(int other, byte[] cursor) -> state.mending.ties(other, cursor);
        };
    }
}
