package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Referral;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Applies several notices of one sale in one command, from cluster version 9. Whatever any of them needs from another shard is
 * asked for before the first is applied. So no payout fits between a capture and a refund that was known with it.
 */
public final class NoticeGroups {
    private final Header header;
    private final Journal journal;
    private final Postings postings;
    private final Payments payments;

    NoticeGroups(Header header, Journal journal, Postings postings, Payments payments) {
        this.header = header;
        this.journal = journal;
        this.postings = postings;
        this.payments = payments;
    }

    /** Replies as {@link #apply} does. */
    public Reply notify(TransactionId id, List<Notice> notices, List<Evidence> evidence) {
        return apply(notices.size() > 1 ? journal.find(id) : null, notices, evidence,
                notice -> payments.notify(id, notice, evidence));
    }

    /**
     * Replies with what stands in the way, or else with the worst that became of any notice.
     *
     * @param sale what the notices are about, if it is on this shard
     * @param one delivers a notice
     */
    public Reply apply(@Nullable Recorded sale, List<Notice> notices, List<Evidence> evidence,
            Function<Notice, Reply> one) {
        if (notices.size() == 1) return one.apply(notices.getFirst());
        Reply obstacle = sale == null ? null : obstacle(sale, notices, evidence);
        return obstacle != null ? obstacle : header.allowance.withoutPause(() -> {
            Reply worst = Reply.OK;
            for (Notice notice : notices) {
                Reply reply = one.apply(notice);
                if (!Payments.isDone(reply) && !(reply instanceof Reply.Referred)) return reply;
                worst = worse(worst, reply);
            }
            return worst;
        });
    }

    /** Checks that each account is open here, and has the rights for the lowest point that the notices will take it to. */
    @Nullable
    Reply obstacle(Recorded sale, List<Notice> notices, List<Evidence> evidence) {
        if (!header.follows(RuleVersion.V0_9) || !Payments.takesNotices(sale)) return null;
        Tracked tracked = journal.track(sale);
        if (tracked.sequel() instanceof Sequel.Captured(TransactionId capture))
            tracked = journal.track(journal.read(capture.position()));
        if (!(tracked.recorded().cause() instanceof Cause.Payment)) return null;
        List<PaymentTotals> course = payments.foresee(tracked, notices);
        if (course == null) return Reply.LATER;
        PaymentTerms terms = PaymentTerms.of(tracked.recorded());
        PaymentTotals first = course.getFirst();
        Map<String, Long> lowest = new LinkedHashMap<>();
        for (PaymentTotals totals : course.subList(1, course.size())) {
            List<Leg> legs = terms.change(first, totals);
            List<Leg> pending = Leg.difference(terms.pending(totals), terms.pending(first));
            legs.forEach(leg -> lowest.putIfAbsent(leg.account(), 0L));
            Leg.difference(legs, pending)
                    .forEach(leg -> lowest.merge(leg.account(), Math.min(0, leg.amount()), Math::min));
        }
        return postings.obstacle(
                lowest.entrySet().stream().map(low -> new Leg(low.getKey(), terms.currency(), low.getValue())).toList(),
                Postings.FORCED, evidence);
    }

    private static Reply worse(Reply one, Reply other) {
        if (one instanceof Reply.Referred(int shard, List<Referral> some) && other instanceof Reply.Referred more) {
            List<Referral> all = new ArrayList<>(some);
            all.addAll(more.referrals());
            return new Reply.Referred(shard, all);
        }
        return rank(other) > rank(one) ? other : one;
    }

    private static int rank(Reply reply) {
        return switch (reply) {
            case Reply.Ok _ -> 0;
            case Reply.Kept _ -> 1;
            case Reply.Contradicted _ -> 2;
            case Reply.Absent _ -> 3;
            default -> 4;
        };
    }
}
