package org.payledger.ledger.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
        Map<String, Leg> net = new LinkedHashMap<>();
        legs.forEach(leg -> net.put(leg.account, leg));
        for (Leg leg : less) {
            Leg first = net.get(leg.account);
            net.put(leg.account, new Leg(leg.account, leg.currency, (first == null ? 0 : first.amount) - leg.amount));
        }
        return net.values().stream().filter(leg -> leg.amount != 0).toList();
    }
}
