package org.payledger.tools.processor.model;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.payledger.tools.processor.model.Fact.Kind;

/**
 * Decides each charge's fate from a seed. Every rate is a probability.
 *
 * @param failed a charge's first attempt fails
 * @param refunded a collected charge is refunded, in whole or in part
 * @param disputed a collected charge is disputed
 * @param twist each further turn: success after failure, another refund or dispute, a refund that fails, a verdict
 */
public record Fates(long seed, double failed, double refunded, double disputed, double twist) {
    private static final int MAX_PER_PART = 4;

    /** The benchmark's mix: per charge, one success, 0.05 refunds and 0.005 opened disputes. */
    public static Fates standard(long seed) {
        return new Fates(seed, 0, 0.05, 0.005, 0);
    }

    /** Every kind of fate, the odd ones rarely. */
    public static Fates calm(long seed) {
        return new Fates(seed, 0.02, 0.05, 0.005, 0.1);
    }

    /** Every kind of fate, often. */
    public static Fates eventful(long seed) {
        return new Fates(seed, 0.06, 0.12, 0.04, 0.45);
    }

    /** All that will happen to the charge, in the order in which it happens. Never empty. */
    public List<Fact> of(Charge charge) {
        return of(hash(charge.reference()), charge.amount());
    }

    /** The same for a charge of this amount, with a random number in place of its name. */
    public List<Fact> of(long chance, long charged) {
        var random = new SplittableRandom(chance);
        var facts = new ArrayList<Fact>(2);
        if (random.nextDouble() < failed) {
            facts.add(new Fact(Kind.PAYMENT_FAILED, "", charged));
            if (random.nextDouble() >= twist) return facts;
        }
        facts.add(new Fact(Kind.PAYMENT_SUCCEEDED, "", charged));
        long unrefunded = charged;
        for (int n = 0; n < MAX_PER_PART && unrefunded > 0 && random.nextDouble() < (n == 0 ? refunded : twist); n++) {
            String id = id("re_", random);
            long amount = random.nextInt(3) == 0 ? unrefunded : random.nextLong(unrefunded) + 1;
            facts.add(new Fact(Kind.REFUND_SUCCEEDED, id, amount));
            if (random.nextDouble() < twist / 2) facts.add(new Fact(Kind.REFUND_FAILED, id, amount));
            else
                unrefunded -= amount;
        }
        for (int n = 0; n < MAX_PER_PART && random.nextDouble() < (n == 0 ? disputed : twist / 2); n++) {
            // A cardholder may dispute the whole charge even after a refund.
            dispute(id("dp_", random), random.nextBoolean() ? charged : random.nextLong(charged) + 1,
                    random, facts);
        }
        return facts;
    }

    private void dispute(String id, long amount, SplittableRandom random, List<Fact> facts) {
        facts.add(new Fact(Kind.DISPUTE_OPENED, id, amount));
        if (random.nextDouble() < twist) facts.add(new Fact(Kind.DISPUTE_LOST, id, amount));
        if (random.nextDouble() < twist) facts.add(new Fact(Kind.DISPUTE_WON, id, amount));
    }

    private static String id(String prefix, SplittableRandom random) {
        return prefix + HexFormat.of().toHexDigits(random.nextLong());
    }

    /** FNV-1a, started from the seed. */
    private long hash(String text) {
        long hash = 0xcbf29ce484222325L ^ seed;
        for (int i = 0; i < text.length(); i++) {
            hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
        }
        return hash;
    }
}
