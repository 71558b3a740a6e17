package org.payledger.ledger.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.ledger.model.AccountKind;

/**
 * What a read of a balance needs from an account's home: the sums that it knows, and where to find the rest.
 *
 * @param balance like {@code held}, over the home and the frozen parts
 * @param parts how many there are, the home among them
 * @param active how many of them must be visited
 * @param route their stops, encoded, since a gateway may only pass them on
 * @param storedPending like {@code balance}, but null in place of zero
 */
public record Outline(AccountKind kind, String currency, Home home, Exact balance, Exact held, int parts, int active,
        byte[] route, @Since(6) @Nullable Exact storedPending) {
    private static final Codec<Route> ROUTES = Codec.of(Route.class);
    private static final byte[] NO_ROUTE = new byte[0];

    /** An active part, with its home's side of their counters. */
    public record Stop(int shard, Counters counters) {}

    private record Route(List<Stop> stops) {}

    /** @param expired how much of what the home's own part holds is for holds that have expired */
    public static Outline of(HomeView view, Exact expired) {
        Sums known = view.sums();
        List<Stop> stops = new ArrayList<>(view.links().size());
        for (Link link : view.links()) {
            Link.Frozen frozen = link.frozen();
            if (frozen == null) {
                stops.add(new Stop(link.shard(), link.counters()));
            } else {
                known = known.plus(frozen.sums());
            }
        }
        return new Outline(view.kind(), view.currency(), view.home(), known.balance(), known.held().subtract(expired),
                view.links().size() + 1, stops.size(), stops.isEmpty() ? NO_ROUTE : ROUTES.encode(new Route(stops)),
                known.pending().orNull());
    }

    public Exact pending() {
        return storedPending == null ? Exact.ZERO : storedPending;
    }

    public List<Stop> stops() {
        return route.length == 0 ? List.of() : ROUTES.decode(route).stops;
    }

    /** With the sums of the active parts added, so that no stop is left. */
    public Outline completed(Exact activeBalance, Exact activeHeld, Exact activePending) {
        return new Outline(kind, currency, home, balance.add(activeBalance), held.add(activeHeld), parts, active,
                NO_ROUTE, pending().add(activePending).orNull());
    }
}
