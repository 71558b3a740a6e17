package org.payledger.ledger.model;

import java.util.List;

/** An amount for one account. Credits are positive. */
public record Leg(String account, String currency, long amount) {
    /** Whether the legs sum to zero in each currency. */
    public static boolean balanced(List<Leg> legs) {
        for (int i = 0; i < legs.size(); i++) {
            if (i > 0 && legs.get(i).currency.equals(legs.get(i - 1).currency)) continue;
            long net = 0;
            for (int j = 0; j < legs.size(); j++) {
                Leg other = legs.get(j);
                if (other.currency.equals(legs.get(i).currency)) net = Math.addExact(net, other.amount);
            }
            if (net != 0) return false;
        }
        return true;
    }
}
