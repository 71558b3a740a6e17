package org.payledger.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the endpoint for a request. A literal path wins over one with a placeholder. */
final class Router {
    record Match(Endpoint endpoint, String parameter) {}

    /** A path with one placeholder, between a prefix and a suffix. */
    private record Template(String prefix, String suffix, Map<HttpMethod, Endpoint> endpoints) {
        @Nullable
        String segmentOf(String path) {
            int end = path.length() - suffix.length();
            if (end <= prefix.length() || !path.startsWith(prefix) || !path.endsWith(suffix)) return null;
            int slash = path.indexOf('/', prefix.length());
            return slash >= 0 && slash < end ? null : path.substring(prefix.length(), end);
        }
    }

    private final Map<String, Map<HttpMethod, Endpoint>> literals = new HashMap<>();
    private final List<Template> templates = new ArrayList<>();
    private final Endpoint unmatched;

    Router(Routes routes, MeterRegistry registry) {
        Map<String, Map<HttpMethod, Endpoint>> byPath = new LinkedHashMap<>();
        for (Route route : routes.all()) {
            byPath.computeIfAbsent(route.path(), _ -> new LinkedHashMap<>())
                    .put(route.method(), new Endpoint(route, registry));
        }
        byPath.forEach((path, endpoints) -> {
            int open = path.indexOf('{');
            if (open != path.lastIndexOf('{')) throw new IllegalArgumentException(path + " has several placeholders");
            if (open < 0) {
                literals.put(path, endpoints);
            } else {
                templates.add(new Template(path.substring(0, open), path.substring(path.indexOf('}') + 1), endpoints));
            }
        });
        unmatched = new Endpoint(new Route(HttpMethod.valueOf("ANY"), "unmatched", Permission.PUBLIC, 0, _ -> {
            throw new IllegalStateException("an unmatched request was dispatched");
        }), registry);
    }

    /** Stands in for requests that match no route, in metrics. */
    Endpoint unmatched() {
        return unmatched;
    }

    Match match(HttpMethod method, String uri) {
        String path = pathOf(uri);
        Map<HttpMethod, Endpoint> endpoints = literals.get(path);
        if (endpoints != null) return new Match(choose(endpoints, method), "");
        for (Template template : templates) {
            String segment = template.segmentOf(path);
            if (segment != null) return new Match(choose(template.endpoints(), method), decode(segment));
        }
        throw new Problem(404, "not_found", "there is no endpoint at " + Problem.quote(path));
    }

    /** The value of the {@code Allow} header that must accompany a 405 for this target. */
    String allowed(String uri) {
        String path = pathOf(uri);
        Map<HttpMethod, Endpoint> endpoints = literals.containsKey(path)
                ? literals.get(path)
                : templates.stream().filter(t -> t.segmentOf(path) != null).findFirst().orElseThrow().endpoints();
        return names(endpoints);
    }

    private static String pathOf(String uri) {
        int query = uri.indexOf('?');
        String path = query < 0 ? uri : uri.substring(0, query);
        if (path.startsWith("/")) return path;
        int authority = path.indexOf("://");
        int slash = authority < 0 ? -1 : path.indexOf('/', authority + 3);
        return slash < 0 ? path : path.substring(slash);
    }

    private static Endpoint choose(Map<HttpMethod, Endpoint> endpoints, HttpMethod method) {
        Endpoint endpoint = endpoints.get(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method);
        if (endpoint == null) throw new Problem(405, "method_not_allowed", "this path takes " + names(endpoints));
        return endpoint;
    }

    private static String names(Map<HttpMethod, Endpoint> endpoints) {
        return endpoints.keySet().stream().map(HttpMethod::name).collect(Collectors.joining(", "));
    }

    private static String decode(String segment) {
        if (segment.indexOf('%') < 0) return segment;
        try {
            return new QueryStringDecoder(segment).path();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid("the path has a malformed percent escape");
        }
    }
}
