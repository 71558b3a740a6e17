package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The endpoints of a server. Add them all before it starts. */
public final class Routes {
    private final List<Route> routes = new ArrayList<>();
    private final Map<Class<?>, Object> provided = new HashMap<>();

    public Routes get(String path, Permission permission, Handler handler) {
        return add(HttpMethod.GET, path, permission, Logged.NO, Limits.BODY_BYTES, true, handler);
    }

    /** Like {@link #get}, for requests that do not all go in the lane that their permission implies. */
    public Routes get(String path, Permission permission, Function<String, Lane> laneOfTarget, Handler handler) {
        return add(new Route(HttpMethod.GET, path, permission, Limits.BODY_BYTES, laneOfTarget, true, handler));
    }

    /** A read of many rows. */
    public Routes list(String path, Handler handler) {
        return get(path, Permission.READ, _ -> Lane.LISTS, handler);
    }

    public Routes post(String path, Permission permission, Logged logged, Handler handler) {
        return add(HttpMethod.POST, path, permission, logged, Limits.BODY_BYTES, false, handler);
    }

    /** A write that a key without the permission may make if it has the right one of some scopes. */
    public Routes write(String path, Permission permission, Set<Scope> scopes, Logged logged, int maxBodyBytes,
            Handler handler) {
        return add(
                new Route(HttpMethod.POST, path, permission, scopes, logged, maxBodyBytes, _ -> Lane.WRITES, false,
                        handler));
    }

    /** Like {@link #post}, for a request that has no fields, and at most the query parameters named. */
    public Routes postBare(String path, Permission permission, Logged logged, Handler handler, String... parameters) {
        return add(HttpMethod.POST, path, permission, logged, Limits.BODY_BYTES, true, bare(handler, parameters));
    }

    /** Like {@link #post}, for bodies of up to {@link Limits#LARGE_BODY_BYTES}. */
    public Routes postLarge(String path, Permission permission, Logged logged, Handler handler) {
        return add(HttpMethod.POST, path, permission, logged, Limits.LARGE_BODY_BYTES, false, handler);
    }

    /** A request whose body is a stream of calls to the other routes, and whose response is their answers. */
    public Routes stream(String path, Permission permission) {
        return add(new Route(HttpMethod.POST, path, permission, Limits.LARGE_BODY_BYTES, _ -> Lane.READS, false,
                Route.STREAM));
    }

    public Routes delete(String path, Permission permission, Logged logged, Handler handler) {
        return add(HttpMethod.DELETE, path, permission, logged, Limits.BODY_BYTES, true, bare(handler));
    }

    public List<Route> all() {
        return List.copyOf(routes);
    }

    /** Leaves something for the endpoints that are added later. */
    public <T> void provide(Class<T> type, T value) {
        provided.put(type, value);
    }

    public <T> Optional<T> provided(Class<T> type) {
        return Optional.ofNullable(type.cast(provided.get(type)));
    }

    private static Handler bare(Handler handler, String... parameters) {
        return request -> {
            request.query(parameters);
            if (request.bodyLength() > 0) request.fields();
            return handler.handle(request);
        };
    }

    private Routes add(HttpMethod method, String path, Permission permission, Logged logged, int maxBodyBytes,
            boolean readsQuery, Handler handler) {
        boolean reads = method.equals(HttpMethod.GET);
        Lane lane = switch (permission) {
            case PUBLIC -> reads ? Lane.PUBLIC : Lane.NOTIFICATIONS;
            // The one such request that is not a GET takes a snapshot, which visits every shard.
            case READ -> reads ? Lane.READS : Lane.LISTS;
            case PAYMENTS, WRITE -> Lane.WRITES;
            case ADMIN -> Lane.OPERATIONS;
        };
        return add(new Route(method, path, permission, Set.of(), logged, maxBodyBytes, _ -> lane, readsQuery, handler));
    }

    private Routes add(Route route) {
        if (routes.stream().anyMatch(other -> other.toString().equals(route.toString()))) {
            throw new IllegalArgumentException(route + " is already routed");
        }
        routes.add(route);
        return this;
    }
}
