package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.EXCEPTIONS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Views.OpenException;

/** A payment's exceptions are a function of its facts, whatever their order and whatever failed meanwhile. */
record ExceptionCheck(Payments payments, Findings findings) {
    /** @param listed the open exceptions, read once every fact had its answer, and with none ever closed */
    void run(List<OpenException> listed) {
        Set<OpenException> distinct = new HashSet<>();
        Map<String, Set<String>> kinds = new HashMap<>();
        for (OpenException exception : listed) {
            findings.expect(EXCEPTIONS, distinct.add(exception), () -> "listed twice: " + exception);
            kinds.computeIfAbsent(exception.subject(), _ -> new HashSet<>()).add(exception.kind());
        }
        for (Known payment : payments.all()) {
            Set<String> expected = new HashSet<>();
            if (contradict(payment.facts().keySet())) expected.add("contradiction");
            if (payment.stateFrom(_ -> true).claimed() > payment.terms().amount()) expected.add("excess");
            Set<String> actual = kinds.getOrDefault(payment.id(), Set.of());
            findings.expect(EXCEPTIONS, actual.equals(expected),
                    () -> "expected " + expected + ", not " + actual + ", for " + payment);
        }
    }

    /** The clients' notices bear no times, so nothing can show that a win came after a loss. */
    private static boolean contradict(Set<Fact> facts) {
        if (facts.contains(Fact.FAILED) && facts.stream().anyMatch(Fact::confirms)) return true;
        return facts.stream().filter(fact -> fact.refund() != null || fact.dispute() != null)
                .collect(Collectors.groupingBy(fact -> fact.refund() + "/" + fact.dispute())).values().stream()
                .anyMatch(part -> part.stream().map(Fact::amount).distinct().count() > 1
                        || part.stream().map(Fact::type).toList().containsAll(List.of("dispute.lost", "dispute.won")));
    }
}
