package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.ChainHead;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.model.tracking.Tracked;

/** A shard's answer to a command or query. A returned cursor is empty when there is no more. */
public sealed interface Reply {
    Reply OK = new Ok();
    Reply ABSENT = new Absent();
    Reply LATER = new Later();
    Reply OUTDATED = new Outdated();

    @Tag(1)
    record Ok() implements Reply {}

    @Tag(2)
    record Absent() implements Reply {}

    /** Nothing was decided: try again shortly. */
    @Tag(3)
    record Later() implements Reply {}

    /** Nothing was done, since a forced quorum may have undone what the command brought. That must be learned again. */
    @Tag(125)
    record Outdated() implements Reply {}

    /** Like {@link Outdated}, from a shard that takes only what was learned by a gateway that knew this password. */
    @Tag(140)
    @Since(5)
    record Barred(long password) implements Reply {}

    /** The query could not be answered, because of a wrong row or a bug. */
    @Tag(30)
    record Failed(String why) implements Reply {}

    /** The slot is not served here, and was last known to be on that shard. */
    @Tag(4)
    record Moved(int shard) implements Reply {}

    /** The shard's clock has not reached the query's time. */
    @Tag(5)
    record Behind() implements Reply {}

    /** @param parked whether notices wait here, which must reach that shard before the operation does */
    @Tag(6)
    record Reserved(int shard, long time, boolean parked) implements Reply {}

    /** The reservation is so old that this shard may have forgotten it, or its result. */
    @Tag(7)
    record Forgotten() implements Reply {}

    /** The first answer to an {@link Operation.Payment}. Its sender knows the rest of the transaction. */
    @Tag(29)
    record Paid(long position, long time) implements Reply {
        /** The transaction, as a shard made it of a key's operation, but without its entries' links. */
        public Recorded recorded(int shard, long keyPrefix, Operation.Payment operation) {
            PaymentTerms terms = PaymentTerms.of(operation);
            List<Entry> entries = terms.legs(terms.shares(PaymentTotals.NONE)).stream()
                    .map(leg -> new Entry(leg.account(), leg.currency(), leg.amount(), 0)).toList();
            return new Recorded(shard, position,
                    new Transaction(time, new Cause.Payment(operation.metadata(), null), entries, keyPrefix));
        }
    }

    @Tag(162)
    @Since(8)
    record Sealed(ChainHead head) implements Reply {}

    @Tag(8)
    record Posted(Recorded recorded, boolean replayed) implements Reply {}

    /** Stands for a {@link Posted} of this size, which is too large for a {@link Command.Brief}. A replay brings it. */
    @Tag(62)
    @Since(9)
    record Omitted(int bytes, boolean replayed) implements Reply {}

    /** Never sent: a shard's own word for a {@link Posted} or {@link Found} whose transaction it has yet to read. */
    @Tag(31)
    record Located(long position, boolean replayed) implements Reply {}

    @Tag(9)
    record Refused(Refusal refusal, boolean replayed) implements Reply {
        public static Refused of(Refusal.Reason reason) {
            return new Refused(Refusal.of(reason), false);
        }

        public static Refused of(Refusal.Reason reason, String account) {
            return new Refused(new Refusal(reason, account), false);
        }
    }

    @Tag(10)
    record Created(boolean replayed) implements Reply {}

    /** The shard may not post to these accounts yet. */
    @Tag(11)
    record Unopened(int shard, List<String> accounts) implements Reply {}

    /** Nothing was done. The account came back with no definition, so opening it needs {@link Evidence.PaidAtOpening}. */
    @Tag(126)
    @Since(6)
    record Undefined(HomeView home) implements Reply {}

    /** The shard lacks rights. */
    @Tag(12)
    record Lacking(int shard, List<Shortage> shortages) implements Reply {
        /**
         * @param earned the part's {@link Sums#earned} when it counted what it needs
         * @param doubted on a home, as for {@link Part}
         */
        public record Shortage(Need need, Exact earned, @Since(5) @Nullable Exact doubted) {
            public Shortage ranked(@Nullable Rank rank) {
                return new Shortage(need.ranked(rank), earned, doubted);
            }
        }
    }

    @Tag(13)
    record Provided(Evidence item) implements Reply {}

    /** @param added whether the shard was not among the account's active parts before */
    @Tag(80)
    record Invited(Evidence.Opening opening, boolean added, int activeLinks) implements Reply {}

    /** The fact is durable, and waits for its payment. */
    @Tag(14)
    record Kept() implements Reply {}

    /**
     * A part of an account. A part that has become the home shows counters of era -1.
     *
     * @param doubted in a gather, what is set aside by holds that the clocks say have expired, if anything
     */
    @Tag(15)
    record Part(int shard, Sums sums, Counters counters, long epoch, long lastTime,
            @Since(5) @Nullable Exact doubted) implements Reply {
        public Part(int shard, Sums sums, Counters counters, long epoch, long lastTime) {
            this(shard, sums, counters, epoch, lastTime, null);
        }

        public Part doubting(@Nullable Exact amount) {
            return new Part(shard, sums, counters, epoch, lastTime, amount);
        }
    }

    /** The accounts, and the slot and id to go on from. */
    @Tag(16)
    record Homes(List<HomeView> homes, int nextSlot, String nextId) implements Reply {}

    @Tag(17)
    record OneHome(HomeView view) implements Reply {}

    @Tag(77)
    @Since(8)
    record HomeAndSales(HomeView view, SalesWindow window, RecentSales sales) implements Reply {}

    @Tag(78)
    @Since(8)
    record PartAndSales(Part part, RecentSales sales) implements Reply {}

    @Tag(60)
    record Outlined(Outline outline) implements Reply {}

    /** In the order of the query's accounts. */
    @Tag(61)
    record Shares(List<Share> shares) implements Reply {
        /** What a read of a balance needs from a {@link Part}. */
        public record Share(Exact balance, Exact held, Counters counters, @Since(6) @Nullable Exact pending) {}
    }

    @Tag(18)
    record Amount(Exact amount) implements Reply {}

    /**
     * Only a {@link Query.BalanceAt.Tracing} asks for this, so no earlier release gets one.
     *
     * @param hash of the record's place and time, or 0 if there is none
     * @param shardsKnown as in {@link ShardStatus}
     * @param mayHaveChanged whether the shard has had a loss that could reach into the time that was asked for
     */
    @Tag(150)
    @Since(5)
    record Trace(long hash, int shardsKnown, boolean mayHaveChanged) implements Reply {}

    /** @param full whether the page was ended by its limit or its size, so that more may follow */
    @Tag(19)
    record Transactions(List<Recorded> transactions, boolean full) implements Reply {}

    @Tag(20)
    record Found(Tracked tracked) implements Reply {}

    @Tag(21)
    record Status(ShardStatus status) implements Reply {}

    @Tag(22)
    record Cases(List<Case.Listed> cases) implements Reply {}

    @Tag(23)
    record Value(Register register) implements Reply {}

    @Tag(24)
    record Names(List<String> names, byte[] cursor) implements Reply {}

    /** @param handover in the reply to a {@link Command.Pack}, the {@linkplain Handover#entry entry} that handed the slots over */
    @Tag(25)
    record Parcels(List<Parcel> parcels, byte[] cursor, @Since(6) @Nullable Long handover) implements Reply {
        public Parcels(List<Parcel> parcels, byte[] cursor) {
            this(parcels, cursor, null);
        }
    }

    /** A move's target is ready for its pages, and will count them under this name. */
    @Tag(182)
    @Since(6)
    record Expected(long attempt) implements Reply {}

    @Tag(181)
    @Since(6)
    record Testimony(Milestones milestones) implements Reply {}

    @Tag(191)
    @Since(6)
    record Rivalled(List<Deed> deeds, byte[] cursor) implements Reply {}

    @Tag(26)
    record Overdue(List<Long> positions, long upTo) implements Reply {}

    /** A page of a shard's past: the uses of keys for their owners, the notices to deliver again, and the failed charges. */
    @Tag(170)
    @Since(5)
    record Backfill(List<Parcel.OfUse> uses, List<Command.Deliver> notices, List<Charge> failed, BackfillPlace from,
            BackfillPlace to)
            implements
                Reply {}

    /** The shard waits for the end of every shard's backfill. */
    @Tag(199)
    @Since(6)
    record Backfilling(int forcedQuorums) implements Reply {}

    @Tag(27)
    record Moving(Move move) implements Reply {}

    /** Ask again with this cursor. */
    @Tag(28)
    record More(byte[] cursor) implements Reply {}

    /** A page of the notices that a shard has parked under a key. */
    @Tag(100)
    record Notices(int shard, long touched, ParkedPage page, boolean more) implements Reply {}

    @Tag(234)
    @Since(9)
    record WaitingCharges(List<WaitingCharge> charges, byte[] cursor) implements Reply {}

    @Tag(226)
    @Since(9)
    record OpenClaims(List<OpenClaim> claims, byte[] cursor) implements Reply {}

    /** The key's reservation named this shard, but has had no result here and may have been redirected. */
    @Tag(103)
    record Unsure() implements Reply {}

    /** @param parts how many refunds and disputes the payment has */
    @Tag(104)
    record Large(int parts) implements Reply {}

    /** The shard keeps these until it is told to forget them. */
    @Tag(101)
    record Referred(int shard, List<Referral> referrals) implements Reply {}

    /** @param full whether the page was ended by its limit or its size, so that more may follow */
    @Tag(102)
    record CasePage(List<Case.Listed> cases, boolean full) implements Reply {}

    /** The ledger does not follow the notice as it was given, and has listed a case. */
    @Tag(51)
    record Contradicted() implements Reply {}

    /** A part, and whether it takes entries. */
    @Tag(52)
    record Standing(AccountKind kind, String currency, Part part, boolean open) implements Reply {}

    @Tag(53)
    record Ties(List<Tie> ties, byte[] cursor) implements Reply {
        /** An account's part on a shard that is not its home. */
        public record Tie(String account, int shard) {}
    }

    /** The reservation has no result and will never have one, since its window has passed or it has been fenced. */
    @Tag(54)
    record Lapsed() implements Reply {}

    /** The ledger issued the id that the command names, but its transaction is not here. Nothing was recorded. */
    @Tag(120)
    record Lost() implements Reply {}

    @Tag(121)
    record FoundReservation(KeyHash key, KeyReservation reservation) implements Reply {}

    /** The account has too many expired holds for a read to leave them out. See {@link Command.Expire}. */
    @Tag(122)
    record Unswept(String account) implements Reply {}

    /**
     * @param own each reservation that this shard made before this time has had its life
     * @param shared it has forgotten the keys from before this time
     */
    @Tag(220)
    @Since(6)
    record Horizon(long own, long shared, int shardsKnown) implements Reply {}

    @Tag(123)
    record Totals(List<Total> totals, @Since(5) @Nullable Long countedAt) implements Reply {}

    /** @param oldArrivals when each move began that the shard received under 0.3.0, which kept nothing else of it */
    @Tag(124)
    record MoveHistory(SlotMap slots, @Nullable Move leaving, List<Step> steps,
            List<Long> oldArrivals) implements Reply {
        /** How far one side has got. A source has sent the slots once it has stopped serving them. */
        public enum Stage {
            RECEIVING, RECEIVED, SENT
        }

        public record Step(Move move, Stage stage) {}
    }

    /** A hold may have had its time, during a stop or a jump of the clocks. */
    @Tag(55)
    record Leapt() implements Reply {}

    /** Also the answer to whatever must wait until a forced quorum has been mended. */
    @Tag(90)
    record Doubting(int forcedQuorums, @Nullable Doubt doubt, @Since(5) @Nullable Long password) implements Reply {}

    /** The reservation of an update has no result and never will, since this shard is not, or was not then, the account's home. */
    @Tag(230)
    @Since(6)
    record Elsewhere(int home) implements Reply {}

    /**
     * @param whole whether it reaches the time that was asked for, or else the end of the journal
     * @param charges those that its page of the journal names, if that is from before cluster version 6
     * @param worthKeeping whether it would save later queries enough
     */
    @Tag(231)
    @Since(6)
    record Summed(Turnover turnover, boolean whole, List<Command.KeepTurnover.OldCharge> charges,
            boolean worthKeeping) implements Reply {}

    /** @param everForced whether a forced quorum may have taken the row back */
    @Tag(232)
    @Since(6)
    record Filed(Register row, boolean everForced) implements Reply {}

    /**
     * Nothing was done or recorded, since the call needs a transaction that has left the nodes.
     *
     * @param positions that one's, and then those that a query is likely to need next
     * @param volumes that hold them, the first one's first, and those into which the walks may lead
     * @param walks that go on from some of them, and that the gateway can follow without asking at each step
     * @param seek that the first is a step of, and that the gateway can also follow
     */
    @Tag(250)
    @Since(6)
    record Archived(List<Long> positions, List<Volume> volumes, List<Walk> walks,
            @Since(6) @Nullable Seek seek) implements Reply {}

    /**
     * @param frozen the era that is on its way to the archive
     * @param dueTime if there is none, where the next should end, or 0 if it is too early for one
     * @param hasUsesToPack true if a {@link Command.PackUses} is due, and otherwise absent
     */
    @Tag(251)
    @Since(6)
    record Eviction(long floor, @Nullable Era frozen, long dueTime,
            @Since(6) @Nullable Boolean hasUsesToPack) implements Reply {}

    /** Nothing was done, since only these questions can tell whether a key has been used before. */
    @Tag(252)
    @Since(6)
    record MayBeUsed(List<Query.ListedUse> questions) implements Reply {}

    /**
     * Nothing was recorded, since {@link Resending} is under way.
     *
     * @param withheld the refusal that the operation would have got, or null if it has to name its amount
     */
    @Tag(253)
    @Since(7)
    record PutOff(@Nullable Refusal withheld) implements Reply {}

    /** Nothing was recorded, since the hold has lived through an {@link UncheckedStop}. */
    @Tag(254)
    @Since(7)
    record ClocksUnchecked() implements Reply {}

    /** Nothing was recorded, since ledger time has not followed the clocks across an {@link UncheckedStop}. */
    @Tag(213)
    @Since(8)
    record DateUnconfirmed() implements Reply {}

    /** Nothing was recorded, since the notice is a step of a charge's move that was planned before cluster version 8. */
    @Tag(187)
    @Since(8)
    record PlannedBeforeUpgrade() implements Reply {}

    /** Nothing was recorded, since the refund may be only the release of what its charge did not capture. */
    @Tag(244)
    @Since(7)
    record MayBeRelease() implements Reply {}

    /** The last step of a backfill is to look for {@link UntracedKeys} among the payments before this time. */
    @Tag(249)
    @Since(7)
    record KeysUnsearched(long expiredBefore) implements Reply {}

    /** The records after a position, for {@link Query.UnindexedRecords}. */
    @Tag(243)
    @Since(7)
    record Unindexed(long after, List<Recorded> records) implements Reply {}
}
