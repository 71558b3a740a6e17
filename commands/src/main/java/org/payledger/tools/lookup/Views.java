package org.payledger.tools.lookup;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Account;
import org.payledger.client.model.AccountUpdate;
import org.payledger.client.model.Entry;
import org.payledger.client.model.Hold;
import org.payledger.client.model.Payable;
import org.payledger.client.model.Payment;
import org.payledger.client.model.PayoutTerms;
import org.payledger.client.model.Refund;
import org.payledger.client.model.Split;
import org.payledger.client.model.Transaction;
import org.payledger.client.model.Transfer;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;

/** Shows the ledger's objects as text, or as the API's JSON. */
public final class Views {
    private final Output output;

    public Views(Output output) {
        this.output = output;
    }

    public void account(Account account) {
        output.print(account, () -> {
            var fields = new Fields(account.currency()).text("id", account.id()).text("kind", account.kind())
                    .money("balance", account.balance()).money("available", account.available());
            output.fields(fields.unlessZero("held", account.held()).unlessZero("owed", account.owed())
                    .unlessZero("pending", account.pending()).text("status", account.status())
                    .text("terms", words(account.terms()))
                    .unlessZero("credit limit", account.creditLimit()).text("sub-accounts", account.subAccounts()).all);
        });
    }

    public void update(AccountUpdate update) {
        output.print(update,
                () -> output.fields(new Fields("").text("id", update.id()).text("status", update.status())
                        .text("terms", words(update.terms())).all));
    }

    public void payable(Payable sums) {
        output.print(sums, () -> output.fields(new Fields(sums.currency()).text("id", sums.id())
                .text("terms", words(sums.terms())).money("available", sums.available())
                .money("delayed", sums.delayed()).money("reserved", sums.reserved())
                .money("payable", sums.payable()).all));
    }

    private static @Nullable String words(@Nullable PayoutTerms terms) {
        if (terms == null) return null;
        return "delay of " + terms.delayDays() + " days, reserve of " + terms.reserveBps() + " bps for "
                + terms.reserveDays() + " days";
    }

    public void payment(Payment payment) {
        output.print(payment, () -> {
            var fields = new Fields(payment.currency()).text("id", payment.id()).text("status", payment.status())
                    .text("customer", payment.customer()).text("merchant", payment.merchant())
                    .text("processor", payment.processor()).text("reference", payment.reference())
                    .money("amount", payment.amount()).money("fee", payment.fee()).text("keep fee", payment.keepFee())
                    .text("confirmed", payment.confirmed()).text("created", payment.created())
                    .text("charge", payment.charge()).text("processor account", payment.processorAccount())
                    .money("captured", payment.amountCaptured());
            Objects.requireNonNullElse(payment.splits(), List.<Split>of())
                    .forEach(split -> fields.text("split " + split.merchant(),
                            Money.format(split.amount(), payment.currency()) + ", fee "
                                    + Money.format(split.fee(), payment.currency())));
            payment.refunds().forEach(refund -> fields.adjustment("refund", refund));
            payment.disputes().forEach(dispute -> fields.adjustment("dispute", dispute));
            output.fields(fields.metadata(payment.metadata()).all);
            output.out().println();
            output.table(List.of("account", "net"), payment.entries().stream()
                    .map(net -> List.of(net.account(), Money.format(net.amount(), payment.currency()))).toList());
        });
    }

    public void transfer(Transfer transfer) {
        output.print(transfer, () -> output.fields(new Fields(transfer.currency()).text("id", transfer.id())
                .text("from", transfer.from()).text("to", transfer.to()).money("amount", transfer.amount())
                .text("created", transfer.created()).text("reference", transfer.reference())
                .metadata(transfer.metadata()).all));
    }

    /** A refund does not say its currency. */
    public void refund(Refund refund) {
        output.print(refund, () -> output.fields(new Fields("").text("id", refund.id())
                .text("payment", refund.payment()).text("amount", refund.amount() + " minor units")
                .text("merchant", refund.merchant()).text("reference", refund.reference())
                .text("transaction", refund.transaction()).text("created", refund.created()).all));
    }

    public void hold(Hold hold) {
        output.print(hold, () -> output.fields(new Fields(hold.currency()).text("id", hold.id())
                .text("status", hold.status()).text("customer", hold.customer()).text("merchant", hold.merchant())
                .text("processor", hold.processor()).text("reference", hold.reference())
                .money("amount", hold.amount()).text("created", hold.created()).text("expires", hold.expires())
                .text("payment", hold.payment()).metadata(hold.metadata()).all));
    }

    public void transaction(Transaction transaction) {
        output.print(transaction, () -> {
            output.fields(new Fields("").text("id", transaction.id()).text("type", event(transaction))
                    .text("time", transaction.time()).text("payment", transaction.payment())
                    .text("hold", transaction.hold()).text("reverses", transaction.reverses())
                    .text("reversed by", transaction.reversedBy()).text("reference", transaction.reference())
                    .text("actor", transaction.actor())
                    .metadata(transaction.metadata()).all);
            output.out().println();
            output.table(List.of("account", "amount"), transaction.entries().stream()
                    .map(entry -> List.of(entry.account(), Money.format(entry.amount(), entry.currency()))).toList());
        });
    }

    /** Each transaction's time and kind, with one row for each of its entries. */
    void timeline(List<Transaction> transactions) {
        var rows = new ArrayList<List<Object>>();
        for (Transaction transaction : transactions) {
            if (transaction.entries().isEmpty()) rows.add(List.of(transaction.time(), event(transaction), "", ""));
            boolean first = true;
            for (Entry entry : transaction.entries()) {
                rows.add(List.of(first ? transaction.time() : "", first ? event(transaction) : "", entry.account(),
                        Money.format(entry.amount(), entry.currency())));
                first = false;
            }
        }
        output.table(List.of("time", "event", "account", "amount"), rows, transactions);
    }

    private static String event(Transaction transaction) {
        return transaction.fact() == null ? transaction.type() : transaction.fact().type();
    }

    /** Labelled values in order. Those that are null are left out. */
    private static final class Fields {
        private final Map<String, Object> all = new LinkedHashMap<>();
        private final String currency;

        Fields(String currency) {
            this.currency = currency;
        }

        Fields text(String label, @Nullable Object value) {
            if (value != null) all.put(label, value);
            return this;
        }

        Fields money(String label, @Nullable Number minorUnits) {
            if (minorUnits == null) return this;
            return text(label, Money.format(new BigInteger(minorUnits.toString()), currency));
        }

        Fields unlessZero(String label, @Nullable Number minorUnits) {
            return minorUnits == null || minorUnits.doubleValue() == 0 ? this : money(label, minorUnits);
        }

        void adjustment(String kind, Payment.Adjustment part) {
            var words = new StringJoiner(", ").add(Money.format(part.amount(), currency)).add(part.status());
            Long reinstated = part.amountReinstated();
            if (reinstated != null) words.add(Money.format(reinstated, currency) + " reinstated");
            Long withdrawn = part.amountWithdrawn();
            if (withdrawn != null) words.add(Money.format(withdrawn, currency) + " withdrawn since");
            if (part.merchant() != null) words.add("of " + part.merchant());
            if (part.processorId() != null) words.add("reported as " + part.processorId());
            if (Objects.equals(part.reported(), false)) words.add("not reported by the processor");
            if (Objects.equals(part.presumed(), true)) words.add("presumed to be a request with no id");
            text(kind + " " + part.id(), words.toString());
        }

        Fields metadata(Map<String, String> metadata) {
            metadata.forEach((name, value) -> text("metadata." + name, value));
            return this;
        }
    }
}
