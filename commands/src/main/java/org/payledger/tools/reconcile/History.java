package org.payledger.tools.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.client.model.Net;
import org.payledger.ledger.model.Fact;
import org.payledger.server.stripe.Stripe;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Story.Basis;

/**
 * One payment's clues, sorted into the stories of its parts. It works out what the processor should hold from the facts
 * alone, and not by the ledger's rules, so that the ledger's entries can be checked against it.
 */
final class History {
    private record Name(Part part, String subject) {}

    final Made made;

    private final Map<Name, Story> stories = new LinkedHashMap<>();
    /** Refunds by the ledger's ids that they have borne, where the processor has another. A label may be corrected. */
    private final Map<String, Set<Story>> labelled = new LinkedHashMap<>();
    /** Each attempt's own story, by its id. The ledger's own notifications name none. */
    private final Map<String, Story> charges = new TreeMap<>();
    /** All attempts together. */
    private final Story charge = story(Part.CHARGE, "");
    /** The report's charges that the ledger has never heard of, if it knows the id of each that it has. */
    private final Set<String> unheardOf;
    private long posted;
    /** The earliest time at which the processor may have booked anything. */
    private long earliest;

    /** @param facts in the order of their times */
    History(Made made, List<Learned> facts, List<Row> rows) {
        this.made = made;
        posted = made.amount();
        earliest = made.time();
        facts.forEach(this::post);
        Set<String> trusted = trustedAccounts(facts);
        withoutMistakenFailures(facts).filter(fact -> trusted.contains(fact.account())).forEach(this::learn);
        Map<String, Story> carriers = pairByLabel();
        unheardOf = rows.stream().filter(row -> row.category() == Category.CHARGE).map(Row::source)
                .filter(source -> areNamed() && !source.isEmpty() && !charges.containsKey(source))
                .collect(Collectors.toSet());
        rows.forEach(row -> storyOf(row, carriers).add(row));
        rows.stream().filter(row -> row.category() == Category.PARTIAL_CAPTURE_REVERSAL)
                .flatMap(row -> Stream.ofNullable(stories.get(new Name(Part.REFUND, row.request()))))
                .forEach(Story::takeForRelease);
        pairByAmount();
    }

    /** Any connected account can happen to use the payment's key, but not the id of a charge that a notification has named. */
    private static Set<String> trustedAccounts(List<Learned> facts) {
        Set<String> named = facts.stream().filter(fact -> fact.account().isEmpty() && !fact.charge().isEmpty())
                .map(Learned::charge).collect(Collectors.toSet());
        return facts.stream().filter(fact -> fact.trusted() || named.contains(fact.charge())).map(Learned::account)
                .collect(Collectors.toSet());
    }

    /** A refund that {@linkplain Stripe#AGAIN counts again} is one refund at the processor, and had not failed there. */
    private static Stream<Learned> withoutMistakenFailures(List<Learned> facts) {
        Set<String> again = new HashSet<>();
        for (Learned fact : facts) {
            if (fact.subject().endsWith(Stripe.AGAIN)) again.add(fact.subject());
        }
        if (again.isEmpty()) return facts.stream();
        Predicate<Learned> mistaken = fact -> fact.news() == News.REFUND_FAILED
                && again.contains(fact.subject() + Stripe.AGAIN);
        Map<String, String> ids = facts.stream().filter(mistaken).map(Learned::subject).distinct()
                .collect(Collectors.toMap(id -> id + Stripe.AGAIN, id -> id));
        return facts.stream().filter(mistaken.negate())
                .map(fact -> fact.about(ids.getOrDefault(fact.subject(), fact.subject())));
    }

    /** The stories of the charges that a story sums up, by their ids. It is empty unless the ledger was told each id. */
    Map<String, Story> chargesIn(Story story) {
        return story == charge && areNamed() ? charges : Map.of();
    }

    Collection<Story> stories() {
        return stories.values();
    }

    /** What the ledger's entries have left with the merchant and in fees. */
    long posted() {
        return posted;
    }

    /** What that should be. A payment that nothing has collected has all its money in place until every charge has failed. */
    long implied() {
        long collected = held(false);
        if (held(true) == 0 && posted == 0 && hasFailure()) {
            return stories().stream().filter(story -> story != charge && !story.rows.isEmpty()).mapToLong(Story::net)
                    .sum();
        }
        return (collected == 0 ? made.amount() : collected)
                + stories().stream().filter(story -> story != charge).mapToLong(Story::net).sum();
    }

    /** Whether the payment is older than a time, or its charge is, or a fact of no known age had waited for it. */
    boolean mayBeginBefore(long time) {
        return earliest < time;
    }

    private boolean hasFailure() {
        return charge.attempts.stream().anyMatch(one -> one.failed);
    }

    /** Whether the ledger has heard of a failure that may be that of a row's source. */
    boolean hasFailure(String source) {
        Story named = areNamed() ? charges.get(source) : null;
        return named == null ? hasFailure() : named.attempts.getFirst().failed;
    }

    /** Whether the ledger was told the id of each charge. */
    boolean areNamed() {
        return !charges.isEmpty() && !charges.containsKey("");
    }

    private Story story(Part part, String subject) {
        return stories.computeIfAbsent(new Name(part, subject), _ -> new Story(part, subject));
    }

    private void post(Learned fact) {
        for (Net entry : fact.entries()) {
            if (entry.account().equals(made.payer()) || entry.account().startsWith("disputes:"))
                posted -= entry.amount();
        }
    }

    private void learn(Learned fact) {
        if (fact.charged() != 0 || fact.time() == made.time()) earliest = Math.min(earliest, fact.charged());
        switch (fact.news()) {
            case REFUND_REQUESTED, REFUND_SUCCEEDED, REFUND_FAILED -> {
                Story refund = stories.get(new Name(Part.REFUND, fact.request()));
                if (refund == null || !refund.isMeantBy(fact)
                        || stories.containsKey(new Name(Part.REFUND, fact.subject()))) {
                    refund = story(Part.REFUND, fact.subject());
                }
                refund.learn(fact);
                if (!fact.request().isEmpty())
                    labelled.computeIfAbsent(fact.request(), _ -> new LinkedHashSet<>()).add(refund);
            }
            case DISPUTE_OPENED, DISPUTE_LOST, DISPUTE_WON -> story(Part.DISPUTE, fact.subject()).learn(fact);
            case PAYMENT_PROCESSING, PAYMENT_SUCCEEDED, PAYMENT_FAILED -> {
            }
        }
        if (fact.news() != News.REFUND_REQUESTED) learnOfCharge(fact);
    }

    private void learnOfCharge(Learned fact) {
        Story own = charges.computeIfAbsent(fact.charge(), id -> {
            var story = new Story(Part.CHARGE, "");
            story.opening = fact;
            if (charge.attempts.isEmpty()) charge.opening = fact;
            story.attempts.add(new Attempt(id));
            charge.attempts.addAll(story.attempts);
            return story;
        });
        Attempt attempt = own.attempts.getFirst();
        boolean fails = fact.news() == News.PAYMENT_FAILED && !attempt.failed;
        attempt.learn(fact);
        charge.known = true;
        move(own, attempt.failed ? 0 : amountOf(attempt), attempt, fails, fact.time());
        move(charge, held(true), attempt, fails, fact.time());
    }

    private void move(Story story, long net, Attempt cause, boolean fails, long time) {
        if (fails) {
            story.fail(cause, orWhole(cause.claimed), net, time);
        } else if (cause.hasEnded()) {
            story.moveTo(net, time, cause.captured != 0 && net > story.net() ? Basis.TOTAL : Basis.TOLD, false);
        } else {
            story.moveTo(net, time, cause.claimed == 0 && !cause.id.isEmpty() ? Basis.PRESUMED : Basis.TOLD, true);
        }
        // A debit that was reported without its id is the one that has ended.
        if (cause.hasEnded() && story.attempts.stream().allMatch(one -> one.hasEnded() || one.id.isEmpty()))
            story.settle(time);
    }

    /** What the charges have brought in. A processor books a bank debit as soon as it is under way. */
    private long held(boolean withDebitsUnderWay) {
        long named = 0;
        long unnamed = 0;
        for (Attempt one : charge.attempts) {
            boolean plain = one.id.isEmpty();
            // In the ledger's own notifications, success supersedes failure.
            if ((one.failed && !(plain && one.collected)) || !(one.collected || withDebitsUnderWay)) continue;
            // A debit that was reported without its id is the one that has failed.
            if (plain && !one.collected && hasFailure()) continue;
            long amount = amountOf(one);
            if (plain) unnamed = amount;
            else
                named += amount;
        }
        return named == 0 ? unnamed : named;
    }

    private long amountOf(Attempt one) {
        return orWhole(one.collected ? one.captured : one.claimed);
    }

    private long orWhole(long amount) {
        return amount == 0 ? made.amount() : amount;
    }

    private Story storyOf(Row row, Map<String, Story> carriers) {
        Part part = row.category().part;
        if (part == Part.CHARGE && unheardOf.contains(row.source())) return story(part, row.source());
        Story story = stories.get(new Name(part, row.subject()));
        if (story == null && !row.request().isEmpty()) {
            story = stories.getOrDefault(new Name(part, row.request()), carriers.get(row.request()));
        }
        return story == null ? story(part, row.subject()) : story;
    }

    /** Pairs as many requests as can be with refunds that have borne their ids. Returns a refund for each label. */
    private Map<String, Story> pairByLabel() {
        Map<String, Story> carriers = new HashMap<>();
        Map<Story, Story> requests = new LinkedHashMap<>();
        labelled.forEach((id, refunds) -> {
            refunds.forEach(refund -> carriers.put(id, refund));
            Story request = stories.get(new Name(Part.REFUND, id));
            if (request != null && !request.reported) pair(request, requests, new HashSet<>());
        });
        requests.forEach((refund, request) -> carryOut(refund, request, carriers));
        return carriers;
    }

    private void carryOut(Story refund, Story request, Map<String, Story> carriers) {
        refund.carryOut(request);
        stories.remove(new Name(Part.REFUND, request.subject));
        carriers.put(request.subject, refund);
    }

    /** Finds a refund for a request, if need be by finding another for the request that has it. */
    private boolean pair(Story request, Map<Story, Story> requests, Set<Story> tried) {
        // One refund may be recorded under both its ids. If the ledger took it twice, the total differs.
        List<Story> bearers = labelled.getOrDefault(request.subject, Set.of()).stream()
                .filter(refund -> refund != request && (!refund.requested || refund.amount == request.amount))
                .sorted(Comparator.comparing((Story refund) -> refund.amount != request.amount)
                        .thenComparing(refund -> refund.requested))
                .toList();
        for (Story refund : bearers) {
            if (!tried.add(refund)) continue;
            Story rival = requests.get(refund);
            if (rival != null && !pair(rival, requests, tried)) continue;
            requests.put(refund, request);
            return true;
        }
        return false;
    }

    /** A request whose id the ledger made up, and which the report does not mention, is some refund of its amount. */
    private void pairByAmount() {
        Map<Long, Queue<Story>> free = new HashMap<>();
        for (Story story : stories()) {
            if (story.part == Part.REFUND && story.reported && !story.requested) {
                free.computeIfAbsent(story.amount, _ -> new ArrayDeque<>()).add(story);
            }
        }
        boolean failed = hasFailure() && held(false) == 0;
        for (Story request : new ArrayList<>(stories())) {
            if (!request.requested || request.reported || !request.rows.isEmpty()) continue;
            Story refund = Fact.isMadeUp(request.subject)
                    ? free.getOrDefault(request.amount, new ArrayDeque<>()).poll()
                    : null;
            if (refund != null) refund.carryOut(request);
            // A payment that failed had nothing to refund.
            if (refund != null || failed) stories.remove(new Name(Part.REFUND, request.subject));
        }
    }
}
