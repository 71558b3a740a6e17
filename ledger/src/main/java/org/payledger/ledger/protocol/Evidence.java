package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Digest;

/** Something that a gateway learned from one shard and brings to another, along with a command. */
public sealed interface Evidence {
    String account();

    /** The home allows one shard to post to the account. A command that follows a moved slot may bring it to another. */
    @Tag(1)
    record Opening(String account, int shard, AccountKind kind, String currency, int era,
            long epoch) implements Evidence {}

    /** The home says that there is no such account. */
    @Tag(2)
    record Unknown(String account) implements Evidence {}

    /** A part's counters, for its home. */
    @Tag(3)
    record Yield(String account, int shard, Counters counters) implements Evidence {}

    /**
     * The home's counters, for a part.
     *
     * @param earned present if payout terms made the part give up its rights first: what it had earned by then
     */
    @Tag(4)
    record Grant(String account, Counters counters, @Since(8) @Nullable Exact earned) implements Evidence {
        public Grant(String account, Counters counters) {
            this(account, counters, null);
        }
    }

    /**
     * At some instant during this request the account had no debt, and the part had by then taken in or been given this
     * much in all. The request may spend only what is left of that, since later rights may be a loan, or owed.
     */
    @Tag(7)
    record Solvency(String account, int era, Exact inflow) implements Evidence {}

    /** At some instant during this request, the whole account could spend no more than this. */
    @Tag(5)
    record Bound(String account, Exact atMost) implements Evidence {}

    /** Two gathers have not funded this request. A forced debit may borrow what it lacks; it proves nothing for any other. */
    @Tag(6)
    record Exhausted(String account) implements Evidence {}

    /**
     * During this request, a gather took back every lost grant and reached every part. It comes with that gather's yields.
     *
     * @param granted present if this holds only until the home grants more, which an abandoned attempt at a debit may make it do
     * @param since in a repeated sweep, the gateway's time after the first. A grant to a debit that was undecided later voids nothing
     */
    @Tag(10)
    @Since(6)
    record Swept(String account, @Since(8) @Nullable Granted granted,
            @Since(9) @Nullable Long since) implements Evidence {
        /** All that a home had given to its parts. Its shard and era together change whenever it moves. */
        public record Granted(int home, int era, Exact total) {
            public static Granted by(int home, Counters totals) {
                return new Granted(home, totals.era(), totals.given());
            }
        }
    }

    /** The home's word, at some instant during this request. */
    @Tag(11)
    @Since(6)
    record Status(String account, AccountStatus status) implements Evidence {}

    /** During this request, the account's shards held an opening balance of this amount and time, or none if both are 0. */
    @Tag(12)
    @Since(6)
    record PaidAtOpening(String account, long amount, long time) implements Evidence {}

    /**
     * During this request, a merchant's other parts gave up their rights and reported these sales in all. It comes with their yields.
     *
     * @param home the shard that was the home, with the era of its counters. Together they change whenever the home moves
     */
    @Tag(13)
    @Since(8)
    record Sold(String account, int home, int era, SalesWindow window, RecentSales sales,
            List<Part> parts) implements Evidence {
        /** A part at the moment of its report. */
        public record Part(int shard, Counters counters, Exact earned) {}
    }

    /** Comes first. All that the command brings from other shards was learned at this time or later. */
    @Tag(8)
    record Dated(long since) implements Evidence {
        @Override
        public String account() {
            return "";
        }
    }

    /** The operation names the replacement of a lost id. Its key is bound to the operation as it was sent, which has this fingerprint. */
    @Tag(9)
    @Since(5)
    record Amended(Digest fingerprint) implements Evidence {
        @Override
        public String account() {
            return "";
        }
    }
}
