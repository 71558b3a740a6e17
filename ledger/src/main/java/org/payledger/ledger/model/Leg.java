package org.payledger.ledger.model;

import java.util.ArrayList;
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

    /** For each account whose amount differs, its amount in one list less that in another. Each names it at most once. */
    public static List<Leg> difference(List<Leg> legs, List<Leg> less) {
        List<Leg> changes = new ArrayList<>();
        for (Leg leg : legs) {
            int other = indexOf(less, leg.account);
            long amount = leg.amount - (other < 0 ? 0 : less.get(other).amount);
            if (amount != 0) changes.add(new Leg(leg.account, leg.currency, amount));
        }
        for (Leg leg : less) {
            if (leg.amount != 0 && indexOf(legs, leg.account) < 0)
                changes.add(new Leg(leg.account, leg.currency, -leg.amount));
        }
        return changes;
    }

    /** The index of an account's leg, or -1. */
    public static int indexOf(List<Leg> legs, String account) {
        for (int i = 0; i < legs.size(); i++) {
            if (legs.get(i).account.equals(account)) return i;
        }
        return -1;
    }
}
