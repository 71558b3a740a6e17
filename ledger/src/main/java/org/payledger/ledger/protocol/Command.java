package org.payledger.ledger.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.Turnover;

/** A change to one shard, made through its log. Each is safe to apply again, at any later time. */
public sealed interface Command {
    /** Step 1, on the key's shard. With an operation, it also tries step 2 if the reservation names this shard. */
    @Tag(1)
    record ReserveKey(KeyHash key, Digest fingerprint, int shard, @Nullable Operation operation,
            @Since(Actor.SINCE) @Nullable Actor actor) implements Command, Keyed {
        public ReserveKey(KeyHash key, Digest fingerprint, int shard, @Nullable Operation operation) {
            this(key, fingerprint, shard, operation, null);
        }
    }

    /** Step 2, on the shard that the reservation names. Only old logs have {@code early} facts, once parked under the key. */
    @Tag(2)
    record Execute(KeyHash key, long reservationTime, Operation operation, List<Fact> early,
            List<Evidence> evidence, @Since(Actor.SINCE) @Nullable Actor actor) implements Command, Keyed {
        public Execute(KeyHash key, long reservationTime, Operation operation, List<Fact> early,
                List<Evidence> evidence) {
            this(key, reservationTime, operation, early, evidence, null);
        }
    }

    /** The two steps of a keyed request. */
    sealed interface Keyed {}

    /** Is applied just as its command is, but a reply with a larger record than this becomes a {@link Reply.Omitted}. */
    @Tag(62)
    @Since(9)
    record Brief(Keyed command) implements Command {
        public static final int MOST_BYTES = 512;
    }

    @Tag(3)
    record Create(AccountDefinition definition, List<Evidence> evidence,
            @Since(Actor.SINCE) @Nullable Actor actor) implements Command {
        public Create(AccountDefinition definition, List<Evidence> evidence) {
            this(definition, evidence, null);
        }
    }

    /** In old logs only: see {@link Deliver}. */
    @Tag(4)
    record Notify(TransactionId payment, Fact fact, List<Evidence> evidence) implements Command {}

    /** In old logs only: see {@link DeliverByKey}. */
    @Tag(5)
    record NotifyKey(String key, long reservationTime, Fact fact, List<Evidence> evidence) implements Command {}

    /** In old logs only: lists a fact whose payment id this ledger never issued. */
    @Tag(6)
    record NotifyUnknown(String id, Fact fact) implements Command {}

    /** Lists a matter that was noticed outside the ledger. */
    @Tag(40)
    record Flag(Case.Kind kind, String subject, String detail) implements Command {}

    /** In old logs only: forgets parked facts, which have been dealt with or else are listed as unmatched. */
    @Tag(7)
    record Unpark(KeyHash key, List<Fact> facts, boolean unmatched) implements Command {}

    @Tag(100)
    record Deliver(TransactionId payment, Notice notice, List<Evidence> evidence) implements Command {}

    /** Applies all of some notices, or none. The reply is the worst that any of them got. */
    @Tag(233)
    @Since(9)
    record DeliverAll(TransactionId payment, List<Notice> notices, List<Evidence> evidence) implements Command {}

    /**
     * First to the key's shard, with reservation time 0, then to the shard that its reservation names.
     *
     * @param listed the time before which the processor's list of events puts the notice, or 0
     * @param more further notices, which go with it as in {@link DeliverAll}
     */
    @Tag(101)
    record DeliverByKey(String key, long reservationTime, Notice notice, long listed, List<Evidence> evidence,
            @Since(9) @Nullable List<Notice> more) implements Command {
        public DeliverByKey(String key, long reservationTime, Notice notice, long listed, List<Evidence> evidence) {
            this(key, reservationTime, notice, listed, evidence, null);
        }

        public static DeliverByKey of(String key, long reservationTime, List<Notice> notices, long listed,
                List<Evidence> evidence) {
            return new DeliverByKey(key, reservationTime, notices.getFirst(), listed, evidence,
                    notices.size() == 1 ? null : notices.subList(1, notices.size()));
        }

        public List<Notice> notices() {
            return more == null ? List.of(notice) : Stream.concat(Stream.of(notice), more.stream()).toList();
        }
    }

    /** Asks a key's shard whether a notice may name its payment by that key. The reply is Absent if a use of it has ended. */
    @Tag(213)
    @Since(6)
    record CheckKey(KeyHash key) implements Command {}

    /** A copy of another shard's parked notices: to the shard that the reservation names, or with time 0 to the key's. */
    @Tag(102)
    record Park(ParkedPage page, long reservationTime) implements Command {}

    /** Forgets a key's notices, which have been copied, unless they were touched again since. */
    @Tag(103)
    record ForgetParked(KeyHash key, long touched) implements Command {}

    /**
     * Applies a key's parked notices, or lists them as unmatched, if it is time and this is the place.
     *
     * @param reservationTime null at first. If the shard is {@link Reply.Unsure}, the time of the reservation that names it now, or
     *        0 if the key has none
     */
    @Tag(104)
    record ReviewParked(String key, @Nullable Long reservationTime, List<Evidence> evidence) implements Command {}

    /** To the shard that a referral names. */
    @Tag(105)
    record Refer(Referral referral) implements Command {}

    @Tag(106)
    record ForgetReferral(Referral referral) implements Command {}

    @Tag(226)
    @Since(9)
    record ForgetClaim(OpenClaim claim) implements Command {}

    /**
     * Takes a matter off the list, unless an operator has closed it.
     *
     * @param keySlot the slot of the key that is its subject, if it is one
     */
    @Tag(107)
    record Withdraw(Flag flag, @Since(5) @Nullable Integer keySlot) implements Command {}

    /** To a home: adds a shard to the span. */
    @Tag(8)
    record Join(String account, int shard) implements Command {}

    /** To a part: takes in the home's counters, then gives up to {@code wanted} of its rights. A rank is that of a {@link Need}. */
    @Tag(9)
    record Gather(String account, Counters home, Exact wanted,
            @Since(5) @Nullable Rank rank) implements Command, Relayed {}

    /** A {@link Gather} of all that the part has, which also reports its sales. The reply is a {@link Reply.PartAndSales}. */
    @Tag(77)
    @Since(8)
    record GatherSales(String account, Counters home, @Nullable Rank rank,
            SalesWindow window) implements Command, Relayed {}

    /** To a home: gives rights to a part. */
    @Tag(10)
    record Ask(int shard, Need need, List<Evidence> evidence) implements Command {}

    /** To a home: repays what the account can of its debt. */
    @Tag(11)
    record Repay(String account, List<Evidence> evidence) implements Command {}

    /** To an idle part: stops posting and gives up all rights. */
    @Tag(12)
    record Retire(String account, Link link) implements Command, Relayed {}

    /** To a home: keeps a retired part's final sums. */
    @Tag(13)
    record SettleSubAccount(String account, Reply.Part part) implements Command, Relayed {}

    /** To a retired part: the home has frozen it, so nothing is left to do. */
    @Tag(14)
    record Rest(String account, long epoch) implements Command, Relayed {}

    /** Moves the clock, and expires holds. */
    @Tag(15)
    record Tick() implements Command {}

    /** Releases one account's expired holds, or as many as a log entry may. */
    @Tag(121)
    record Expire(String account) implements Command {}

    /**
     * A replica's word that at least so much time has really passed since the shard's own was {@code since}.
     *
     * @param slowedMicros how much the shard's time had left out by then, by running slow
     */
    @Tag(180)
    @Since(5)
    record ReportElapsedTime(long since, long slowedMicros, long micros) implements Command {}

    /** Lists these payments if they are still pending, and notes that all up to a position have been looked at. */
    @Tag(16)
    record FlagOverdue(List<Long> positions, long upTo) implements Command {}

    /** To the owner of the first one's slot: keeps those uses of keys that are its own, and replies with the rest. */
    @Tag(170)
    @Since(5)
    record Remember(List<Parcel.OfUse> uses) implements Command {}

    /** Notes that a page of {@link Reply.Backfill} has been dealt with, unless the walk is no longer at its start. */
    @Tag(171)
    @Since(5)
    record StepBackfill(BackfillPlace from, BackfillPlace to) implements Command {}

    /** Says that every shard's backfill has ended, unless this one has been forced since its {@link Reply.Backfilling}. */
    @Tag(199)
    @Since(6)
    record EndBackfill(int forcedQuorums) implements Command {}

    /** Forgets the keys that were reserved before a time, which every shard's {@link Reply.Horizon} has reached. */
    @Tag(220)
    @Since(6)
    record ForgetKeys(long before) implements Command {}

    @Tag(17)
    record CloseCase(Digest digest, String note) implements Command {}

    /** Closes a case, and logs that if the case was open. */
    @Tag(60)
    @Since(8)
    record CloseAndLog(Act act, CloseCase close) implements Command {}

    /** To shard 0: logs an act that no one command makes. Unlike the others, it is logged again each time it comes. */
    @Tag(61)
    @Since(8)
    record Log(Act act) implements Command {}

    /** @param acts what the administrative log is to say, if this command changes the register */
    @Tag(18)
    record SetRegister(String name, long expectedVersion, byte[] value,
            @Since(8) @Nullable List<Act> acts) implements Command {
        public SetRegister(String name, long expectedVersion, byte[] value) {
            this(name, expectedVersion, value, null);
        }
    }

    /** To a source: starts a move, unless one is under way. */
    @Tag(19)
    record BeginMove(int from, int to, int target) implements Command {}

    /** To a source that still serves the slots: bundles the next waiting notices after a cursor, so that they are copied before the pause. */
    @Tag(184)
    @Since(9)
    record Bundle(Move move, byte[] cursor) implements Command {}

    /** To a source: stops serving the slots, and packs the next homes and parked facts after a cursor. */
    @Tag(20)
    record Pack(Move move, byte[] cursor) implements Command {}

    /**
     * To a target, before the first page, and again while it replies {@link Reply.More}: makes way for the slots' reservations.
     *
     * @param upTo from {@link Query.NextToDiscard}
     */
    @Tag(183)
    @Since(6)
    record Expect(Move move, byte[] upTo) implements Command {}

    @Tag(21)
    record Unpack(Move move, List<Parcel> parcels, @Since(6) @Nullable Consignment consignment) implements Command {}

    /**
     * To a target: everything has arrived, so it starts serving the slots.
     *
     * @param forcedQuorums its count before anything was sent, since a forced quorum may have lost some of that
     * @param source the source's count and doubt at that time
     */
    @Tag(122)
    record Accept(Move move, int forcedQuorums, Reply.Doubting source,
            @Since(6) @Nullable Consignment consignment) implements Command {}

    /**
     * To a source, after a forced quorum: takes a move up again, unless one is under way.
     *
     * @param remembered what the target remembers. If it has received the slots, the source stops serving them at once
     */
    @Tag(123)
    record ResumeMove(Move move, Reply.MoveHistory.Stage remembered) implements Command {}

    /** In old logs only: see {@link Accept}. */
    @Tag(22)
    record Own(Move move) implements Command {}

    /** To a source whose target owns the slots: throws away some of what it packed. The last call ends the move. */
    @Tag(23)
    record EndMove(Move move) implements Command {}

    /** To a shard that has an account's home without its slot, from a move that was never finished: gives it up. */
    @Tag(125)
    record Disown(String account, long settled) implements Command {}

    /** To a part, after a forced quorum: takes in whatever its home's link remembers and it does not. */
    @Tag(50)
    record Remind(String account, @Nullable Memory home) implements Command, Relayed {
        public record Memory(AccountKind kind, String currency, Link link) {}
    }

    /** To a home, after a forced quorum: takes in whatever a part remembers and it does not. */
    @Tag(51)
    record Rejoin(String account, Reply.Standing part) implements Command, Relayed {}

    /** To a home that was created at this time, and whose opening balance a forced quorum has lost: lets it be opened again. */
    @Tag(160)
    @Since(5)
    record Unopen(String account, long created) implements Command, Relayed {}

    /** Step 1 again, after the reservation of this time has {@linkplain Reply.Lapsed lapsed}. It is renewed or refused. */
    @Tag(52)
    record Renew(ReserveKey reservation, long lapsedTime) implements Command {}

    /** Step 1 again, for an operation whose {@linkplain Reply.Lost lost} subject was made again on another shard. */
    @Tag(120)
    record Redirect(ReserveKey reservation, long oldTime) implements Command {}

    /** To a home: like {@link Join}, but for a part that may be open already, in which case it changes nothing. */
    @Tag(53)
    record Invite(String account, int shard) implements Command {}

    /** To a part: brings an opening that no other command did. */
    @Tag(54)
    record Open(Evidence.Opening opening) implements Command, Relayed {}

    /** To every other shard, before its results are searched: no reservation that may be lost gets a result from now on. */
    @Tag(124)
    record Fence(Doubt doubt) implements Command {}

    /** Does what {@link Evidence.Dated} does, for a command that has no aids. */
    @Tag(126)
    record Dated(long since, Relayed command) implements Command {}

    /**
     * Begins a frame for a shard that has a {@linkplain Reply.Barred password}.
     *
     * @param since when the sender learned it, by the clock that dates its commands
     */
    @Tag(140)
    @Since(5)
    record Pass(long password, long since) implements Command {}

    /** To a forced shard: gives a result of its own a new reservation as well, which is later than any that the key has had. */
    @Tag(142)
    @Since(5)
    record Restate(KeyHash key, long reservationTime) implements Command {}

    /**
     * To a key's owner: takes a reservation that has a result on a forced shard, in place of one that has none.
     *
     * @param replaced the time of that one, or 0 if the key has no reservation
     */
    @Tag(141)
    @Since(5)
    record Adopt(Parcel.OfReservation reservation, long replaced) implements Command {}

    /** The commands without aids that tell one shard what another has said. Only old logs have them undated. */
    sealed interface Relayed {}

    /** To a shard in doubt: some of the reservations that it may have lost. The last call ends the doubt. */
    @Tag(90)
    record RebuildReservations(Doubt doubt, List<Parcel> reservations, boolean last) implements Command {}

    /** In the log entry that forces a quorum: what the shards' answers to the force request said. */
    @Tag(181)
    @Since(6)
    record Forced(List<Forcing> forcings, Milestones.Recovery recovery) implements Command {}

    /** To every shard, before a forced one serves: remembers these for good. */
    @Tag(182)
    @Since(6)
    record NoteForcings(List<Forcing> forcings) implements Command {}

    /** Indexes what {@link Query.UnindexedRecords} has shown up to a position. */
    @Tag(240)
    @Since(7)
    record IndexOldRecords(List<Row> rows, long after, long upTo) implements Command, Relayed {
        public static final int MOST = 400;

        public record Row(SearchBy by, String text, long time, long position) {}
    }

    /** Says that the page of {@link Query.UnindexedRecords} cannot be read at present. */
    @Tag(242)
    @Since(7)
    record PassOverOldRecords() implements Command {}

    /** Lists those of a payment's refunds that cluster version 6 may have taken twice. */
    @Tag(241)
    @Since(7)
    record ReviewRefunds(TransactionId payment) implements Command {}

    /** Keeps a page of {@link Reply.Summed}, unless its last record has been lost. */
    @Tag(230)
    @Since(6)
    record KeepTurnover(Turnover turnover, List<OldCharge> charges) implements Command, Relayed {
        /** A charge that was reported for a payment before charges were indexed. */
        public record OldCharge(String id, long paymentTime, long paymentPosition) {}
    }

    /**
     * Sets a charge's file among a payment's or a hold's rows, as {@link SetRegister} would, and then applies notices to that.
     * The reply is {@link Reply.Kept} if the file is set, but some notice needs a {@link Deliver} of its own.
     */
    @Tag(231)
    @Since(6)
    record FileCharge(TransactionId payment, String charge, long expectedVersion, byte[] file,
            List<Notice> notices) implements Command {
        public static final int MOST_NOTICES = 16;
    }

    /** Begins the next {@link Era}, which ends with the last record of these sums, unless that may not leave yet. */
    @Tag(250)
    @Since(6)
    record Freeze(Turnover turnover) implements Command {}

    /** Thaws some of the frozen era's open holds and watched payments. It replies {@link Reply.More} until it has seen all. */
    @Tag(251)
    @Since(6)
    record ThawWatched() implements Command {}

    /**
     * Lists the frozen era's volume, which another replica has read back, and raises the floor to its end.
     *
     * @param closingSums what the audit starts from. The shard only keeps them
     */
    @Tag(252)
    @Since(6)
    record Evict(Volume volume, byte[] closingSums) implements Command {}

    /** Says that a listed volume has been copied to this location. */
    @Tag(253)
    @Since(6)
    record Relocate(Volume volume) implements Command {}

    /**
     * Brings back a page of an archived transaction's rows, unless it is back already.
     *
     * @param from how many rows the earlier pages had
     * @param record present in the last page, until which nothing shows
     */
    @Tag(254)
    @Since(6)
    record Thaw(Digest volume, long position, int from, List<Subject.Row> rows,
            byte @Nullable [] record) implements Command {}

    /** Packs some uses of keys, so that they leave with the history. It replies {@link Reply.More} while more are due. */
    @Tag(248)
    @Since(6)
    record PackUses() implements Command {}

    /** A {@link CheckKey} that brings the answers to a {@link Reply.MayBeUsed}. Its finding is kept for the key's notices. */
    @Tag(249)
    @Since(6)
    record SettleKey(KeyHash key, List<Query.ListedUse> listed, List<Query.ListedUse> unlisted) implements Command {}
}
