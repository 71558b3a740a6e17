package org.payledger.ledger.gateway;

import static org.payledger.ledger.model.Fact.Type.DISPUTE_LOST;
import static org.payledger.ledger.model.Fact.Type.DISPUTE_OPENED;
import static org.payledger.ledger.model.Fact.Type.DISPUTE_WON;
import static org.payledger.ledger.model.Fact.Type.REFUND_FAILED;
import static org.payledger.ledger.model.Fact.Type.REFUND_SUCCEEDED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;

/**
 * What happens to a payment of 1000, as steps of a few words: a verb, then {@code name=value} pairs. {@code ask} is a
 * caller's refund, and every other verb is a notice, which is in the ledger's own format unless it has a {@code charge}.
 */
final class Story {
    static final long AMOUNT = 1000;

    private static final Map<String, Fact.Type> PARTS = Map.of("refund", REFUND_SUCCEEDED, "unrefund", REFUND_FAILED,
            "open", DISPUTE_OPENED, "lose", DISPUTE_LOST, "win", DISPUTE_WON);

    private Story() {}

    static List<String> steps(String story) {
        return Stream.of(story.split(";", -1)).map(String::strip).toList();
    }

    static Stream<List<String>> permutations(List<String> steps) {
        if (steps.isEmpty()) return Stream.of(List.of());
        return IntStream.range(0, steps.size()).boxed().flatMap(first -> {
            List<String> rest = new ArrayList<>(steps);
            String step = rest.remove(first.intValue());
            return permutations(rest).map(tail -> Stream.concat(Stream.of(step), tail.stream()).toList());
        });
    }

    /** Returns the refund's outcome or the notice's delivery. */
    static Object play(OneShard ledger, Recorded payment, String step) {
        Map<String, String> words = words(step);
        return step.startsWith("ask")
                ? ledger.submit(CardScript.refund(payment, words.getOrDefault("id", ""), amount(step), null,
                        words.get("merchant")))
                : ledger.notify(payment, notice(step));
    }

    static void playAll(OneShard ledger, Recorded payment, String story) {
        steps(story).forEach(step -> play(ledger, payment, step));
    }

    static long amount(String step) {
        return number(words(step), "amount", 0);
    }

    /** Of a notice's refund or dispute, or of a request that has one. */
    static String id(String step) {
        return words(step).getOrDefault("id", "x");
    }

    /** The ledger's id that a notice gives its refund, or empty. */
    static String label(String step) {
        return words(step).getOrDefault("for", "");
    }

    /** Empty for a notice in the ledger's own format. */
    static String charge(String step) {
        return words(step).getOrDefault("charge", "");
    }

    static Notice notice(String step) {
        Map<String, String> words = words(step);
        String verb = step.split(" ", -1)[0];
        Fact.Type part = PARTS.get(verb);
        Fact fact = part != null
                ? new Fact(part, id(step), amount(step))
                : verb.equals("fail") ? Fact.FAILED : Fact.SUCCEEDED;
        long time = number(words, "time", 0);
        String id = words.get("charge");
        if (id == null) return new Notice.Plain(fact, time);
        String account = words.getOrDefault("account", "");
        Charge charge = new Charge(account, id, words.getOrDefault("currency", "USD"), number(words, "of", AMOUNT),
                number(words, "captured", 0), number(words, "created", 0),
                account.isEmpty() || words.containsKey("trusted"));
        return switch (verb) {
            case "process" -> new Notice.Processing(charge);
            case "succeed" -> new Notice.Captured(charge);
            case "fail" -> new Notice.Failed(charge);
            case "refund", "unrefund" -> new Notice.Refund(charge, fact, label(step), time);
            default -> new Notice.Dispute(charge, fact, number(words, "reinstated", 0), time);
        };
    }

    private static Map<String, String> words(String step) {
        Map<String, String> words = new HashMap<>();
        Stream.of(step.split(" +", -1)).skip(1).map(word -> word.split("=", -1))
                .forEach(pair -> words.put(pair[0], pair[1]));
        return words;
    }

    private static long number(Map<String, String> words, String name, long otherwise) {
        String text = words.get(name);
        return text == null ? otherwise : Long.parseLong(text);
    }
}
