package org.payledger.server.api;

import static org.payledger.server.api.Syntax.account;
import static org.payledger.server.api.Syntax.amount;
import static org.payledger.server.api.Syntax.currency;
import static org.payledger.server.api.Syntax.metadata;
import static org.payledger.server.api.Syntax.party;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentFlags;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;

/** Reads the bodies of the requests that write. */
enum Operations {
    PAYMENT("/v1/payments"), TRANSFER("/v1/transfers"), LEGS("/v1/transactions"), REVERSAL("/v1/reversals"),
    REFUND("/v1/refunds"), HOLD("/v1/holds"), CAPTURE("/v1/holds/{id}/capture"), VOID("/v1/holds/{id}/void"),
    UPDATE("/v1/accounts/{id}/updates");

    private static final Fields.Names PAYMENT_FIELDS = new Fields.Names("customer", "merchant", "amount", "fee",
            "currency", "metadata", "reference", "processor", "splits", "keep_fee", "confirmed");
    private static final Fields.Names ACCOUNT_FIELDS = new Fields.Names("id", "kind", "currency", "opening_balance",
            "credit_limit", "allow_negative");
    private static final long DEFAULT_HOLD_SECONDS = TimeUnit.DAYS.toSeconds(7);

    private final String path;

    Operations(String path) {
        this.path = path;
    }

    String path() {
        return path;
    }

    static AccountDefinition definition(Fields body) {
        body.only(ACCOUNT_FIELDS);
        String id = Syntax.newAccount(body, "id");
        boolean mayBeNegative = body.flag("allow_negative", false);
        AccountKind kind = switch (body.string("kind")) {
            case "customer" -> AccountKind.CUSTOMER;
            case "merchant" -> AccountKind.MERCHANT;
            case "internal" -> mayBeNegative ? AccountKind.UNLIMITED_INTERNAL : AccountKind.INTERNAL;
            default -> throw body.invalid("kind", "must be customer, merchant or internal");
        };
        if (mayBeNegative && !kind.isInternal())
            throw body.invalid("allow_negative", "is only for an internal account");
        return new AccountDefinition(id, kind, currency(body), body.integer("opening_balance", 0, Checks.MAX_AMOUNT, 0),
                body.integer("credit_limit", 0, Checks.MAX_AMOUNT, 0));
    }

    /** The role that a key needs at least, unless it has a scope. See {@link WriteRights}. */
    Permission permission() {
        return switch (this) {
            case PAYMENT, REFUND, HOLD, CAPTURE, VOID -> Permission.PAYMENTS;
            case TRANSFER, LEGS, REVERSAL, UPDATE -> Permission.WRITE;
        };
    }

    /** The text by which a valid request names an earlier transaction, if it does. */
    String subjectOf(Fields body, String id) {
        return switch (this) {
            case REVERSAL -> body.string("transaction");
            case REFUND -> body.string("payment");
            default -> id;
        };
    }

    /** Reads a body; {@code id} is the path's placeholder, if it has one. */
    Operation read(Fields body, String id, Ids ids) {
        try {
            return construct(body, id, ids);
        } catch (IllegalArgumentException brokenRule) {
            throw Problem.invalid(String.valueOf(brokenRule.getMessage()));
        }
    }

    private Operation construct(Fields body, String id, Ids ids) {
        return switch (this) {
            case PAYMENT -> {
                body.only(PAYMENT_FIELDS);
                if (body.has("processor") || isSplit(body) || body.has("reference") || flags(body) != null)
                    yield sale(body);
                yield new Operation.Payment(party(body, "customer"), party(body, "merchant"), amount(body, "amount", 1),
                        amount(body, "fee", 0), currency(body), metadata(body));
            }
            case TRANSFER -> {
                body.only("from", "to", "amount", "currency", "metadata", "reference", "allow_owed", "up_to",
                        "exactly");
                yield new Operation.Transfer(account(body, "from"), account(body, "to"), amount(body, "amount", 1),
                        currency(body), metadata(body), ifTransferIsShort(body),
                        body.has("exactly") ? Long.valueOf(amount(body, "exactly", 1)) : null);
            }
            case LEGS ->
                new Operation.Legs(legs(body.only("legs", "metadata", "reference").array("legs")), metadata(body));
            case REVERSAL -> {
                String transaction = body.only("transaction", "metadata", "reference", "allow_owed")
                        .string("transaction");
                yield new Operation.Reversal(orMissing(ids.parse(transaction), transaction), metadata(body),
                        ifShort(body));
            }
            case REFUND -> {
                String payment = body
                        .only("payment", "amount", "refund", "metadata", "reference", "allow_owed", "merchant")
                        .string("payment");
                if (body.has("merchant") && !body.has("refund"))
                    throw body.invalid("merchant", "needs 'refund', the refund's id");
                yield new Operation.Refund(orMissing(ids.parse(Ids.PAYMENT, payment), payment),
                        body.has("refund") ? Syntax.key(body, "refund") : "", amount(body, "amount", 1), metadata(body),
                        ifShort(body), body.has("merchant") ? party(body, "merchant") : null);
            }
            case HOLD -> {
                body.only("customer", "merchant", "amount", "currency", "expires_in", "metadata", "reference",
                        "processor");
                yield new Operation.Hold(Objects.requireNonNullElse(customer(body), ""), party(body, "merchant"),
                        amount(body, "amount", 1),
                        currency(body), body.integer("expires_in", 1, Operation.Hold.MAX_SECONDS, DEFAULT_HOLD_SECONDS),
                        metadata(body), processor(body));
            }
            case CAPTURE -> {
                body.only("amount", "fee", "metadata", "reference", "splits", "keep_fee", "confirmed");
                List<Split> splits = isSplit(body) ? splits(body) : null;
                yield new Operation.Capture(orMissing(ids.parse(Ids.HOLD, id), id), amount(body, "amount", 1),
                        splits == null ? amount(body, "fee", 0) : Split.feeOf(splits), metadata(body), splits,
                        flags(body));
            }
            case UPDATE -> update(body.only("status", "terms", "metadata", "reference"), id);
            case VOID -> {
                body.only();
                yield new Operation.Release(orMissing(ids.parse(Ids.HOLD, id), id));
            }
        };
    }

    static Operation update(Fields body, String id) {
        if (id.indexOf(':') >= 0) {
            throw body.has("terms") && Syntax.isAccount(id)
                    ? Refusals.problem(new Refusal(Refusal.Reason.WRONG_ACCOUNT_KIND, id))
                    : Problem.invalid("a built-in account has no status to update");
        }
        if (!Syntax.isAccount(id)) throw Problem.invalid("the path's id " + Syntax.ACCOUNT_ID_RULE);
        if (body.has("terms")) {
            if (body.has("status")) throw body.invalid("terms", "may not be given with 'status'");
            return new Operation.SetTerms(id, terms(body.object("terms").within("terms")), metadata(body));
        }
        return new Operation.Update(id, switch (body.string("status")) {
            case "active" -> AccountStatus.ACTIVE;
            case "debits_blocked" -> AccountStatus.DEBITS_BLOCKED;
            default -> throw body.invalid("status", "must be active or debits_blocked");
        }, metadata(body));
    }

    private static PayoutTerms terms(Fields terms) {
        terms.only("delay_days", "reserve_bps", "reserve_days");
        return new PayoutTerms((int) terms.integer("delay_days", 0, PayoutTerms.MOST_DAYS, 0),
                (int) terms.integer("reserve_bps", 0, PayoutTerms.WHOLE_BPS, 0),
                (int) terms.integer("reserve_days", 0, PayoutTerms.MOST_DAYS, 0));
    }

    private static Operation sale(Fields body) {
        List<Split> splits = isSplit(body) ? splits(body) : List.of(split(body));
        if (body.has("processor") && body.flag("confirmed", false))
            throw body.invalid("confirmed", "may not be given with 'processor'");
        return new PaymentTerms(processor(body), customer(body), splits, isSplit(body), currency(body), flags(body))
                .operation(metadata(body));
    }

    private static @Nullable PaymentFlags flags(Fields body) {
        return PaymentFlags.of(body.flag("keep_fee", false), body.flag("confirmed", false));
    }

    private static @Nullable String processor(Fields body) {
        if (!body.has("processor")) return null;
        String name = body.string("processor");
        if (!Accounts.isProcessorName(name)) throw body.invalid("processor", "must be 1 to 32 of a-z 0-9 _ -");
        return name;
    }

    /** Only a card needs none. */
    private static @Nullable String customer(Fields body) {
        return body.has("processor") && !body.has("customer") ? null : party(body, "customer");
    }

    /** A generated client sends an empty list where its caller gave none. */
    private static boolean isSplit(Fields body) {
        return body.has("splits") && !(body.array("splits").isEmpty() && body.has("fee"));
    }

    private static List<Split> splits(Fields body) {
        for (String field : List.of("merchant", "fee")) {
            if (body.has(field)) throw body.invalid(field, "may not be given with 'splits'");
        }
        List<?> elements = body.array("splits");
        if (elements.isEmpty() || elements.size() > Split.MAX)
            throw body.invalid("splits", "must number from 1 to " + Split.MAX);
        List<Split> splits = new ArrayList<>();
        for (Object element : elements) {
            String name = "splits[" + splits.size() + "]";
            splits.add(split(Fields.item(element, name).within(name).only("merchant", "amount", "fee")));
        }
        if (Split.amountOf(splits) != amount(body, "amount", 1))
            throw body.invalid("splits", "must have amounts that add up to 'amount'");
        return splits;
    }

    private static Split split(Fields fields) {
        return new Split(party(fields, "merchant"), amount(fields, "amount", 1), amount(fields, "fee", 0));
    }

    private static @Nullable IfShort ifShort(Fields body) {
        return body.flag("allow_owed", false) ? IfShort.OWE : null;
    }

    private static @Nullable IfShort ifTransferIsShort(Fields body) {
        IfShort owes = ifShort(body);
        if (body.flag("up_to", false)) {
            if (owes != null) throw body.invalid("up_to", "may not be given with 'allow_owed'");
            if (Accounts.isSource(body.string("from"))) {
                throw body.invalid("up_to", "needs a 'from' with a limit, which funding: and processor: accounts lack");
            }
            return IfShort.MOVE_LESS;
        }
        if (owes != null && !Accounts.isFees(body.string("to")) && !Accounts.isProcessor(body.string("to"))) {
            throw body.invalid("allow_owed", "needs a 'to' that is a fees: or processor: account");
        }
        return owes;
    }

    private static List<Leg> legs(List<?> elements) {
        List<Leg> legs = new ArrayList<>();
        for (Object element : elements) {
            String name = "legs[" + legs.size() + "]";
            Fields leg = Fields.item(element, name).within(name).only("account", "amount", "currency");
            legs.add(new Leg(account(leg, "account"), currency(leg),
                    leg.integer("amount", -Checks.MAX_AMOUNT, Checks.MAX_AMOUNT)));
        }
        return legs;
    }

    private static TransactionId orMissing(@Nullable TransactionId id, String text) {
        return id != null ? id : ForeignIds.of(text);
    }
}
