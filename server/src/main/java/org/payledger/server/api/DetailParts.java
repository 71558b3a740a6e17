package org.payledger.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Case;
import org.payledger.server.http.JsonWriter;

/**
 * Splits an exception's detail into text and amounts. The stored text is the exception's identity, so no release may
 * reword it, and the amounts are found by the words before them. Ids follow other words, and a count has its noun after it.
 */
final class DetailParts {
    private static final Pattern AMOUNT = Pattern.compile("(?<=(?:\\b(?:for|of|by|from|both|and|with|collected|paid out"
            + "|refunded,|(?:up|come|from \\d{1,18}) to)|:) )(\\d{1,18})(?![^ ,:;])(?! refunds? ha)(?: (?:in )?([A-Z]{3})\\b)?");
    /** What follows it is the message of a problem, whose numbers are limits and positions. */
    private static final String PROBLEM = "it cannot be ";

    sealed interface Part {}

    record Text(String text) implements Part {}

    /** @param currency null if it is that of the exception's subject */
    record Amount(long minorUnits, @Nullable String currency) implements Part {}

    private DetailParts() {}

    static List<Part> of(Case.Kind kind, String detail) {
        if (kind == Case.Kind.STRANDED_SLOTS || kind == Case.Kind.HEALING_GAP || detail.startsWith(PROBLEM))
            return List.of(new Text(detail));
        List<String> named = AMOUNT.matcher(detail).results().filter(amount -> amount.group(2) != null)
                .map(amount -> amount.group(2)).distinct().toList();
        String shared = named.size() == 1 ? named.getFirst() : null;
        List<Part> parts = new ArrayList<>();
        int end = 0;
        for (Matcher amount = AMOUNT.matcher(detail); amount.find(); end = amount.end()) {
            parts.add(new Text(detail.substring(end, amount.start())));
            parts.add(new Amount(Long.parseLong(amount.group(1)), amount.group(2) == null ? shared : amount.group(2)));
        }
        if (end < detail.length()) parts.add(new Text(detail.substring(end)));
        return parts;
    }

    static void write(JsonWriter json, List<Part> parts) {
        json.startArray();
        for (Part part : parts) {
            json.startObject();
            switch (part) {
                case Text(String text) -> json.field("text", text);
                case Amount amount -> {
                    json.field("amount", amount.minorUnits());
                    if (amount.currency() != null) json.field("currency", amount.currency());
                }
            }
            json.endObject();
        }
        json.endArray();
    }
}
