package org.payledger.tools.bench;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.processor.model.Fact;
import org.payledger.tools.processor.model.Fates;
import org.payledger.tools.processor.model.Standing;

/**
 * A payment of the run, and how far the notifications of its fate have got. They are sent one at a time. Each is kept
 * for a second or more, and so copied by the collector, which is why it has numbers in place of most objects.
 */
final class Payment {
    private static final Standing PENDING = Standing.after(List.of());
    private static final Standing SUCCEEDED = Standing.after(List.of(new Fact(Fact.Kind.PAYMENT_SUCCEEDED, "", 1)));
    private static final Fates FATES = Fates.standard(0);

    final long keyHigh;
    final long keyLow;
    final int customer;
    final int merchant;
    final long amount;
    final long fee;
    String id = "";
    /** A hash of the first answer, which a replay must repeat. */
    int bytesDigest;
    /** A hash of the time in the first answer that had one, or 0. */
    private int createdDigest;
    int factsSent;
    int factsAcknowledged;
    long nextFactDueNanos;

    Payment(long keyHigh, long keyLow, int customer, int merchant, long amount, long fee) {
        this.keyHigh = keyHigh;
        this.keyLow = keyLow;
        this.customer = customer;
        this.merchant = merchant;
        this.amount = amount;
        this.fee = fee;
    }

    /** In the standard mix, every fate begins with a success. */
    List<Fact> fate() {
        return FATES.of(keyLow, amount);
    }

    Standing.Split split(int facts) {
        return standing(facts).split(amount, fee);
    }

    private Standing standing(int facts) {
        return facts == 0 ? PENDING : facts == 1 ? SUCCEEDED : Standing.after(fate().subList(0, facts));
    }

    /** Whether the body is this payment, exactly as the first {@code facts} of its fate leave it. A card's {@code customerId} is empty. */
    boolean matches(Body body, int facts, String customerId, String merchantId, String currency) {
        Standing standing = standing(facts);
        if (createdDigest == 0) createdDigest = body.created;
        return !id.isEmpty() && id.equals(body.id) && customerId.equals(body.from) && merchantId.equals(body.to)
                && amount == body.amount && fee == body.fee && currency.equals(body.currency)
                && body.created != 0 && createdDigest == body.created
                && standing.status().equals(body.status) && standing.amountRefunded(amount) == body.refunded
                && standing.amountDisputed(amount) == body.disputed
                && standing.split(amount, fee).equals(split(body.entries, customerId, merchantId));
    }

    private static Standing.@Nullable Split split(List<Body.Entry> entries, String customerId,
            String merchantId) {
        long customer = 0;
        long merchant = 0;
        long fees = 0;
        long disputes = 0;
        for (Body.Entry entry : entries) {
            if (customerId.isEmpty() ? entry.account().startsWith("processor:") : entry.account().equals(customerId))
                customer += entry.amount();
            else if (entry.account().equals(merchantId)) merchant += entry.amount();
            else if (entry.account().startsWith("fees:")) fees += entry.amount();
            else if (entry.account().startsWith("disputes:")) disputes += entry.amount();
            else
                return null;
        }
        return new Standing.Split(customer, merchant, fees, disputes);
    }

    @Override
    public String toString() {
        return "payment " + id + " (key " + new UUID(keyHigh, keyLow) + ", amount " + amount + ", fee " + fee
                + ", facts "
                + fate().subList(0, factsSent) + ")";
    }
}
