package org.payledger.server.api;

import org.payledger.ledger.model.Act;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** The operator's word that the requests which a restore or a forced quorum lost have all been sent again. */
public final class ResendingRoutes {
    public static final String PATH = "/v1/cluster/resending";

    private ResendingRoutes() {}

    public static void addTo(Routes routes) {
        routes.delete(PATH, Permission.ADMIN, Logged.END_RESENDING, request -> request.gateway()
                .log(Act.by(request.actor(), request.action(), "cluster"))
                .thenCompose(_ -> request.gateway().endResending())
                .thenApply(ended -> Response.json(200, json -> json.startObject().field("ended", ended).endObject())));
    }
}
