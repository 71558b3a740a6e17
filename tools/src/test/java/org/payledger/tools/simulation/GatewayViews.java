package org.payledger.tools.simulation;

import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.history.Snapshot;
import org.payledger.ledger.gateway.history.Statement;
import org.payledger.ledger.gateway.history.TrialBalance;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.tools.chaos.history.Views;

/** Turns what a gateway answers into the API's documents, as far as the model reads them. */
record GatewayViews(Ids ids) {
    /** @param whole all that the gateway answered, so that a replay which differs in anything has other bytes */
    record Created(String id, @Nullable String transaction, @Nullable String status, @Nullable Instant expires,
            String whole) {}

    static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    static <T> Map<String, Object> page(Page<T> page, Function<T, Object> view) {
        Map<String, Object> body = new TreeMap<>(Map.of("data", page.data().stream().map(view).toList()));
        if (page.nextCursor() != null) body.put("next_cursor", page.nextCursor());
        return body;
    }

    static Views.ListedException exception(Case.Listed listed, @Nullable String note) {
        Case raised = listed.raised();
        return new Views.ListedException(listed.id(), word(raised.kind()), raised.subject(), raised.detail(),
                instant(raised.created()),
                raised.note(), !Objects.equals(note, raised.note()));
    }

    static Map<String, Object> trialBalance(TrialBalance trial) {
        Map<String, BigInteger> fees = trial.pendingFees();
        return new TreeMap<>(Map.of("as_of", instant(trial.asOf()), "data", trial.rows().stream()
                .map(row -> new Views.TrialRow(word(row.kind()), row.currency(), row.opening().longValueExact(),
                        row.debits().longValueExact(), row.credits().longValueExact(), row.closing().longValueExact(),
                        fees == null || row.kind() != AccountKind.FEES
                                ? null
                                : fees.getOrDefault(row.currency(), BigInteger.ZERO).longValueExact()))
                .toList()));
    }

    Created created(Recorded made) {
        String id = ids.format(made);
        String whole = transaction(made).toString();
        return switch (made.cause()) {
            case Cause.Refund refund -> new Created(refund.refund(), id, null, null, whole);
            case Cause.Hold hold -> new Created(id, null, "open", instant(hold.expires()), whole);
            default -> new Created(id, null, null, null, whole);
        };
    }

    Views.Payment payment(Tracked payment) {
        PaymentTerms terms = PaymentTerms.of(payment.recorded());
        PaymentView view = payment.view();
        PaymentTotals totals = view.totals();
        return new Views.Payment(ids.format(payment.recorded()), word(totals.status()), terms.customer(),
                terms.merchant(), terms.amount(), terms.fee(), terms.currency(),
                terms.capped(totals.deductions().refunded()), terms.capped(totals.deductions().disputed()),
                parts(terms, view, true), parts(terms, view, false), terms.legs(terms.shares(totals)).stream()
                        .map(leg -> new Views.Entry(leg.account(), leg.amount(), leg.currency())).toList(),
                terms.processor(),
                terms.itemized()
                        ? terms.splits().stream()
                                .map(split -> new Views.Split(split.merchant(), split.amount(), split.fee())).toList()
                        : null,
                terms.keepsFee(), terms.isConfirmed());
    }

    Views.Hold hold(Tracked hold) {
        return new Views.Hold(ids.format(hold.recorded()), switch (hold.sequel()) {
            case Sequel.Captured _ -> "captured";
            case Sequel.Released released -> released.expired() ? "expired" : "voided";
            case null, default -> "open";
        }, instant(((Cause.Hold) hold.recorded().cause()).expires()), null);
    }

    Views.Snapshot snapshot(Snapshot snapshot) {
        Map<String, Long> totals = new TreeMap<>();
        snapshot.totals().forEach(total -> totals.put(total.currency(), total.amount().longValueExact()));
        return new Views.Snapshot(instant(snapshot.asOf()), totals);
    }

    Map<String, Object> statement(String account, Statement statement) {
        Map<String, Object> body = page(statement.page(), row -> new Views.StatementRow(ids.format(row),
                row.transaction().entryOf(account).amount(), instant(row.time())));
        body.putAll(Map.of("as_of", instant(statement.asOf()), "opening_balance", statement.opening(),
                "closing_balance", statement.closing(), "owed", statement.owed()));
        return body;
    }

    Views.Transaction transaction(Recorded row) {
        Cause cause = row.cause();
        String type = switch (cause) {
            case Cause.Creation _ -> "account";
            case Cause.Update _ -> "account_update";
            case Cause.Legs _ -> "transaction";
            case Cause.HoldEnd _ -> "hold_end";
            case Cause.Reported _ -> "notification";
            default -> cause.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        };
        Cause.Notification notice = switch (cause) {
            case Cause.Notification plain -> plain;
            case Cause.Reported(var payment, Notice.Refund refund, _, _) ->
                new Cause.Notification(payment, refund.fact());
            case Cause.Reported(var payment, Notice.Dispute dispute, _, _) ->
                new Cause.Notification(payment, dispute.fact());
            case Cause.Reported captured -> new Cause.Notification(captured.payment(), Fact.SUCCEEDED);
            default -> null;
        };
        return new Views.Transaction(ids.format(row), type, instant(row.time()),
                row.entries().stream().map(entry -> new Views.Entry(entry.account(), entry.amount(), entry.currency()))
                        .toList(),
                notice != null
                        ? ids.format(Ids.PAYMENT, row.resolve(notice.payment()))
                        : null,
                notice != null ? fact(notice.fact()) : null,
                cause instanceof Cause.HoldEnd end ? ids.format(Ids.HOLD, row.resolve(end.hold())) : null, row.pending()
                        .stream().map(leg -> new Views.Entry(leg.account(), leg.amount(), leg.currency())).toList(),
                cause.metadata().reference());
    }

    private static org.payledger.tools.chaos.history.Fact fact(Fact fact) {
        return new org.payledger.tools.chaos.history.Fact(fact.type().apiName(),
                fact.type().isRefund() ? fact.id() : null, fact.type().isDispute() ? fact.id() : null, fact.amount());
    }

    private static List<Views.Part> parts(PaymentTerms terms, PaymentView view, boolean refunds) {
        return view.lines().stream().filter(line -> line.fact().type().isRefund() == refunds)
                .map(line -> new Views.Part(line.fact().id(), line.fact().amount(),
                        line.fact().type().apiName().replaceFirst(".*\\.", "").replace("opened", "open"),
                        line.presumed() != null,
                        line.split() == null ? null : terms.splits().get(line.split()).merchant()))
                .toList();
    }

    private static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
