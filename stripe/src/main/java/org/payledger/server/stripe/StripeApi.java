package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Counter;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Json;
import org.payledger.server.http.Problem;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Look-ups at Stripe. Each blocks, and is empty if Stripe will never give the object. A failure that may pass, or that the
 * operator can mend, is thrown as a retryable {@link Problem}.
 *
 * @param forbidden counts the look-ups that the key had no permission for
 */
record StripeApi(Remote remote, Counter forbidden) {
    static final String NOT_JSON = "the body is not valid JSON";

    private static final int MAX_PAGES = 200;

    Optional<JsonNode> object(Sighting.Kind kind, String id, String account) {
        return object(kind, id, account, () -> {});
    }

    /** @param missing is run if Stripe itself says that the account has no such object */
    Optional<JsonNode> object(Sighting.Kind kind, String id, String account, Runnable missing) {
        String expand = kind == Sighting.Kind.CHARGE ? "?expand%5B%5D=payment_intent" : "";
        return get("/v1/" + kind.collection + "/", id, expand, account, missing);
    }

    Optional<JsonNode> balanceTransaction(String id, String account) {
        return get("/v1/balance_transactions/", id, "", account, () -> {});
    }

    /** All of a charge's refunds or disputes, the newest first, or as many as a payment can have. */
    Optional<List<JsonNode>> list(Sighting.Kind kind, String charge, String account) {
        List<JsonNode> all = new ArrayList<>();
        String after = "";
        for (int pages = 0; pages < MAX_PAGES; pages++) {
            JsonNode page = get("/v1/" + kind.collection + "?limit=100&charge=", charge, after, account, () -> {})
                    .orElse(null);
            if (page == null) return Optional.empty();
            page.path("data").forEach(all::add);
            if (!page.path("has_more").booleanValue(false) || page.path("data").isEmpty()) break;
            after = "&starting_after=" + URLEncoder.encode(Envelope.idOf(all.getLast()), UTF_8);
        }
        return Optional.of(all);
    }

    private Optional<JsonNode> get(String prefix, String id, String suffix, String account, Runnable missing) {
        if (!id.matches("\\w+")) return Optional.empty();
        try {
            return Optional.of(read(remote.get(prefix + id + suffix, headers(account)).join().body()));
        } catch (CompletionException e) {
            Problem problem = Problem.of(e);
            if (problem.retryable()) throw problem;
            // No permission lets the platform read an account that has been disconnected.
            if (Remote.bodyOf403(problem).map(StripeApi::errorCode)
                    .filter(code -> account.isEmpty() || !code.equals("account_invalid")).isPresent()) {
                forbidden.increment();
                throw Problem.unavailable("Stripe's api_key has no permission to read " + prefix + id);
            }
            Remote.bodyOf404(problem).map(StripeApi::errorCode).filter("resource_missing"::equals)
                    .ifPresent(_ -> missing.run());
            return Optional.empty();
        }
    }

    private static String errorCode(String body) {
        return parse(body.getBytes(UTF_8)).at("/error/code").stringValue("");
    }

    /** What makes a request one for a connected account. */
    static String[] headers(String account) {
        return account.isEmpty() ? new String[0] : new String[]{"Stripe-Account", account};
    }

    static JsonNode read(byte[] answer) {
        JsonNode json = parse(answer);
        // Something between here and Stripe may have answered.
        if (!json.isObject()) throw Problem.unavailable("Stripe's answer is not a JSON object");
        return json;
    }

    /** A missing node if the bytes cannot be read as JSON. */
    static JsonNode parse(byte[] json) {
        try {
            return Json.mapper().readTree(json);
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }
}
