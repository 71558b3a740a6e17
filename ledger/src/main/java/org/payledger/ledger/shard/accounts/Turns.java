package org.payledger.ledger.shard.accounts;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Transactions that debit several accounts could each take one of them from the others for ever. So the oldest that is
 * fetching rights through a shard has the <b>turn</b> there, and the shard passes none of what it needs to a younger one.
 * The oldest of all thus only gains. A turn decides no answer, and a request with one debit or a forced one ignores it.
 */
public final class Turns {
    /** How long a turn outlasts its holder's latest try, since that may have been its last. */
    private static final long LEASE_MICROS = TimeUnit.SECONDS.toMicros(3);

    record Share(String account, Exact amount) {}

    record Turn(Rank rank, long until, List<Share> shares) {}

    private final Rows<Turn> rows;
    private final Header header;
    private @Nullable Turn turn;

    Turns(Store store, Header header) {
        this.header = header;
        rows = new Rows<>(store, Table.REGISTERS, Turn.class);
        turn = rows.get(RowKeys.TURN);
    }

    /** The rights that a part may pass on for a request, which has no rank if it ignores turns. */
    Exact spare(Account part, @Nullable Rank rank) {
        if (rank == null || turn == null || !comesBefore(rank)) return part.rights();
        Exact kept = turn.shares.stream().filter(share -> share.account.equals(part.id())).map(Share::amount)
                .reduce(Exact.ZERO, Exact::add);
        return part.rights().subtract(kept.min(part.rights()).max(Exact.ZERO));
    }

    /**
     * On the shard that executes a transaction: notes what came of a try, and gives its needs their rank. It gets
     * the turn only if it has reached all that it lacks, or one that needs a shard that is down would hold up the others.
     */
    public Reply tried(Rank rank, List<Leg> legs, List<Evidence> evidence, Reply reply) {
        if (!header.follows(RuleVersion.V0_5)) return reply;
        if (!(reply instanceof Reply.Lacking lacking)) {
            if (isHeldBy(rank) && (reply instanceof Reply.Posted || reply instanceof Reply.Refused)) set(null);
            return reply;
        }
        List<Share> debits = legs.stream().filter(leg -> leg.amount() < 0 && !Accounts.isSource(leg.account()))
                .map(leg -> new Share(leg.account(), Exact.valueOf(-leg.amount()))).toList();
        if (debits.size() < 2) return reply;
        boolean reached = lacking.shortages().stream().allMatch(lack -> hasReached(evidence, lack.need().account()));
        if (reached) take(rank, debits);
        Rank given = isHeldBy(rank) && comesBefore(Rank.LAST) ? rank : Rank.LAST;
        return new Reply.Lacking(lacking.shard(),
                lacking.shortages().stream().map(shortage -> shortage.ranked(given)).toList());
    }

    /** On a home that must gather before it can grant this much. */
    void await(Need need, Exact amount) {
        Rank rank = need.rank();
        if (rank != null)
            take(rank, Stream.concat(otherShares(need), Stream.of(new Share(need.account(), amount))).toList());
    }

    /** On a home that has answered a need. */
    void answered(Need need) {
        if (turn == null || !isHeldBy(need.rank())) return;
        List<Share> left = otherShares(need).toList();
        set(left.isEmpty() ? null : new Turn(turn.rank, turn.until, left));
    }

    /** Only the home gives a grant or a status, and only the whole span a bound. */
    private static boolean hasReached(List<Evidence> evidence, String account) {
        return evidence.stream()
                .anyMatch(
                        item -> (item instanceof Evidence.Grant || item instanceof Evidence.Bound
                                || item instanceof Evidence.Status)
                                && item.account().equals(account));
    }

    /** What the same transaction waits for here, of its other accounts. */
    private Stream<Share> otherShares(Need need) {
        return turn != null && isHeldBy(need.rank())
                ? turn.shares.stream().filter(share -> !share.account.equals(need.account()))
                : Stream.empty();
    }

    private void take(Rank rank, List<Share> shares) {
        if (!rank.equals(Rank.LAST) && !comesBefore(rank)) set(new Turn(rank, header.clock + LEASE_MICROS, shares));
    }

    private boolean comesBefore(Rank rank) {
        return turn != null && header.clock < turn.until && turn.rank.compareTo(rank) < 0;
    }

    private boolean isHeldBy(@Nullable Rank rank) {
        return turn != null && turn.rank.equals(rank);
    }

    private void set(@Nullable Turn next) {
        turn = next;
        if (next == null) rows.delete(RowKeys.TURN);
        else
            rows.put(RowKeys.TURN, next);
    }
}
