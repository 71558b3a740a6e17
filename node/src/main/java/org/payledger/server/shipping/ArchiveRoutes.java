package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.StringJoiner;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.model.Act;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.api.ClusterApi;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Routes;
import org.payledger.server.objects.Location;
import org.payledger.server.routing.BackgroundGateway;

/** The endpoints that set a running cluster's archive. Each may be sent again, and answers with the new map. */
public final class ArchiveRoutes {
    public static final String PATH = "/v1/cluster/archive";

    private ArchiveRoutes() {}

    public static void addTo(Routes routes, Archiver archiver, ClusterApi cluster, Maps maps,
            BackgroundGateway background) {
        routes.post(PATH, Permission.ADMIN, Logged.ARCHIVE_SET, request -> {
            ClusterMap known = maps.current();
            ArchiveChanges asked = changesIn(request.fields("location", "restore_days", "hot_days", "spare"),
                    known.archive() == null);
            Act act = Act.by(request.actor(), request.action(), describe(asked));
            return asked.prepare(archiver, known, background).thenCompose(change -> cluster.change(act, change));
        });
        routes.delete(PATH, Permission.ADMIN, Logged.ARCHIVE_TURN_OFF, request -> {
            request.query();
            Act act = Act.by(request.actor(), request.action(), "cluster");
            return background.call(gateway -> maps.current().archive() == null
                    ? completedFuture(false)
                    : Evictor.hasEvicted(gateway.calls)).thenCompose(evicted -> {
                        if (evicted) throw new Problem(422, "cluster_change_refused", ArchiveChanges.HAS_HISTORY);
                        return cluster.change(act, ArchiveChanges::turnOff);
                    });
        });
    }

    private static String describe(ArchiveChanges asked) {
        StringJoiner words = new StringJoiner(", ");
        if (asked.location() != null) words.add(asked.location());
        if (asked.restoreDays() != null) words.add("restore_days " + asked.restoreDays());
        if (asked.hotDays() != null) words.add("hot_days " + asked.hotDays());
        if (asked.spare() != null) words.add("spare " + asked.spare());
        return words.toString();
    }

    private static ArchiveChanges changesIn(Fields body, boolean needsLocation) {
        Integer days = body.has("restore_days")
                ? (int) body.integer("restore_days", 1, ArchiveSettings.MAX_RESTORE_DAYS)
                : null;
        Integer hotDays = body.has("hot_days") ? (int) body.integer("hot_days", 0, ArchiveSettings.FOR_EVER) : null;
        String spare = !body.has("spare") || body.is("spare", ArchiveChanges.NO_SPARE)
                ? body.optionalString("spare")
                : locationIn(body, "spare");
        return new ArchiveChanges(needsLocation || body.has("location") ? locationIn(body, "location") : null, days,
                hotDays, spare);
    }

    private static String locationIn(Fields body, String name) {
        String location = body.string(name);
        if (!Location.isBucket(location) && !location.startsWith("/"))
            throw body.invalid(name, "must be s3://bucket/prefix, or a directory's whole path");
        try {
            return new Location(location).text();
        } catch (IllegalArgumentException e) {
            throw body.invalid(name, "is wrong: " + e.getMessage());
        }
    }
}
