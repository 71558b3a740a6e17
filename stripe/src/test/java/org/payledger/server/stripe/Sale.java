package org.payledger.server.stripe;

import com.stripe.model.BalanceTransaction;
import com.stripe.model.Charge;
import com.stripe.model.Dispute;
import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import com.stripe.model.RefundCollection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** One PaymentIntent at the stand-in. Each step books what Stripe documents for it, and emits its events. */
final class Sale {
    final PaymentIntent intent = new PaymentIntent();
    Charge charge = new Charge();
    /** The sum of the gross amounts of its balance transactions. */
    long gross;
    /** Its latest refund or release. */
    Refund lastRefund = new Refund();
    /** Whether a charge lists its refunds, as in API versions before 2022-11-15. */
    boolean listsRefunds;

    private final StripeAccount stripe;

    Sale(StripeAccount stripe, long amount, String currency, Map<String, String> metadata) {
        this.stripe = stripe;
        intent.setId(stripe.id("pi"));
        intent.setObject("payment_intent");
        intent.setAmount(amount);
        intent.setAmountReceived(0L);
        intent.setCurrency(currency);
        intent.setMetadata(metadata);
        stripe.keep(intent);
        tell("created", "requires_payment_method");
    }

    Sale pay() {
        attempt("succeeded", true);
        charge.setBalanceTransaction(book("charge", intent.getAmount()).getId());
        return succeed();
    }

    Sale decline() {
        attempt("failed", false);
        return fail();
    }

    Sale authorize() {
        attempt("succeeded", false);
        stripe.emit("charge.succeeded", charge);
        return tell("amount_capturable_updated", "requires_capture");
    }

    /** One of several captures, and not the last. */
    Sale captureSome(long amount) {
        long before = collect(amount, amount);
        stripe.emit("charge.updated", charge, Map.of("amount_captured", before));
        return tell("amount_capturable_updated", "requires_capture");
    }

    Sale capture(long amount) {
        long before = collect(amount, amount);
        charge.setCaptured(true);
        stripe.emit("charge.captured", charge, Map.of("captured", false, "amount_captured", before));
        return tell("succeeded", "succeeded");
    }

    /** Before 2025-03-31, the whole amount is booked, and the rest is refunded. */
    Sale captureWithOldSdk(long amount) {
        collect(amount, intent.getAmount());
        charge.setCaptured(true);
        Refund rest = newRefund(intent.getAmount() - amount, "succeeded", Map.of());
        rest.setBalanceTransaction(book("partial_capture_reversal", -rest.getAmount()).getId());
        stripe.emit("charge.captured", charge, Map.of("captured", false, "amount_captured", 0, "amount_refunded", 0));
        announce(rest);
        return tell("succeeded", "succeeded");
    }

    Sale cancel() {
        return tell("canceled", "canceled");
    }

    Sale cancelWithOldSdk() {
        release(Map.of());
        return cancel();
    }

    /** A refund of a charge that is only authorised, which books nothing. */
    Refund release(Map<String, String> metadata) {
        charge.setRefunded(true);
        Refund refund = newRefund(intent.getAmount(), "succeeded", metadata);
        announce(refund);
        return refund;
    }

    Sale submitDebit() {
        attempt("pending", true);
        charge.setBalanceTransaction(book("charge", intent.getAmount()).getId());
        stripe.emit("charge.pending", charge);
        return tell("processing", "processing");
    }

    Sale succeed() {
        charge.setStatus("succeeded");
        stripe.emit("charge.succeeded", charge);
        intent.setAmountReceived(intent.getAmount());
        return tell("succeeded", "succeeded");
    }

    Sale bounce() {
        charge.setStatus("failed");
        charge.setFailureBalanceTransaction(book("charge_failure", -intent.getAmount()).getId());
        return fail();
    }

    Refund refund(long amount, String status, Map<String, String> metadata) {
        Refund refund = newRefund(amount, status, metadata);
        refund.setBalanceTransaction(book("refund", -amount).getId());
        announce(refund);
        return refund;
    }

    Refund refund(long amount) {
        return refund(amount, "succeeded", Map.of());
    }

    void finish(Refund refund, boolean succeeded) {
        stripe.second++;
        refund.setStatus(succeeded ? "succeeded" : "failed");
        if (!succeeded) {
            refund.setFailureBalanceTransaction(book("refund_failure", refund.getAmount()).getId());
            charge.setAmountRefunded(charge.getAmountRefunded() - refund.getAmount());
        }
        stripe.emit(succeeded ? "refund.updated" : "refund.failed", refund);
    }

    void label(Refund refund, String ownId) {
        stripe.second++;
        Map<String, String> before = new HashMap<>();
        before.put("payledger_refund", refund.getMetadata().get("payledger_refund"));
        refund.setMetadata(Map.of("payledger_refund", ownId));
        stripe.emit("refund.updated", refund, Map.of("metadata", before));
    }

    /** Replaces the charge's label. */
    Sale relabel(Map<String, String> metadata) {
        stripe.second++;
        Map<String, String> before = charge.getMetadata();
        charge.setMetadata(metadata);
        stripe.emit("charge.updated", charge, Map.of("metadata", before));
        return this;
    }

    Dispute inquire(long amount) {
        var dispute = new Dispute();
        dispute.setId(stripe.id("du"));
        dispute.setObject("dispute");
        dispute.setAmount(amount);
        dispute.setCurrency(intent.getCurrency());
        dispute.setCharge(charge.getId());
        dispute.setBalanceTransactions(new ArrayList<>());
        dispute.setMetadata(Map.of());
        step(stripe.keep(dispute), "created", "warning_needs_response");
        return dispute;
    }

    Dispute withdraw(Dispute dispute, String status) {
        step(dispute, "updated", status);
        dispute.getBalanceTransactions().add(book("dispute", -dispute.getAmount()));
        step(dispute, "funds_withdrawn", status);
        return dispute;
    }

    void close(Dispute dispute, String status, long reinstated) {
        step(dispute, "closed", status);
        if (reinstated == 0) return;
        dispute.getBalanceTransactions().add(book("dispute_reversal", reinstated));
        step(dispute, "funds_reinstated", status);
    }

    void step(Dispute dispute, String event, String status) {
        stripe.second++;
        dispute.setStatus(status);
        stripe.emit("charge.dispute." + event, dispute);
    }

    private void attempt(String status, boolean captured) {
        charge = new Charge();
        charge.setId(stripe.id("ch"));
        charge.setObject("charge");
        charge.setCreated(++stripe.second);
        charge.setStatus(status);
        charge.setAmount(intent.getAmount());
        charge.setAmountCaptured(captured ? intent.getAmount() : 0L);
        charge.setAmountRefunded(0L);
        charge.setCaptured(captured);
        charge.setCurrency(intent.getCurrency());
        charge.setPaymentIntent(intent.getId());
        charge.setMetadata(intent.getMetadata());
        intent.setLatestCharge(stripe.keep(charge).getId());
    }

    private Sale fail() {
        stripe.emit("charge.failed", charge);
        return tell("payment_failed", "requires_payment_method");
    }

    private long collect(long amount, long booked) {
        stripe.second++;
        long before = charge.getAmountCaptured();
        if (booked > 0) charge.setBalanceTransaction(book("charge", booked).getId());
        charge.setAmountCaptured(before + amount);
        intent.setAmountReceived(before + amount);
        return before;
    }

    private Refund newRefund(long amount, String status, Map<String, String> metadata) {
        var refund = new Refund();
        lastRefund = refund;
        refund.setId(stripe.id("re"));
        refund.setObject("refund");
        refund.setCreated(++stripe.second);
        refund.setAmount(amount);
        refund.setCurrency(intent.getCurrency());
        refund.setCharge(charge.getId());
        refund.setStatus(status);
        refund.setMetadata(metadata);
        charge.setAmountRefunded(charge.getAmountRefunded() + amount);
        if (listsRefunds) {
            if (charge.getRefunds() == null) {
                charge.setRefunds(new RefundCollection());
                charge.getRefunds().setData(new ArrayList<>());
            }
            charge.getRefunds().getData().addFirst(refund);
        }
        return stripe.keep(refund);
    }

    private void announce(Refund refund) {
        stripe.emit("refund.created", refund);
        stripe.emit("charge.refunded", charge);
    }

    private BalanceTransaction book(String category, long amount) {
        gross += amount;
        return stripe.book(category, amount, intent.getCurrency());
    }

    Sale tell(String event, String status) {
        intent.setStatus(status);
        stripe.emit("payment_intent." + event, intent);
        return this;
    }
}
