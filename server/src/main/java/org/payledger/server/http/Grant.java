package org.payledger.server.http;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;

/** All that an API key may do. */
record Grant(Permission role, Set<Scope> scopes, int maxInFlight) {
    /** @throws Problem unless it has the role, or one of the scopes that may stand in for that */
    void require(Permission needed, Collection<Scope> instead) {
        if (role.includes(needed) || !Collections.disjoint(scopes, instead)) return;
        // A key with no scopes gets the words that it always got.
        throw needed.lacking(scopes.isEmpty() || instead.isEmpty()
                ? ""
                : instead.stream().sorted().map(Scope::word)
                        .collect(Collectors.joining(" or ", ", or one with the scope ", "")));
    }
}
