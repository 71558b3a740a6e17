package org.payledger.server.api;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.InstantSource;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.http.Routes;

/** The production routes of {@link ApiServer} that a simulated node serves. */
public final class SimulatedRoutes {
    private SimulatedRoutes() {}

    public static Routes of(ApiKeys keys, InstantSource clock, PrometheusMeterRegistry registry) {
        var routes = new Routes();
        new WriteRoutes(new Traffic(registry)).addTo(routes);
        new KeyRoutes(keys, clock).addTo(routes);
        return routes;
    }
}
