package org.payledger.ledger.model;

import java.util.List;

/** An amount for one account. Credits are positive. */
public record Leg(String account, String currency, long amount) {
    /** Whether the legs sum to zero in each currency. */
    public static boolean balanced(List<Leg> legs) {
        for (Leg leg : legs) {
            long net = 0;
            for (Leg other : legs) {
                if (other.currency.equals(leg.currency)) net = Math.addExact(net, other.amount);
            }
            if (net != 0) return false;
        }
        return true;
    }
}
