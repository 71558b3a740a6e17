package org.payledger.tools.chaos.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.payledger.tools.chaos.history.Views.Entry;

/** Net amounts by name. A name whose net is zero is absent, so that equal effects compare equal. */
record Amounts(Map<String, Long> byName) {
    Amounts() {
        this(new HashMap<>(4));
    }

    static Amounts byAccount(Collection<Entry> entries) {
        var net = new Amounts();
        entries.forEach(entry -> net.add(entry.account(), entry.amount()));
        return net;
    }

    Amounts add(String name, long amount) {
        if (byName.merge(name, amount, Math::addExact) == 0) byName.remove(name);
        return this;
    }

    Amounts negated() {
        var negated = new Amounts();
        byName.forEach((name, amount) -> negated.add(name, -amount));
        return negated;
    }

    long of(String name) {
        return byName.getOrDefault(name, 0L);
    }

    boolean allZero() {
        return byName.isEmpty();
    }

    @Override
    public String toString() {
        return byName.toString();
    }
}
