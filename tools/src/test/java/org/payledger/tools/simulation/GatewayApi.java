package org.payledger.tools.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.payledger.tools.chaos.history.Views.JSON;

import java.net.URI;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.history.Range;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.gateway.operations.Receipt;
import org.payledger.ledger.gateway.operations.Submitter;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PaymentFlags;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Refusal.Reason;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.stripe.Translations;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.load.StripeWebhooks;

/** Answers the fault test's operations from a gateway, with the statuses and the fields that the HTTP API would give. */
record GatewayApi(Gateway gateway, BooleanSupplier wanted) {
    private static final Actor CALLER = new Actor(0x3f9a_1c0d_5e7b_2a46L);
    static final Reply NAMES_LOST_ID = unavailable("the id was lost");
    static final Reply LISTS_NO_ACCOUNT = reply(404, false, new Views.Problem("no account to list", false));

    private static final class NoAccount extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Fails only where the API would answer 500. */
    CompletableFuture<Reply> answer(Operation operation) {
        return startIfSwitchedOn(operation).exceptionallyCompose(failure -> {
            Throwable cause = failure.getCause() == null ? failure : failure.getCause();
            if (cause instanceof NoAccount) return completedFuture(LISTS_NO_ACCOUNT);
            if (cause instanceof Invalid)
                return completedFuture(reply(400, false, new Views.Problem("" + cause, false)));
            if (!(cause instanceof Unavailable unknown)) return CompletableFuture.failedFuture(failure);
            return completedFuture(unknown.namesLostId() ? NAMES_LOST_ID : unavailable("" + unknown.getMessage()));
        });
    }

    private CompletableFuture<Reply> startIfSwitchedOn(Operation operation) {
        try {
            return start(operation);
        } catch (Unavailable notFinalized) {
            return CompletableFuture.failedFuture(notFinalized);
        }
    }

    private CompletableFuture<Reply> start(Operation operation) {
        var views = new GatewayViews(gateway.ids());
        return switch (operation) {
            case Operation.OpenAccount open -> {
                var definition = new AccountDefinition(open.id(), AccountKind.valueOf(constant(open.kind())),
                        open.currency(), open.openingBalance(), open.creditLimit());
                gateway.requireSwitchedOn(AccountDefinition.class, definition);
                yield gateway.createAccount(definition, caller())
                        .thenApply(outcome -> written(outcome, account -> Map.of("id", account.id())));
            }
            case Operation.Keyed keyed -> submit(keyed)
                    .thenApply(outcome -> written(outcome, views::created));
            case Operation.Notify notify -> deliver(notify).thenApply(delivery -> switch (delivery) {
                case APPLIED, CONTRADICTED -> reply(200, false, Map.of());
                case PARKED -> reply(202, false, Map.of());
                case UNKNOWN_PAYMENT -> refusal(Refusal.of(Reason.PAYMENT_NOT_FOUND), false);
            });
            case Operation.ReadAccount(String id, Instant asOf) when asOf != null -> gateway
                    .balanceAt(id, GatewayViews.micros(asOf)).thenApply(found -> found(found, Reason.ACCOUNT_NOT_FOUND,
                            past -> new Views.Account(id, past.balance().longValueExact(), 0)));
            case Operation.ReadAccount read -> gateway.account(read.account())
                    .thenApply(found -> found(found, Reason.ACCOUNT_NOT_FOUND, view -> new Views.Account(read.account(),
                            view.balance().longValueExact(), view.available().longValueExact())));
            case Operation.ReadPayable read -> {
                gateway.requireVersion(Gateway.VERSION_8);
                yield gateway.payable(read.account()).thenApply(found -> found(found, Reason.ACCOUNT_NOT_FOUND,
                        sums -> new Views.Payable(sums.available().longValueExact(), sums.delayed().longValueExact(),
                                sums.reserved().longValueExact(), sums.payable().longValueExact())));
            }
            case Operation.ReadPayment read -> gateway.find(id(read.payment()))
                    .thenApply(found -> found(found, Reason.PAYMENT_NOT_FOUND, views::payment));
            case Operation.ReadHold read -> gateway.find(id(read.hold()))
                    .thenApply(found -> found(found, Reason.HOLD_NOT_FOUND, views::hold));
            case Operation.ReadKey read ->
                gateway.findByKey(read.key()).thenApply(found -> switch (found.orElse(null)) {
                    case Outcome.Applied<Tracked> applied -> reply(200, false, views.payment(applied.value()));
                    case Outcome.Refused<Tracked> refused -> refusal(refused.refusal(), false);
                    case null -> refusal(Refusal.of(Reason.PAYMENT_NOT_FOUND), false);
                });
            case Operation.CloseException close -> gateway.closeCase(close.id(), close.note())
                    .thenApply(found -> found.map(row -> reply(200, false, GatewayViews.exception(row, close.note())))
                            .orElseGet(() -> reply(404, false, new Views.Problem("exception_not_found", false))));
            case Operation.TakeSnapshot _ ->
                gateway.snapshot().thenApply(made -> reply(201, false, views.snapshot(made)));
            case Operation.ReadPage page ->
                page(URI.create(page.path()), views).thenApply(body -> reply(200, false, body));
            default -> throw new IllegalArgumentException("only a server answers " + operation);
        };
    }

    /** This is the way that the API takes, on which a retry joins the attempt that it repeats. */
    private CompletableFuture<Outcome<Recorded>> submit(Operation.Keyed keyed) {
        var outcome = new CompletableFuture<Outcome<Recorded>>();
        org.payledger.ledger.model.Operation asked = ledgerOperationOf(keyed);
        gateway.requireSwitchedOn(org.payledger.ledger.model.Operation.class, asked);
        gateway.submit(keyed.key(), asked, new Submitter() {
            @Override
            public boolean isWaiting() {
                return wanted.getAsBoolean();
            }

            @Override
            public long actor() {
                return Actor.numberOf(caller());
            }

            @Override
            public void paid(Receipt receipt) {
                decided(new Outcome.Applied<>(receipt.recorded(), false));
            }

            @Override
            public void decided(Outcome<Recorded> result) {
                outcome.complete(result);
            }

            @Override
            public void failed(Throwable failure) {
                outcome.completeExceptionally(failure);
            }
        });
        return outcome;
    }

    private @Nullable Actor caller() {
        return gateway.keepsActors() ? CALLER : null;
    }

    private org.payledger.ledger.model.Operation ledgerOperationOf(Operation.Keyed keyed) {
        Metadata none = Metadata.NONE;
        IfShort ifShort = keyed.funds().movesLess()
                ? IfShort.MOVE_LESS
                : keyed.funds() == Operation.Funds.OWE ? IfShort.OWE : null;
        return switch (keyed) {
            case Operation.Pay pay -> new PaymentTerms(pay.processor(),
                    pay.customer().isEmpty() ? null : pay.customer(),
                    Objects.requireNonNullElseGet(splits(pay.splits()),
                            () -> List.of(new Split(pay.merchant(), pay.amount(), pay.fee()))),
                    !pay.splits().isEmpty(), pay.currency(), flags(pay.flags()))
                    .operation(pay.note() == null
                            ? none
                            : new Metadata(List.of(new Metadata.Label("note", pay.note())), pay.reference()));
            case Operation.Transfer move ->
                new org.payledger.ledger.model.Operation.Transfer(move.from(), move.to(), move.amount(),
                        move.currency(), none, ifShort,
                        move.exactly());
            case Operation.MultiLeg multi -> new org.payledger.ledger.model.Operation.Legs(
                    multi.legs().stream().map(leg -> new Leg(leg.account(), leg.currency(), leg.amount())).toList(),
                    none);
            case Operation.Reverse reverse ->
                new org.payledger.ledger.model.Operation.Reversal(id(reverse.transaction()), none, ifShort);
            case Operation.Refund refund ->
                new org.payledger.ledger.model.Operation.Refund(id(refund.payment()),
                        requireNonNullElse(refund.refund(), ""),
                        refund.amount(), none, ifShort, refund.merchant());
            case Operation.PlaceHold hold ->
                new org.payledger.ledger.model.Operation.Hold(hold.customer(), hold.merchant(), hold.amount(),
                        hold.currency(), hold.expiresInSeconds(), none, hold.processor());
            case Operation.Capture capture ->
                new org.payledger.ledger.model.Operation.Capture(id(capture.hold()), capture.amount(), capture.fee(),
                        none, splits(capture.splits()),
                        flags(capture.flags()));
            case Operation.SetStatus set ->
                new org.payledger.ledger.model.Operation.Update(set.account(),
                        set.blocked() ? AccountStatus.DEBITS_BLOCKED : AccountStatus.ACTIVE,
                        new Metadata(List.of(), set.key()));
            case Operation.SetTerms set -> new org.payledger.ledger.model.Operation.SetTerms(set.account(),
                    new PayoutTerms(set.terms().delayDays(), set.terms().reserveBps(), set.terms().reserveDays()),
                    new Metadata(List.of(), set.key()));
            case Operation.VoidHold end -> new org.payledger.ledger.model.Operation.Release(id(end.hold()));
        };
    }

    private static @Nullable PaymentFlags flags(Views.Flags given) {
        return PaymentFlags.of(given.keepFee(), given.confirmed());
    }

    private static @Nullable List<Split> splits(List<Views.Split> given) {
        return given.isEmpty()
                ? null
                : given.stream().map(split -> new Split(split.merchant(), split.amount(), split.fee())).toList();
    }

    private CompletableFuture<Delivery> deliver(Operation.Notify notify) {
        var said = notify.fact();
        Fact fact = new Fact(Fact.Type.valueOf(constant(said.type().replace("processing", "succeeded"))),
                requireNonNullElse(said.refund(), requireNonNullElse(said.dispute(), "")), said.amount());
        Notice notice = new Notice.Plain(fact,
                notify.channel() instanceof Operation.Channel.Dated(Instant time) ? GatewayViews.micros(time) : 0);
        if (notify.channel() instanceof Operation.Channel.Stripe event) {
            var charge = new Charge(notify.payment() == null ? Operation.Channel.Stripe.STRANGER : "", event.charge(),
                    event.currency(), event.amount(), event.captured(),
                    event.created() * 1_000_000, notify.payment() != null);
            notice = said.type().endsWith("processing")
                    ? new Notice.Processing(charge)
                    : notice(charge, fact, event.label(), event.reinstated());
        } else if (notify.channel() instanceof Operation.Channel.OwnCharge own) {
            notice = notice(Charge.own(own.charge(), own.captured()), fact, "", own.reinstated());
        } else if (notify.channel() instanceof Operation.Channel.DisputeTurn turn) {
            notice = report(turn, notify);
        }
        gateway.requireSwitchedOn(Notice.class, notice);
        if (notify.paymentKey() != null) return gateway.notifyByKey(notify.paymentKey(), notice, wanted);
        TransactionId payment = gateway.ids().parseNotified(requireNonNull(notify.payment()));
        return payment == null
                ? gateway.notifyUnknown(notify.payment(), notice)
                : gateway.notify(payment, notice, wanted);
    }

    private static Notice notice(Charge charge, Fact fact, String label, long reinstated) {
        return switch (fact.type()) {
            case PAYMENT_SUCCEEDED -> new Notice.Captured(charge);
            case PAYMENT_FAILED -> new Notice.Failed(charge);
            case REFUND_SUCCEEDED, REFUND_FAILED -> new Notice.Refund(charge, fact, label, 0);
            case DISPUTE_OPENED, DISPUTE_LOST, DISPUTE_WON -> new Notice.Dispute(charge, fact, reinstated, 0);
        };
    }

    private static Notice report(Operation.Channel.DisputeTurn turn, Operation.Notify notify) {
        var event = turn.capture();
        var charge = new Charge("", event.charge(), event.currency(), event.amount(), event.captured(),
                event.created() * 1_000_000, true);
        return Translations.ofDispute(StripeWebhooks.event(notify, event), charge);
    }

    private CompletableFuture<Map<String, Object>> page(URI target, GatewayViews views) {
        Map<String, String> query = new HashMap<>();
        for (String pair : requireNonNullElse(target.getRawQuery(), "limit=1").split("&", -1)) {
            query.put(pair.substring(0, pair.indexOf('=')),
                    URLDecoder.decode(pair.substring(pair.indexOf('=') + 1), UTF_8));
        }
        String cursor = query.get("cursor");
        int limit = Integer.parseInt(query.getOrDefault("limit", "1"));
        String when = query.getOrDefault("as_of", query.get("from"));
        Long time = when == null ? null : GatewayViews.micros(Instant.parse(when));
        Long to = query.containsKey("to") ? GatewayViews.micros(Instant.parse(query.get("to"))) : null;
        String[] path = target.getPath().split("/", -1);
        String sought = query.getOrDefault("reference", query.get("charge"));
        if (sought != null && path[2].equals("payments")) {
            return gateway.searches()
                    .payments(query.containsKey("charge") ? SearchBy.CHARGE : SearchBy.REFERENCE, sought, cursor, limit)
                    .thenApply(found -> GatewayViews.page(found.page(), views::payment));
        }
        return switch (path[2]) {
            case "transactions" -> gateway.searches().transactions(requireNonNull(sought), cursor, limit)
                    .thenApply(page -> GatewayViews.page(page, views::transaction));
            case "trial_balance" -> gateway.trialBalance(time, to).thenApply(GatewayViews::trialBalance);
            case "feed" -> path.length == 3
                    ? completedFuture(Map.of("partitions", gateway.shards()))
                    : gateway.feed(Integer.parseInt(path[3]), time, cursor, limit)
                            .thenApply(page -> GatewayViews.page(page, views::transaction));
            case "balances" -> gateway.balances(time, cursor, limit).thenApply(page -> GatewayViews.page(page,
                    row -> new Views.Balance(row.id(), row.currency(), row.balance().longValueExact())));
            case "accounts" ->
                gateway.statement(path[3], new Range(time, to, query.containsKey("order")), cursor, limit)
                        .thenApply(found -> views.statement(path[3], found.orElseThrow(NoAccount::new)));
            case "payments" -> gateway
                    .payments(requireNonNull(query.getOrDefault("merchant", query.get("customer"))), time, to, cursor,
                            limit)
                    .thenApply(found -> GatewayViews.page(found.orElseThrow(NoAccount::new).page(), views::payment));
            case "exceptions" -> gateway.cases(!query.containsKey("status"), cursor, limit)
                    .thenApply(
                            page -> GatewayViews.page(page, row -> GatewayViews.exception(row, row.raised().note())));
            default -> throw new IllegalArgumentException("there is no list at " + target);
        };
    }

    private TransactionId id(String text) {
        return requireNonNull(gateway.ids().parse(text));
    }

    private static String constant(String word) {
        return word.toUpperCase(Locale.ROOT).replace('.', '_');
    }

    private static <T> Reply written(Outcome<T> outcome, Function<T, Object> view) {
        return switch (outcome) {
            case Outcome.Applied<T> applied -> reply(201, applied.replayed(), view.apply(applied.value()));
            case Outcome.Refused<T> refused -> refusal(refused.refusal(), refused.replayed());
        };
    }

    private static <T> Reply found(Optional<T> found, Reason otherwise, Function<T, Object> view) {
        return found.map(value -> reply(200, false, view.apply(value)))
                .orElseGet(() -> refusal(Refusal.of(otherwise), false));
    }

    static Reply unavailable(String why) {
        return reply(503, false, new Views.Problem(why, true));
    }

    private static Reply refusal(Refusal refusal, boolean replayed) {
        String code = GatewayViews.word(refusal.reason());
        return reply(code.equals("insufficient_funds") ? 402 : code.endsWith("not_found") ? 404 : 422, replayed,
                new TreeMap<>(Map.of("code", code, "subject", refusal.subject(), "retryable", false)));
    }

    static Reply reply(int status, boolean replayed, Object body) {
        return new Reply(status, replayed, JSON.writeValueAsBytes(body));
    }
}
