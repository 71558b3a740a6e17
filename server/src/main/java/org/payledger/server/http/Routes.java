package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;

/** The endpoints of a server. Add them all before it starts. */
public final class Routes {
    private final List<Route> routes = new ArrayList<>();

    public Routes get(String path, Permission permission, Handler handler) {
        return add(new Route(HttpMethod.GET, path, permission, Limits.BODY_BYTES, handler));
    }

    public Routes post(String path, Permission permission, Handler handler) {
        return add(new Route(HttpMethod.POST, path, permission, Limits.BODY_BYTES, handler));
    }

    /** Like {@link #post}, for bodies of up to {@link Limits#LARGE_BODY_BYTES}. */
    public Routes postLarge(String path, Permission permission, Handler handler) {
        return add(new Route(HttpMethod.POST, path, permission, Limits.LARGE_BODY_BYTES, handler));
    }

    public Routes delete(String path, Permission permission, Handler handler) {
        return add(new Route(HttpMethod.DELETE, path, permission, Limits.BODY_BYTES, handler));
    }

    public List<Route> all() {
        return List.copyOf(routes);
    }

    private Routes add(Route route) {
        if (routes.stream().anyMatch(other -> other.toString().equals(route.toString()))) {
            throw new IllegalArgumentException(route + " is already routed");
        }
        routes.add(route);
        return this;
    }
}
