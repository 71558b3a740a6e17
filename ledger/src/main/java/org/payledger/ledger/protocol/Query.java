package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Fixed;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.Turnover;

/** A question to one shard's leader. A cursor is empty at first, and afterwards what the last reply gave. */
public sealed interface Query {
    /** The shard answers only once its clock has reached this time, after which the answer cannot change. */
    default long asOf() {
        return 0;
    }

    /** Whether the reply can be long, so that the query should have a frame to itself. */
    default boolean bulky() {
        return switch (this) {
            case Homes _,Indexed _,Summing _,Entries _,EarlierEntries _,Records _,Cases _,ParkedNotices _,WaitingCharges _,OpenClaims _,Referrals _,Reservations _,Packed _,FormerHomes _,ImpliedReservations _,MilestonesOf _,RivalResults _,NextToDiscard _,RivalRows _ ->
                true;
            case Aided aided -> aided.subjects().length > Aided.SMALL_BYTES || aided.inner().bulky();
            default -> false;
        };
    }

    /** Asks for a row that the shard keeps, though it may not answer for the slot. Release 0.4.0 passes over it. */
    record Anyway() {}

    /**
     * With {@code asOf} 0, the account as it is now.
     *
     * @param anyway if set, a shard that has given the slot away shows the home that it had
     */
    @Tag(1)
    record HomeOf(String account, long asOf,
            @Since(value = 5, ignorable = true) @Nullable Anyway anyway) implements Query {
        public HomeOf(String account, long asOf) {
            this(account, asOf, null);
        }
    }

    /** The seal at a position of the journal. */
    @Tag(62)
    @Since(8)
    record SealAt(long position) implements Query {
        public static final long LATEST = 0;
    }

    @Tag(2)
    record PartOf(String account) implements Query {}

    /** A home, with its own part's sales that its terms withhold now. */
    @Tag(77)
    @Since(8)
    record HomeAndSales(String account) implements Query {}

    @Tag(78)
    @Since(8)
    record PartAndSales(String account, SalesWindow window) implements Query {}

    @Tag(60)
    record OutlineOf(String account) implements Query {}

    /** This shard's parts of these accounts. */
    @Tag(61)
    record SharesOf(List<String> accounts) implements Query {}

    /** @param tracing asks for a {@link Reply.Trace} in place of the balance. A leader of release 0.4.0 passes over it */
    @Tag(3)
    record BalanceAt(String account, long asOf,
            @Since(value = 5, ignorable = true) @Nullable Tracing tracing) implements Query {
        /** The last record that is later than {@code after}, of the account's or of all, up to the query's time. */
        public record Tracing(long after, boolean wholeShard) {}
    }

    /** Accounts in order of slot and id, from the given ones to the end of this shard's range or {@code endSlot}. */
    @Tag(4)
    record Homes(int slot, String id, int endSlot, long asOf, int limit) implements Query {}

    /**
     * A part's transactions that follow a time and position, oldest first.
     *
     * @param share null from a gateway of release 0.4.0
     */
    @Tag(5)
    record Entries(String account, long afterTime, long afterPosition, long asOf, int limit,
            @Since(value = 5, ignorable = true) @Nullable Share share) implements Query {
        /** This shard's part of the size of a page that many shards fill. */
        public record Share(int bytes) {
            public int fullBytes() {
                return Math.clamp(bytes, 1, Frames.FULL_PAGE_BYTES);
            }
        }

        public int fullBytes() {
            return share == null ? Frames.FULL_PAGE_BYTES : share.fullBytes();
        }
    }

    /**
     * A part's transactions that precede a time and position, newest first.
     *
     * @param after the time at which the list ends, which is not in it
     */
    @Tag(245)
    @Since(6)
    record EarlierEntries(String account, long after, long beforeTime, long beforePosition, long asOf, int limit,
            Entries.Share share) implements Query {}

    /**
     * The transactions that follow the one with this position and time, or with position 0 the time alone.
     *
     * @param withActs true or null, which leaves out the records of the administrative log that are no transactions
     */
    @Tag(6)
    record Records(long afterPosition, long afterTime, int limit,
            @Since(8) @Nullable Boolean withActs) implements Query {
        public Records(long afterPosition, long afterTime, int limit) {
            this(afterPosition, afterTime, limit, null);
        }
    }

    @Tag(7)
    record Find(TransactionId id) implements Query {}

    /** Like {@link Find}, but a payment with more refunds and disputes than this is only called {@link Reply.Large}. */
    @Tag(102)
    record FindSmall(TransactionId payment, int mostParts) implements Query {}

    /**
     * A transaction and the later ones about it.
     *
     * @param rest which of them. Release 0.4.0 neither sends nor heeds it, and asks for and gives all
     */
    @Tag(8)
    record Timeline(TransactionId id, @Since(value = 5, ignorable = true) @Nullable Rest rest) implements Query {
        /** Those that follow the record with this position and time, or with position 0 the first. */
        public record Rest(long afterPosition, long afterTime, int limit) {}
    }

    /**
     * What came of a key: asked like {@link Command.DeliverByKey}.
     *
     * @param anyway if set, the shard shows the reservation that it has, though it is in doubt or has given the slot away
     */
    @Tag(9)
    record FindKey(KeyHash key, long reservationTime,
            @Since(value = 5, ignorable = true) @Nullable Anyway anyway) implements Query {
        public FindKey(KeyHash key, long reservationTime) {
            this(key, reservationTime, null);
        }
    }

    /** The reservation of the key that has this {@link KeyHash#prefix}. */
    @Tag(120)
    record ReservationOf(@Fixed long keyPrefix) implements Query {}

    /**
     * The sums of the stored balances, counted after a time. Until they are, the reply is Later. A slow count that began
     * before that time may be given instead, and the reply then says when.
     */
    @Tag(121)
    record Recount(long after) implements Query {}

    @Tag(10)
    record Status() implements Query {}

    @Tag(11)
    record Cases(boolean open, Case.Rank after, int limit) implements Query {}

    @Tag(12)
    record GetRegister(String name) implements Query {}

    @Tag(13)
    record Debtors(byte[] cursor) implements Query {}

    @Tag(14)
    record IdleParts(byte[] cursor) implements Query {}

    /** The keys whose parked notices need a {@linkplain Command.ReviewParked review}. */
    @Tag(15)
    record ParkedKeys(byte[] cursor) implements Query {}

    /** @param asOwner whether only the key's owner may answer */
    @Tag(100)
    record ParkedNotices(KeyHash key, boolean asOwner, int offset) implements Query {}

    @Tag(234)
    @Since(9)
    record WaitingCharges(byte[] cursor) implements Query {}

    @Tag(226)
    @Since(9)
    record OpenClaims(byte[] cursor) implements Query {}

    /** Some of the matters that this shard met and another must list. */
    @Tag(101)
    record Referrals() implements Query {}

    @Tag(16)
    record Overdue() implements Query {
        /** How many records one query looks through. */
        public static final int PAGE = 2000;
    }

    /** The next page of the shard's past from before cluster version 5, if any is left. */
    @Tag(170)
    @Since(5)
    record Backfill() implements Query {}

    /** The reservations of moving slots, while the source still serves them, or of a move that has ended. */
    @Tag(17)
    record Reservations(Move move, byte[] cursor) implements Query {}

    /** What the source has packed, and the reservations made since the move began. */
    @Tag(18)
    record Packed(Move move, byte[] cursor) implements Query {}

    /** The move that this shard is the source of, unless its driver is still copying reservations. */
    @Tag(19)
    record Leaving() implements Query {}

    /** Which keys have had their life, by what this shard has seen. */
    @Tag(220)
    @Since(6)
    record Horizon() implements Query {}

    /**
     * This shard's parts whose homes are elsewhere, and the parts that its own accounts have on another shard. If that is
     * this shard, it names one part of each account that has an opening balance.
     */
    @Tag(50)
    record Ties(int other, byte[] cursor) implements Query {}

    /** This shard's side of each move that it had a part in. */
    @Tag(122)
    record Moves() implements Query {}

    /** The homes that the source gave away with the slots of a move that has ended. */
    @Tag(123)
    record FormerHomes(Move move, byte[] cursor) implements Query {}

    /** Any leader of this release answers it, at any cluster version, with a {@link Reply.Testimony}. */
    @Tag(181)
    @Since(6)
    record MilestonesOf() implements Query {}

    /** Asks a target where its next {@link Command.Expect} should stop. It replies with a {@link Reply.More}. */
    @Tag(182)
    @Since(6)
    record NextToDiscard(Move move) implements Query {}

    /** The {@link Reply.Names} of those accounts that this shard has in another kind or currency. */
    @Tag(183)
    @Since(6)
    record RivalRows(List<NewRow> rows) implements Query {}

    /** Whether this shard may have lost reservations. */
    @Tag(90)
    record Doubts() implements Query {}

    /**
     * The reservations of another shard's doubt that this one's results imply, up to a time.
     *
     * @param skipsOld lets the store pass over files from before the doubt. The reservations are the same, in other pages
     */
    @Tag(91)
    record ImpliedReservations(Doubt doubt, long until, byte[] cursor,
            @Since(value = 8, ignorable = true) @Nullable Boolean skipsOld) implements Query {
        public ImpliedReservations(Doubt doubt, long until, byte[] cursor) {
            this(doubt, until, cursor, null);
        }
    }

    /**
     * Which deeds of another shard's {@link Tail} have a key with a result here too. It is answered by a {@link Reply.Rivalled}.
     *
     * @param after that shard's time before its tail
     * @param until the time of the last reservation whose result is looked at
     */
    @Tag(190)
    @Since(6)
    record RivalResults(List<Deed> deeds, long after, long until, byte[] cursor) implements Query {}

    /**
     * The transactions that are indexed under a text and follow a time and position, oldest first. Some may be of another text.
     *
     * @param paymentsOnly true if the page may lack the ends of holds, or else null
     */
    @Tag(230)
    @Since(6)
    record Indexed(SearchBy by, String text, long afterTime, long afterPosition, long asOf,
            int limit, @Since(7) @Nullable Boolean paymentsOnly) implements Query {}

    /**
     * Sums a page of the journal, towards a time or with {@code asOf} 0 towards its end.
     *
     * @param from an earlier reply's, or null to start from the latest that the shard has kept
     */
    @Tag(231)
    @Since(6)
    record Summing(long asOf, @Nullable Turnover from) implements Query {
        /** Fewer records than this are quickly summed again. */
        public static final int WORTH_KEEPING = 2048;
        public static final int MOST_CHARGES = 1000;
    }

    /** The next page of the walk that indexes the ends of holds from before cluster version 7, unless that is done. */
    @Tag(240)
    @Since(7)
    record UnindexedRecords() implements Query {}

    /** A charge's row in the index, which is the register of that name after {@code Register.CHARGES}. */
    @Tag(232)
    @Since(6)
    record ChargeIndex(String charge) implements Query {}

    /** What {@link Command.FileCharge} has set, or {@link Reply.Lost} if the payment is not here. */
    @Tag(233)
    @Since(6)
    record ChargeFile(TransactionId payment, String charge) implements Query {}

    /**
    * What is next to leave the nodes, if history stays on them for so long. It is answered by a {@link Reply.Eviction}.
    *
    * @param outlastsKeys whether it also stays while its keys do, so that no retry needs the archive
    */
    @Tag(250)
    @Since(6)
    record Evictable(long hotMicros, boolean outlastsKeys) implements Query {}

    /**
     * A query again, with what its {@link Reply.Archived} asked for.
     *
     * @param subjects each {@link Subject}, one after another. All come from these volumes
     */
    @Tag(251)
    @Since(6)
    record Aided(byte[] query, List<Volume> volumes, byte[] subjects) implements Query {
        private static final int SMALL_BYTES = 16 << 10;

        public Query inner() {
            return Frames.QUERIES.decode(query);
        }
    }

    /** Whether a list of packed uses has a key. It is for the shard that packed it, which replies OK or that the key is absent. */
    @Tag(252)
    @Since(6)
    record ListedUse(int shard, long position, long packedTime, @Fixed long keyHigh) implements Query {}
}
