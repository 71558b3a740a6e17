package org.payledger.ledger.protocol;

import java.util.List;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;

/**
 * An account as its home sees it.
 *
 * @param counters the totals over its links
 * @param balance of the home's own part, at the time that was asked for
 */
public record HomeView(int shard, String id, AccountKind kind, String currency, Home home, Sums sums,
        Counters counters, List<Link> links, Exact balance) {
    /** The links to parts that are not frozen. */
    public List<Link> activeLinks() {
        return links.isEmpty() ? links : links.stream().filter(link -> link.frozen() == null).toList();
    }

    public AccountDefinition definition() {
        return new AccountDefinition(id, kind, currency, home.openingBalance(), home.creditLimit());
    }
}
