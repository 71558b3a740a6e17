package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.ANSWERS;
import static org.payledger.tools.chaos.check.Promise.TRUE_REFUSALS;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Books.Step;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views.Entry;
import org.payledger.tools.chaos.history.Window;

/** A refusal stands for ever, so its reason must have held at some instant between the request and its answer. */
record RefusalCheck(Outcomes outcomes, Payments payments, Books books, EndingCheck endings, Lapses lapses,
        BlockCheck blocks, TermsCheck payoutTerms, Findings findings) {
    void run() {
        for (Outcome outcome : outcomes.keyed()) {
            Operation operation = outcome.operation();
            if (outcome.reply().succeeded()) {
                findings.expect(ANSWERS, !wrongCurrency(operation) && !wrongKind(operation)
                        && legs(operation).stream().allMatch(leg -> builtIn(leg) || definition(leg.account()) != null),
                        () -> "should have been refused: " + outcome);
            } else {
                findings.expect(TRUE_REFUSALS, couldBe(outcome.reply().code(), operation, outcome.window()),
                        outcome::toString);
            }
        }
    }

    private boolean couldBe(String code, Operation operation, Window window) {
        return switch (code) {
            case "insufficient_funds" ->
                operation instanceof Operation.Keyed keyed && keyed.funds() != Operation.Funds.OWE
                        && couldLackFunds(operation, window);
            case "account_blocked" -> BlockCheck.isRefusable(operation) && debited(operation).stream()
                    .anyMatch(account -> blocks.couldBeBlocked(account, window));
            case "account_not_found" -> legs(operation).stream().anyMatch(leg -> couldBeAbsent(leg, window));
            case "currency_mismatch" -> wrongCurrency(operation);
            case "wrong_account_kind" -> wrongKind(operation);
            case "already_reversed" -> operation instanceof Reverse r && endings.mayHaveEnded(r.transaction(), window);
            case "not_reversible" -> operation instanceof Reverse && legs(operation).isEmpty();
            case "hold_ended" -> (operation instanceof Capture capture && endings.mayHaveEnded(capture.hold(), window))
                    || (operation instanceof VoidHold end && endings.mayHaveEnded(end.hold(), window));
            case "capture_exceeds_hold" -> operation instanceof Capture capture
                    && outcomes.madeBy(capture.hold()) instanceof PlaceHold hold && capture.amount() > hold.amount();
            case "refund_exists", "refund_exceeds_payment" ->
                operation instanceof Refund refund && couldRefuse(code, refund, window);
            case "payment_not_found" -> operation instanceof Refund refund && payments.withId(refund.payment()) == null;
            case "hold_not_found" -> (operation instanceof Capture capture && isNoHold(capture.hold()))
                    || (operation instanceof VoidHold end && isNoHold(end.hold()));
            case "idempotency_key_expired" -> outcomes.rules.mayLapse(window.start(), window.end());
            default -> false;
        };
    }

    private List<String> debited(Operation operation) {
        return legs(operation instanceof Capture capture ? outcomes.madeBy(capture.hold()) : operation).stream()
                .filter(leg -> leg.amount() < 0).map(Entry::account).toList();
    }

    private boolean isNoHold(String id) {
        return !(outcomes.madeBy(id) instanceof PlaceHold);
    }

    private boolean couldLackFunds(Operation operation, Window window) {
        if (operation instanceof Refund refund) {
            Known payment = payments.withId(refund.payment());
            if (payment == null) return false;
            Terms terms = payment.terms();
            if (terms.processor() != null && payment.facts().entrySet().stream()
                    .noneMatch(fact -> fact.getKey().confirms() && !window.before(fact.getValue()))) {
                return false;
            }
            if (terms.splits().size() > 1) {
                var debits = new RefundDebits(payment, payments.chargesOf(payment), refund, window);
                if (outcomes.rules.finalized() && debits.areKnown()) {
                    return debits.anyMatch(change -> change.byName().entrySet().stream()
                            .anyMatch(leg -> leg.getValue() < 0 && couldLack(leg.getKey(), -leg.getValue(), window)));
                }
                // Earlier refunds decide who bears this one, so it may all come at the highest rate, and each part is rounded.
                long mostFee = Math.min(terms.fee(), terms.splits().size() + terms.splits().stream()
                        .mapToLong(split -> split.fee() * refund.amount() / Math.max(1, split.amount())).max()
                        .orElseThrow());
                return (mostFee > 0 && couldLack("fees:" + terms.currency(), mostFee, window))
                        || terms.splits().stream().anyMatch(
                                split -> couldLack(split.merchant(), Math.min(split.amount(), refund.amount()),
                                        window));
            }
            // The fee's share is rounded against the payment's earlier refunds, so it is known to within one unit.
            long feeShare = terms.flags().keepFee() ? 0 : terms.fee() * refund.amount() / terms.amount();
            return couldLack(terms.merchants().getFirst(), refund.amount() - feeShare, window)
                    || (terms.fee() > 0 && couldLack("fees:" + terms.currency(), feeShare + 1, window));
        }
        if (operation instanceof Transfer sweep && sweep.funds().movesLess())
            return couldNotPay(sweep.from(), 1, window);
        return Amounts.byAccount(legs(operation)).byName().entrySet().stream()
                .anyMatch(leg -> leg.getValue() < 0 && couldNotPay(leg.getKey(), -leg.getValue(), window));
    }

    /** For a debit that payout terms limit. */
    private boolean couldNotPay(String account, long amount, Window window) {
        return couldLack(account, amount, window)
                || (payoutTerms.limits(account) && payoutTerms.leastPayable(account, window, window) < amount);
    }

    private boolean couldLack(String account, long amount, Window window) {
        return !Books.mayBeNegative(account)
                && books.during(account, window, Step::free, lapses.unrecorded(account, window)).least()
                        + outcomes.creditLimit(account) < amount;
    }

    private boolean couldRefuse(String code, Refund refund, Window window) {
        Known payment = payments.withId(refund.payment());
        if (payment == null) return false;
        Charges charges = payments.chargesOf(payment);
        if (code.equals("refund_exists")) {
            String id = refund.refund();
            if (id == null) return couldHaveFreeNotice(payment, refund.amount(), window);
            return (charges != null && charges.mayHaveFailed(id, window)) || payment.facts().entrySet().stream()
                    .anyMatch(fact -> id.equals(fact.getKey().refund()) && !window.before(fact.getValue()));
        }
        return new Refundable(payment, charges, refund).couldFallShort(window);
    }

    /** Whether a refund of an amount may have been reported that no request is certain to have taken. */
    private static boolean couldHaveFreeNotice(Known payment, long amount, Window window) {
        Set<@Nullable String> free = new HashSet<>();
        Set<@Nullable String> taken = new HashSet<>();
        payment.facts().forEach((fact, sent) -> {
            if (fact.type().equals("refund.requested")) {
                if (sent.before(window)) taken.add(fact.refund());
            } else if (fact.refund() != null && fact.amount() == amount && !window.before(sent)) {
                free.add(fact.refund());
            }
        });
        return !taken.containsAll(free);
    }

    private boolean couldBeAbsent(Entry leg, Window window) {
        Outcome opened = outcomes.ofAccount(leg.account());
        return !builtIn(leg) && (opened == null || !opened.window().before(window));
    }

    private boolean wrongCurrency(Operation operation) {
        return legs(operation).stream().anyMatch(leg -> {
            OpenAccount open = definition(leg.account());
            return builtIn(leg)
                    ? !leg.account().endsWith(leg.currency())
                    : open != null && !open.currency().equals(leg.currency());
        });
    }

    private boolean wrongKind(Operation operation) {
        return switch (operation) {
            case Pay pay -> isNot("customer", pay.customer())
                    || Terms.of(pay).merchants().stream().anyMatch(merchant -> isNot("merchant", merchant));
            case Operation.SetTerms set -> isNot("merchant", set.account());
            case PlaceHold hold -> isNot("customer", hold.customer()) || isNot("merchant", hold.merchant());
            default -> false;
        };
    }

    private boolean isNot(String kind, String account) {
        OpenAccount open = definition(account);
        return open != null && !Objects.equals(open.kind(), kind);
    }

    private static boolean builtIn(Entry leg) {
        return leg.account().contains(":");
    }

    private @Nullable OpenAccount definition(String account) {
        Outcome opened = outcomes.ofAccount(account);
        return opened != null && opened.operation() instanceof OpenAccount open ? open : null;
    }

    /** The accounts that a request names, each with what it would take from it or give to it. */
    private List<Entry> legs(@Nullable Operation operation) {
        return switch (operation) {
            case Pay pay -> legs(Terms.of(pay));
            case PlaceHold hold -> legs(Terms.of(hold, new Capture("", "", hold.amount(), 0)));
            case Transfer transfer -> between(transfer.from(), transfer.to(), transfer.amount(), transfer.currency());
            case MultiLeg multi -> multi.legs();
            case Reverse reverse -> {
                Operation original = outcomes.madeBy(reverse.transaction());
                yield original instanceof Transfer || original instanceof MultiLeg
                        ? legs(original).stream().map(leg -> new Entry(leg.account(), -leg.amount(), leg.currency()))
                                .toList()
                        : List.of();
            }
            case null, default -> List.of();
        };
    }

    private static List<Entry> legs(Terms terms) {
        Stream<Entry> merchants = terms.splits().stream()
                .map(split -> new Entry(split.merchant(), split.amount(), terms.currency()));
        Stream<Entry> named = terms.parties().stream().map(party -> new Entry(party, 0, terms.currency()));
        return Stream.of(Stream.of(new Entry(terms.payer(), -terms.amount(), terms.currency())), merchants, named)
                .flatMap(legs -> legs).toList();
    }

    private static List<Entry> between(String from, String to, long amount, String currency) {
        return List.of(new Entry(from, -amount, currency), new Entry(to, amount, currency));
    }
}
