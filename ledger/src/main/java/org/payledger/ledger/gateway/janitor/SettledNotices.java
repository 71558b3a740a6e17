package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Withdraws the cases of notices that were given up under a key, once the key's payment has their facts after all. The
 * payment's shard cannot, since it knows nothing of them. It looks at a page of one shard's cases in each run, and rests
 * between passes.
 */
final class SettledNotices {
    private static final int CASES_PER_RUN = 50;
    private static final int RECORDS_PER_READ = 1000;
    private static final long REST_MICROS = 60_000_000;
    /** A case that a key's reservation raised may take this long to reach its shard. */
    private static final long REFERRAL_MICROS = 60_000_000;
    /** The types whose notices add nothing once another has come, and so leave no record. */
    private static final Map<Fact.Type, Fact.Type> SUPERSEDED = Map.of(Fact.Type.REFUND_FAILED,
            Fact.Type.REFUND_SUCCEEDED,
            Fact.Type.DISPUTE_LOST, Fact.Type.DISPUTE_OPENED, Fact.Type.DISPUTE_WON, Fact.Type.DISPUTE_OPENED);
    private static final Pattern CAPTURE = Pattern.compile("payment\\.succeeded for (\\d+) by (.*)");
    private static final Pattern SUMS = Pattern
            .compile("((?:refund|dispute)\\..* of (.*)), with (\\d{1,18}) captured(?: and (\\d{1,18}) reinstated)?");
    private static final Pattern WITHOUT_SUMS = Pattern
            .compile("(?:refund\\.\\w+|dispute\\.won) .* for \\d+ of charge .*");

    private final Gateway gateway;
    private final int shard;
    private Case.Rank after = Case.Rank.BEFORE_ALL;
    private long dueMicros;
    private boolean hasAny;

    SettledNotices(Gateway gateway, int shard) {
        this.gateway = gateway;
        this.shard = shard;
    }

    void saw(ShardStatus status) {
        hasAny = status.openCases().get(Case.Kind.UNMATCHED.ordinal()) > 0;
    }

    CompletableFuture<?> run() {
        if (!hasAny || gateway.calls.clock() < dueMicros) return completedFuture(true);
        return gateway.calls.read(shard, new Query.Cases(true, after, CASES_PER_RUN)).thenCompose(reply -> {
            if (!(reply instanceof Reply.CasePage(List<Case.Listed> page, boolean more))) return completedFuture(true);
            after = more ? page.getLast().rank() : Case.Rank.BEFORE_ALL;
            if (!more) dueMicros = gateway.calls.clock() + REST_MICROS;
            Map<String, List<Case>> byKey = page.stream().map(Case.Listed::raised).filter(SettledNotices::isOfNotice)
                    .collect(Collectors.groupingBy(Case::subject, TreeMap::new, Collectors.toList()));
            return Futures.all(List.copyOf(byKey.values()), this::review).thenApply(_ -> true);
        });
    }

    private static boolean isOfNotice(Case listed) {
        return listed.kind() == Case.Kind.UNMATCHED
                && Stream.of("payment.", "refund.", "dispute.").anyMatch(listed.detail()::startsWith);
    }

    private CompletableFuture<Boolean> review(List<Case> ofOneKey) {
        return gateway.findByKey(ofOneKey.getFirst().subject()).thenCompose(found -> {
            if (!(found.orElse(null) instanceof Outcome.Applied<Tracked>(Tracked made, _)))
                return completedFuture(true);
            long whole = mostCaptured(made.recorded());
            return factsOf(
                    made.sequel() instanceof Sequel.Captured(TransactionId capture) ? capture : made.recorded().id())
                    .thenCompose(facts -> Futures.all(
                            ofOneKey.stream().filter(one -> isAmong(withLargestSums(one.detail(), whole), facts))
                                    .toList(),
                            one -> withdraw(one, made.recorded())))
                    .thenApply(_ -> true);
        });
    }

    private static long mostCaptured(Recorded made) {
        return made.cause() instanceof Cause.Payment ? PaymentTerms.of(made).amount() : 0;
    }

    /** A case from before cluster version 7 has no sums. Of a refund or a win, only the captured total can matter. */
    private static String withLargestSums(String notice, long whole) {
        return whole > 0 && !SUMS.matcher(notice).matches() && WITHOUT_SUMS.matcher(notice).matches()
                ? notice + ", with " + whole + " captured"
                : notice;
    }

    /** Two payments can have like facts, so it stays if it may be of the key's earlier use, or was found too old for this one. */
    private CompletableFuture<Boolean> withdraw(Case listed, Recorded made) {
        CompletableFuture<Boolean> isInDoubt = listed.created() > made.time() + REFERRAL_MICROS
                ? completedFuture(true)
                : gateway.hasEndedUse(listed.subject());
        return isInDoubt.thenCompose(stays -> stays
                ? completedFuture(false)
                : gateway.calls
                        .write(shard,
                                new Command.Withdraw(new Command.Flag(listed.kind(), listed.subject(), listed.detail()),
                                        null))
                        .thenApply(_ -> true));
    }

    /** What a payment has been told, as a case would describe it. */
    private CompletableFuture<Set<String>> factsOf(TransactionId payment) {
        Set<String> facts = new HashSet<>();
        return Futures.loop("", cursor -> gateway.timeline(payment, cursor.isEmpty() ? null : cursor, RECORDS_PER_READ)
                .thenApply(page -> {
                    page.ifPresent(some -> some.data().stream().flatMap(SettledNotices::describe).forEach(facts::add));
                    return page.map(Page::nextCursor);
                })).thenApply(_ -> facts);
    }

    /** A record's notice, and those that it makes needless. An adapter withdraws its own, whose texts leave sums out. */
    private static Stream<String> describe(Recorded later) {
        Notice notice = switch (later.cause()) {
            case Cause.Notification notification -> Notice.of(notification.fact());
            case Cause.Reported reported -> reported.notice();
            default -> null;
        };
        Charge charge = notice == null ? null : Notice.chargeOf(notice);
        if (notice == null || (charge != null && !charge.hasOwnFormat())) return Stream.empty();
        String told = notice.describeFully();
        List<String> all = new ArrayList<>(List.of(told));
        if (notice.collects())
            all.add(charge == null ? Fact.SUCCEEDED.describe() : new Notice.Captured(charge).describe());
        SUPERSEDED.forEach((type, earlier) -> {
            if (told.startsWith(type.apiName())) all.add(earlier.apiName() + told.substring(type.apiName().length()));
        });
        return all.stream();
    }

    /** A charge's captured total includes any smaller one, and so does what a dispute has reinstated. */
    private static boolean isAmong(String notice, Set<String> facts) {
        if (facts.contains(notice)) return true;
        Matcher sums = SUMS.matcher(notice);
        if (sums.matches()) {
            return isAmong("payment.succeeded for " + sums.group(3) + " by " + sums.group(2), facts)
                    && facts.stream().map(SUMS::matcher)
                            .anyMatch(known -> known.matches() && known.group(1).equals(sums.group(1))
                                    && reinstated(known) >= reinstated(sums));
        }
        Matcher capture = CAPTURE.matcher(notice);
        if (!capture.matches()) return false;
        return facts.stream().map(CAPTURE::matcher)
                .anyMatch(known -> known.matches() && known.group(2).equals(capture.group(2))
                        && Long.parseLong(known.group(1)) >= Long.parseLong(capture.group(1)));
    }

    private static long reinstated(Matcher sums) {
        return sums.group(4) == null ? 0 : Long.parseLong(sums.group(4));
    }
}
