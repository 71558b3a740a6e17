package org.payledger.server.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.payledger.net.Network;
import org.payledger.server.cluster.Question.Pong;

/**
 * Hands the map down to the nodes that were numbered before this one. One that was down while others were added cannot ask
 * them, and if all that it knows are lost, it would force a quorum without their word. So each node calls its elders, the
 * removed ones too, as far as the nearest that is present and answers. That one does the same, so the calls reach every
 * running node, whichever are lost. It all runs on one loop.
 */
final class Elders {
    private final Network network;
    private final Maps maps;
    private final long timeoutMillis;
    /** A removed node that has been forced may ping no node that runs. */
    private final BiConsumer<Integer, Long> fetchIfLater;
    private final Set<Integer> asked = new HashSet<>();
    /** Those that have answered since the last round began. */
    private final Set<Integer> answered = new HashSet<>();
    /** How many present nodes the last round went past or to. It doubles while none of them answers. */
    private int reach;

    Elders(Network network, Maps maps, long timeoutMillis, BiConsumer<Integer, Long> fetchIfLater) {
        this.fetchIfLater = fetchIfLater;
        this.network = network;
        this.maps = maps;
        this.timeoutMillis = timeoutMillis;
    }

    void callRound() {
        ClusterMap map = maps.current();
        List<Member> nearestFirst = map.members().subList(0, network.self()).reversed();
        Set<Integer> running = Set.copyOf(answered);
        answered.clear();
        int limit = Math.max(1, 2 * reach);
        reach = 0;
        for (Member elder : nearestFirst) {
            if (elder.state() == Member.State.REMOVED) {
                if (!map.hasAddressOf(elder)) call(elder.id());
                continue;
            }
            call(elder.id());
            // One that has yet to start may pass nothing on.
            if (map.mayNeverHaveStarted(elder.id())) continue;
            if (++reach == limit || running.contains(elder.id())) return;
        }
    }

    private void call(int node) {
        if (!asked.add(node)) return;
        // This ping names no version, so the map goes there only once.
        new Question.Ping(0).ask(network, node, timeoutMillis, Pong.class).whenComplete((pong, failure) -> {
            asked.remove(node);
            if (failure != null) return;
            answered.add(node);
            fetchIfLater.accept(node, pong.mapVersion());
            if (pong.mapVersion() < maps.current().version()) offerTo(node);
        });
    }

    /** Brings the map to a node that may be unable to fetch it. */
    void offerTo(int node) {
        if (maps.mayOffer(network.self()))
            new Question.Offer(maps.current()).ask(network, node, timeoutMillis, Pong.class);
    }
}
