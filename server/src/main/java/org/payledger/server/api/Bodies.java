package org.payledger.server.api;

import java.util.Arrays;
import java.util.List;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Json;
import org.payledger.server.http.Problem;

/**
 * Reads the API's bodies for a ledger that does not run yet, and so has no {@link Precedents}. Each method throws a {@link Problem}
 * that names the field.
 */
public final class Bodies {
    private Bodies() {}

    public static AccountDefinition account(Fields body) {
        AccountDefinition account = Operations.definition(body);
        if (account.id().equals(".") || account.id().equals("..")) throw body.invalid("id", "may not be . or ..");
        if (!Currencies.DECIMALS.containsKey(account.currency())) throw body.invalid("currency", Syntax.CURRENCY_RULE);
        return account;
    }

    /**
     * An operation that names an earlier transaction gets an id that finds nothing, for its reader to replace.
     *
     * @param kind {@code payment}, {@code transfer}, {@code transaction}, {@code reversal}, {@code refund}, or {@code update} with
     *        a field that names the account
     */
    public static Operation operation(String kind, Fields body, Ids ids) {
        Operation operation = switch (kind) {
            case "payment" -> Operations.PAYMENT.read(body, "", ids);
            case "transfer" -> Operations.TRANSFER.read(body, "", ids);
            case "transaction" -> Operations.LEGS.read(body, "", ids);
            case "reversal" -> Operations.REVERSAL.read(body, "", ids);
            case "refund" -> Operations.REFUND.read(body, "", ids);
            case "update" ->
                Operations.update(body.only("account", "status", "terms", "metadata", "reference"),
                        Syntax.account(body, "account"));
            default -> throw new IllegalArgumentException(kind);
        };
        if (Precedents.areNeeded(operation)) throw Problem.invalid("each currency " + Syntax.CURRENCY_RULE);
        return operation;
    }

    /** The event's id may be left out. */
    public static Notification notification(Fields body) {
        return Notification.read(body, false);
    }

    /** The id of an account, or of a built-in one in a listed currency. */
    public static boolean isAccount(String id) {
        AccountDefinition builtIn = Accounts.builtIn(id);
        return Syntax.isAccount(id) && (builtIn == null || Currencies.DECIMALS.containsKey(builtIn.currency()));
    }

    /** An idempotency key, as it is spelt after any quotes of a header have been taken off. */
    public static String key(Fields fields, String name) {
        IdempotencyKey key = IdempotencyKey.of(fields.string(name), Problem.quote(name));
        if (key.objection() != null) throw Problem.invalid(key.objection());
        return key.text();
    }

    /** A processor's id, or any other text that could be a key. */
    public static String id(Fields fields, String name) {
        return Syntax.key(fields, name);
    }

    /** A time in microseconds. One before 1970 is 0. */
    public static long time(Fields fields, String name) {
        return Times.parse(fields.string(name), name);
    }

    /** The refusal that has an error code. */
    public static Refusal refusal(Fields fields, String name) {
        String code = fields.string(name);
        return Arrays.stream(Refusal.Reason.values()).filter(reason -> Documents.word(reason).equals(code)).findAny()
                .map(Refusal::of)
                .orElseThrow(() -> fields.invalid(name,
                        "must be the code of one of the API's refusals, such as insufficient_funds"));
    }

    public static String describe(Refusal refusal) {
        Problem problem = Refusals.problem(refusal);
        return problem.code() + ": " + problem.getMessage();
    }

    public static ApiKey apiKey(String name, String role, List<String> scopes, String secret, long createdMicros) {
        return KeyRoutes.keyOf(Fields.parse(Json.bytes(json -> {
            json.startObject().field("name", name).field("role", role).name("scopes").startArray();
            scopes.forEach(json::value);
            json.endArray().endObject();
        })), secret, createdMicros);
    }
}
