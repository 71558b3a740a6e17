package org.payledger.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The nodes to which the cluster asks busy clients to send each {@linkplain Targets target}, by {@code clients/contract}. Immutable. */
final class Gateways {
    static final Gateways NONE = new Gateways("", -1, List.of(), new int[0]);
    static final int NO_GATEWAY = -1;
    private static final int MOST = 128;

    private final String cluster;
    private final long version;
    private final List<URI> urls;
    private final int[] byTarget;

    private Gateways(String cluster, long version, List<URI> urls, int[] byTarget) {
        this.cluster = cluster;
        this.version = version;
        this.urls = urls;
        this.byTarget = byTarget;
    }

    /**
     * What is known after an answer to {@code GET /v1/routes}. A client that reaches a node by another URL than its own is
     * behind a proxy, and must stay there.
     *
     * @param given whether the application named that URL. No other may say which cluster this is
     */
    Gateways after(URI from, boolean given, JsonNode routes) {
        long said = routes.path("version").longValue(-1);
        if (isOwn(routes) ? said <= version : !given) return this;
        if (!Transport.locate(from, "").toString().equals(routes.path("url").stringValue(""))) return this;
        List<URI> named = new ArrayList<>();
        int[] table = new int[Targets.COUNT];
        Arrays.fill(table, NO_GATEWAY);
        for (JsonNode gateway : routes.path("gateways")) {
            URI url = parse(gateway.path("url").stringValue(""));
            if (url == null || !from.getScheme().equals(url.getScheme()) || named.size() == MOST) continue;
            Targets.forEachIn(gateway.path("slots"), target -> {
                if (table[target] == NO_GATEWAY) table[target] = named.size();
            });
            named.add(url);
        }
        return new Gateways(routes.path("cluster").stringValue(""), said, List.copyOf(named), table);
    }

    /** Only so many of them, from a place on. They share the others' targets. */
    Gateways only(int count, int first) {
        if (count >= urls.size()) return this;
        List<URI> kept = IntStream.range(0, count).mapToObj(place -> urls.get((first + place) % urls.size())).toList();
        int[] table = new int[byTarget.length];
        Arrays.setAll(table, target -> {
            if (byTarget[target] == NO_GATEWAY) return NO_GATEWAY;
            int place = Math.floorMod(byTarget[target] - first, urls.size());
            return place < count ? place : Math.floorMod(Targets.mix(target), count);
        });
        return new Gateways(cluster, version, kept, table);
    }

    /** Whether an answer is from this cluster. A gateway's address may have gone to another. */
    boolean isOwn(JsonNode routes) {
        return cluster.equals(routes.path("cluster").stringValue(""));
    }

    List<URI> urls() {
        return urls;
    }

    /** The place in {@link #urls} of a target's gateway. */
    int of(int target) {
        return target == Targets.ANY || urls.isEmpty() ? NO_GATEWAY : byTarget[target];
    }

    private static @Nullable URI parse(String url) {
        try {
            URI parsed = new URI(url);
            return parsed.getHost() == null ? null : parsed;
        } catch (URISyntaxException e) {
            return null;
        }
    }
}
