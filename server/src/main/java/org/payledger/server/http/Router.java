package org.payledger.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.prometheus.metrics.model.registry.Collector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the endpoint for a request. A literal path wins over one with a placeholder. */
final class Router {
    private static final Response NOTHING = new Response(200, "text/plain", new byte[0]);

    /** A path with one placeholder, between a prefix and a suffix. */
    private record Template(String prefix, String suffix, Map<HttpMethod, Endpoint> endpoints) {
        boolean matches(String path) {
            int end = path.length() - suffix.length();
            if (end <= prefix.length() || !path.startsWith(prefix) || !path.endsWith(suffix)) return false;
            int slash = path.indexOf('/', prefix.length());
            return slash < 0 || slash >= end;
        }

        String segmentOf(String path) {
            return path.substring(prefix.length(), path.length() - suffix.length());
        }
    }

    private final Map<String, Map<HttpMethod, Endpoint>> literals = new HashMap<>();
    private final List<Template> templates = new ArrayList<>();
    private final Endpoint unmatched;

    Router(Routes routes, PrometheusMeterRegistry registry) {
        Map<String, Map<HttpMethod, Endpoint>> byPath = new LinkedHashMap<>();
        for (Route route : routes.all()) {
            byPath.computeIfAbsent(route.path(), _ -> new LinkedHashMap<>())
                    .put(route.method(), new Endpoint(route, registry));
        }
        byPath.put("*", new LinkedHashMap<>());
        byPath.forEach((path, endpoints) -> {
            endpoints.put(HttpMethod.OPTIONS, new Endpoint(options(path, endpoints), registry));
            int open = path.indexOf('{');
            if (open != path.lastIndexOf('{')) throw new IllegalArgumentException(path + " has several placeholders");
            if (open < 0) {
                literals.put(path, endpoints);
            } else {
                templates.add(new Template(path.substring(0, open), path.substring(path.indexOf('}') + 1), endpoints));
            }
        });
        unmatched = new Endpoint(
                new Route(HttpMethod.valueOf("ANY"), "unmatched", Permission.PUBLIC, 0, _ -> Lane.PUBLIC, true, _ -> {
                    throw new IllegalStateException("an unmatched request was dispatched");
                }), registry);
        List<Endpoint> all = Stream.concat(Stream.of(unmatched),
                byPath.values().stream().flatMap(endpoints -> endpoints.values().stream())).toList();
        Collector latencies = () -> Endpoint.latencies(all);
        registry.getPrometheusRegistry().register(latencies);
    }

    /** Stands in for requests that match no route, in metrics. */
    Endpoint unmatched() {
        return unmatched;
    }

    /** Gives a request its endpoint, parameter and lane. */
    void match(Exchange exchange) {
        exchange.uri = exchange.head().uri();
        String path = pathOf(exchange.uri);
        Map<HttpMethod, Endpoint> endpoints = literals.get(path);
        if (endpoints == null) {
            Template template = templateOf(path);
            endpoints = template.endpoints();
            exchange.parameter = Query.decodeSegment(template.segmentOf(path));
        }
        exchange.endpoint = choose(endpoints, exchange.head().method());
        exchange.lane = exchange.endpoint.route().lane().apply(exchange.uri);
        Route route = exchange.endpoint.route();
        // A webhook's query is no part of what is signed, and is the only way to mark one for a gateway.
        if (!route.readsQuery() && route.permission() != Permission.PUBLIC) exchange.query();
    }

    /** The answer to a request that is refused for its head. A 405 must say which methods are allowed. */
    Response refusal(Problem problem, Head head) {
        if (problem.status() != 405) return problem.response();
        String path = pathOf(head.uri());
        Map<HttpMethod, Endpoint> endpoints = literals.get(path);
        return problem.response().withHeader("Allow",
                names(endpoints != null ? endpoints : templateOf(path).endpoints()));
    }

    private Template templateOf(String path) {
        for (Template template : templates) {
            if (template.matches(path)) return template;
        }
        throw new Problem(404, "not_found", "there is no endpoint at " + Problem.quote(path));
    }

    /** HAProxy checks health with OPTIONS unless told otherwise, so there it has the status that GET would have. */
    private static Route options(String path, Map<HttpMethod, Endpoint> endpoints) {
        Response allowed = NOTHING.withHeader("Allow", names(endpoints));
        Endpoint health = path.equals("/health") ? endpoints.get(HttpMethod.GET) : null;
        return new Route(HttpMethod.OPTIONS, path, Permission.PUBLIC, Limits.BODY_BYTES, _ -> Lane.PUBLIC, true,
                request -> health == null
                        ? allowed.now()
                        : health.route().handler().handle(request).thenApply(_ -> allowed));
    }

    private static String pathOf(String uri) {
        int query = uri.indexOf('?');
        String path = query < 0 ? uri : uri.substring(0, query);
        if (path.startsWith("/")) return path;
        int authority = path.indexOf("://");
        int slash = authority < 0 ? -1 : path.indexOf('/', authority + 3);
        if (slash < 0) return authority < 0 ? path : "/";
        return path.substring(slash);
    }

    private static Endpoint choose(Map<HttpMethod, Endpoint> endpoints, HttpMethod method) {
        Endpoint endpoint = endpoints.get(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method);
        if (endpoint == null) throw new Problem(405, "method_not_allowed", "this path takes " + names(endpoints));
        return endpoint;
    }

    private static String names(Map<HttpMethod, Endpoint> endpoints) {
        return Stream.concat(endpoints.keySet().stream(), Stream.of(HttpMethod.OPTIONS)).distinct()
                .map(method -> method.equals(HttpMethod.GET) ? "GET, HEAD" : method.name())
                .collect(Collectors.joining(", "));
    }
}
