package org.payledger.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.ClockTolerance;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** The operator's word that the clocks are right. Ledger time then follows them however far, and holds go by them across a stop. */
public final class TimeRoutes {
    private static final long TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

    private TimeRoutes() {}

    /** @param dateMicros the nodes' clocks, which must agree with the operator's, since the move cannot be undone */
    public static void addTo(Routes routes, LongSupplier dateMicros) {
        routes.post("/v1/cluster/time", Permission.ADMIN, Logged.ADVANCE_TIME, request -> {
            Fields body = request.fields("to", "clock");
            long to = Times.parse(body.string("to"), "to");
            long date = dateMicros.getAsLong();
            if (to > date + TOLERANCE_MICROS) throw body.invalid("to", "is ahead of the nodes' clocks");
            Gateway gateway = request.gateway();
            Act act = Act.by(request.actor(), request.action(), Times.format(Math.min(to, date)));
            // Time moves first, so that no write gets an old date once its shard has stopped waiting.
            return (body.has("clock") ? check(gateway, to, date, body) : completedFuture(false))
                    .thenCompose(areRight -> logUnlessIdle(gateway, act, areRight, to)
                            .thenCompose(_ -> gateway.advanceTime(Math.min(to, date)))
                            .thenCompose(
                                    time -> areRight
                                            ? confirm(gateway, body).thenApply(_ -> time)
                                            : completedFuture(time)))
                    .thenApply(time -> {
                        String clock = Times.format(dateMicros.getAsLong());
                        return Response.json(200, json -> json.startObject().field("time", Times.format(time))
                                .field("clock", clock).endObject());
                    });
        });
    }

    /** A caller reads the nodes' clock by sending a past time, which changes nothing. */
    private static CompletableFuture<Void> logUnlessIdle(Gateway gateway, Act act, boolean confirms, long to) {
        return gateway.statuses()
                .thenCompose(shards -> confirms || shards.stream().anyMatch(shard -> shard.clock() < to)
                        ? gateway.log(act).thenAccept(_ -> {})
                        : completedFuture(null));
    }

    private static CompletableFuture<Void> confirm(Gateway gateway, Fields body) {
        return gateway.confirmClocksUnlessAhead().thenAccept(ahead -> {
            if (!ahead.isEmpty())
                throw body.invalid("to", "is far behind the clocks of the shards " + ahead + "; correct those first");
        });
    }

    /** Whether the clocks are right. The caller read its own clock after it was told the nodes', so no delay can hide that those are behind. */
    private static CompletableFuture<Boolean> check(Gateway gateway, long to, long date, Fields body) {
        long ahead = to - Math.min(date, Times.parse(body.string("clock"), "clock"));
        if (ClockTolerance.allows(ahead)) return completedFuture(true);
        return gateway.statuses().thenApply(shards -> {
            if (shards.stream().allMatch(shard -> shard.uncheckedLeapMicros() == null)) return false;
            throw body.invalid("to", "is " + TimeUnit.MICROSECONDS.toSeconds(Math.abs(ahead)) + " s "
                    + (ahead > 0 ? "ahead of" : "behind") + " the nodes' clocks; correct whichever is wrong");
        });
    }
}
