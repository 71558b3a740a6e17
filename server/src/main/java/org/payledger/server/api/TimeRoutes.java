package org.payledger.server.api;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** The operator's way to move ledger time to clocks that are too far ahead for it to follow by itself. */
public final class TimeRoutes {
    private static final long TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

    private TimeRoutes() {}

    /** @param dateMicros the nodes' clocks, which must agree with the operator's, since the move cannot be undone */
    public static void addTo(Routes routes, LongSupplier dateMicros) {
        routes.post("/v1/cluster/time", Permission.ADMIN, request -> {
            Fields body = request.fields("to");
            long to = Times.parse(body.string("to"), "to");
            long date = dateMicros.getAsLong();
            if (to > date + TOLERANCE_MICROS) throw body.invalid("to", "is ahead of the nodes' clocks");
            return request.gateway().advanceTime(Math.min(to, date)).thenApply(time -> Response.json(200,
                    json -> json.startObject().field("time", Times.format(time)).endObject()));
        });
    }
}
