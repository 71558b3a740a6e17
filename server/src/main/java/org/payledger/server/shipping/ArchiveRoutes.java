package org.payledger.server.shipping;

import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterApi;
import org.payledger.server.cluster.Maps;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Routes;
import org.payledger.server.objects.Location;

/** The endpoints that set a running cluster's archive. Each may be sent again, and answers with the new map. */
public final class ArchiveRoutes {
    public static final String PATH = "/v1/cluster/archive";

    private ArchiveRoutes() {}

    public static void addTo(Routes routes, Archiver archiver, ClusterApi cluster, Maps maps) {
        routes.post(PATH, Permission.ADMIN, request -> {
            ArchiveSettings settings = settingsOf(request.fields("location", "restore_days"), maps.current().archive());
            return archiver.tryOut(settings).exceptionally(failure -> {
                throw new Problem(422, "cluster_change_refused",
                        "the node cannot write to the archive: " + Destination.reasonOf(failure));
            }).thenCompose(_ -> cluster.change(map -> map.withArchive(settings)));
        });
        routes.delete(PATH, Permission.ADMIN, request -> {
            request.query();
            return cluster.change(map -> map.withArchive(null));
        });
    }

    /** What is left out stays as it is. */
    private static ArchiveSettings settingsOf(Fields body, @Nullable ArchiveSettings old) {
        int days = old == null ? ArchiveSettings.DEFAULT_RESTORE_DAYS : old.restoreDays();
        if (body.has("restore_days")) days = (int) body.integer("restore_days", 1, ArchiveSettings.MAX_RESTORE_DAYS);
        if (old != null && !body.has("location")) return new ArchiveSettings(old.location(), days);
        String location = body.string("location");
        if (!Location.isBucket(location) && !location.startsWith("/"))
            throw body.invalid("location", "must be s3://bucket/prefix, or a directory's whole path");
        try {
            return new ArchiveSettings(location, days);
        } catch (IllegalArgumentException e) {
            throw body.invalid("location", "is wrong: " + e.getMessage());
        }
    }
}
