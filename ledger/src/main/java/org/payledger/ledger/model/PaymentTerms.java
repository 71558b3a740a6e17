package org.payledger.ledger.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;

/**
 * A payment as it was made, and the function from its facts to its money.
 *
 * @param processor present for a card payment, whose money comes from that processor's account
 * @param customer absent only from a card payment
 * @param itemized whether the caller gave splits, and not one merchant
 */
public record PaymentTerms(@Nullable String processor, @Nullable String customer, List<Split> splits, boolean itemized,
        String currency, @Nullable PaymentFlags flags) {
    /** The payment's net for each of its accounts. They sum to zero. */
    public record Shares(long payer, List<Long> merchants, long fees, long disputes) {}

    public PaymentTerms(@Nullable String processor, @Nullable String customer, List<Split> splits, boolean itemized,
            String currency) {
        this(processor, customer, splits, itemized, currency, null);
    }

    public PaymentTerms(String customer, String merchant, long amount, long fee, String currency) {
        this(null, customer, List.of(new Split(merchant, amount, fee)), false, currency);
    }

    public static PaymentTerms of(Operation.Payment operation) {
        return new PaymentTerms(operation.customer(), operation.merchant(), operation.amount(), operation.fee(),
                operation.currency());
    }

    public static PaymentTerms of(Operation.Sale operation) {
        return new PaymentTerms(operation.processor(), operation.customer(), operation.splits(), operation.itemized(),
                operation.currency(),
                operation.flags());
    }

    /** Reads the terms from a payment's record. */
    public static PaymentTerms of(Recorded payment) {
        return of((Cause.Payment) payment.cause(), payment.entries());
    }

    private static PaymentTerms of(Cause.Payment cause, List<Entry> entries) {
        int feesAt = cause.feesEntry();
        List<Long> fees = cause.splitFees();
        Split[] splits = new Split[feesAt - Cause.Payment.MERCHANT];
        for (int i = 0; i < splits.length; i++) {
            Entry merchant = entries.get(Cause.Payment.MERCHANT + i);
            long fee = fees == null ? entries.get(feesAt).amount() : fees.get(i);
            splits[i] = new Split(merchant.account(), merchant.amount() + fee, fee);
        }
        Entry payer = entries.getFirst();
        String customer = cause.processor() == null
                ? payer.account()
                : entries.size() > feesAt + 1 ? entries.getLast().account() : null;
        return new PaymentTerms(cause.processor(), customer, List.of(splits), fees != null, payer.currency(),
                cause.flags());
    }

    /** The one operation that asks for these terms, so that equal requests have equal fingerprints. */
    public Operation operation(Metadata metadata) {
        return processor == null && !itemized && metadata.reference() == null && flags == null
                ? new Operation.Payment(payer(), splits.getFirst().merchant(), amount(), fee(), currency, metadata)
                : new Operation.Sale(splits, itemized, processor, customer, currency, metadata, flags);
    }

    /** The account that the money comes from. */
    public String payer() {
        return processor == null ? Objects.requireNonNull(customer) : Accounts.processor(processor, currency);
    }

    public boolean keepsFee() {
        return flags != null && flags.keepFee();
    }

    /** Whether it was made together with its success. */
    public boolean isConfirmed() {
        return flags != null && flags.confirmed();
    }

    /** Null if the payment is itemized. */
    public @Nullable String merchant() {
        return itemized ? null : splits.getFirst().merchant();
    }

    public long amount() {
        return Split.amountOf(splits);
    }

    public long fee() {
        return Split.feeOf(splits);
    }

    /** The index of a merchant's split, or -1. */
    public int splitOf(String merchant) {
        return splits.stream().map(Split::merchant).toList().indexOf(merchant);
    }

    public Shares shares(Facts facts) {
        return shares(facts.totals());
    }

    public Shares shares(PaymentTotals totals) {
        long[] undone = undone(totals);
        // Pending money gives no rights, so a share of it may not fall below zero.
        long[] freeOfFee = keepsFee() && !isPending(totals)
                ? Apportionment.of(uncollected(totals), splits, Deductions.NONE)
                : undone;
        Long[] merchants = new Long[undone.length];
        long fees = 0;
        for (int i = 0; i < undone.length; i++) {
            long kept = splits.get(i).feeKept(freeOfFee[i]);
            merchants[i] = splits.get(i).amount() - undone[i] - kept;
            fees += kept;
        }
        return new Shares(returned(totals) - amount(), List.of(merchants), fees, disputed(totals));
    }

    /** How much of each split has gone back to the payer, or is held for disputes. */
    public long[] undone(PaymentTotals totals) {
        return Apportionment.of(returned(totals) + disputed(totals), splits, totals.deductions());
    }

    private long uncollected(PaymentTotals totals) {
        return totals.status() == Facts.Status.FAILED ? amount() : Math.min(amount(), totals.uncaptured());
    }

    private boolean isPending(PaymentTotals totals) {
        return processor != null && totals.status() == Facts.Status.PENDING;
    }

    private long returned(PaymentTotals totals) {
        Deductions sums = totals.deductions();
        return totals.status() == Facts.Status.FAILED
                ? amount()
                : Math.min(amount(), totals.uncaptured() + capped(sums.refunded()) + capped(sums.lost()));
    }

    private long disputed(PaymentTotals totals) {
        return Math.min(amount() - returned(totals), capped(totals.deductions().open()));
    }

    /** The payer, each merchant and fees, even if zero, and then disputes unless it is zero. */
    public List<Leg> legs(Shares shares) {
        List<Leg> legs = new ArrayList<>(splits.size() + 3);
        legs.add(new Leg(payer(), currency, shares.payer));
        for (int i = 0; i < splits.size(); i++)
            legs.add(new Leg(splits.get(i).merchant(), currency, shares.merchants.get(i)));
        legs.add(new Leg(Accounts.fees(currency), currency, shares.fees));
        if (shares.disputes != 0) legs.add(new Leg(Accounts.disputes(currency), currency, shares.disputes));
        return legs;
    }

    /** The entries that take the payment from some totals to others. */
    public List<Leg> change(PaymentTotals from, PaymentTotals to) {
        boolean same = keepsFee()
                ? from.equals(to)
                : returned(from) == returned(to) && from.deductions().equals(to.deductions());
        return same ? List.of() : Leg.difference(legs(shares(to)), legs(shares(from)));
    }

    /** What each account has of a card payment that its processor has yet to confirm. */
    public List<Leg> pending(PaymentTotals totals) {
        if (!isPending(totals)) return List.of();
        Shares shares = shares(totals);
        List<Leg> pending = new ArrayList<>(splits.size() + 1);
        for (int i = 0; i < splits.size(); i++) {
            long share = shares.merchants.get(i);
            if (share != 0) pending.add(new Leg(splits.get(i).merchant(), currency, share));
        }
        if (shares.fees != 0) pending.add(new Leg(Accounts.fees(currency), currency, shares.fees));
        return pending;
    }

    /** How far each merchant's share is below zero, if it is. */
    public List<Leg> belowZero(PaymentTotals totals) {
        if (!keepsFee()) return List.of();
        List<Long> shares = shares(totals).merchants;
        return IntStream.range(0, splits.size()).filter(i -> shares.get(i) < 0)
                .mapToObj(i -> new Leg(splits.get(i).merchant(), currency, -shares.get(i))).toList();
    }

    /** How far a payment's first notices could take each merchant's share below zero, in any order. */
    public List<Leg> mostBelowZero(List<Notice> notices) {
        List<Fact> facts = notices.stream().flatMap(notice -> Stream.ofNullable(Notice.factOf(notice))).toList();
        long unlisted = notices.stream().mapToLong(notice -> notice instanceof Notice.Unlisted some ? some.amount() : 0)
                .reduce(0, (sum, one) -> Math.min(amount(), sum + one));
        long taken = facts.stream()
                .collect(Collectors.toMap(fact -> List.of(fact.type().isRefund(), fact.id()), Fact::amount, Math::max))
                .values().stream().reduce(unlisted, (sum, one) -> Math.min(amount(), sum + one));
        Stream<Long> uncaptured = notices.stream().flatMap(notice -> Stream.ofNullable(Notice.chargeOf(notice)))
                .filter(charge -> charge.captured() > 0).map(charge -> Math.max(0, amount() - charge.captured()));
        Map<String, Long> most = new LinkedHashMap<>();
        // A share only falls as more is taken, but either way as less is captured.
        Stream.concat(Stream.of(0L), uncaptured).distinct()
                .map(rest -> new PaymentTotals(Facts.Status.SUCCEEDED, rest, Deductions.of(taken, 0, 0)))
                .flatMap(totals -> belowZero(totals).stream())
                .forEach(leg -> most.merge(leg.account(), leg.amount(), Math::max));
        return most.entrySet().stream().map(low -> new Leg(low.getKey(), currency, low.getValue())).toList();
    }

    /** A sum of refunds or disputes, up to the payment's amount. */
    public long capped(Exact sum) {
        return sum.fitsLong() ? Math.min(amount(), sum.longValueExact()) : amount();
    }
}
