package org.payledger.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The open streams, and which of them is nearest to each {@linkplain Targets target}. It may be out of date, which costs a hop. */
final class Destinations {
    static final Destinations NONE = new Destinations(List.of(), List.of(), Gateways.NONE);

    private final List<Stream> streams;
    private final List<JsonNode> led;
    private final Gateways gateways;
    private final @Nullable Stream[] byTarget;
    /** By shard, the streams to its leader. Two fifths of the usual calls name only a shard, which is too much for one. */
    private final List<List<Stream>> toLeader = new ArrayList<>();

    /**
     * @param led the ranges of slots that each stream's node leads, or nothing if calls are not to go to leaders
     * @param gateways those that calls are to go to
     */
    Destinations(List<Stream> streams, List<JsonNode> led, Gateways gateways) {
        this.streams = List.copyOf(streams);
        this.led = led;
        this.gateways = gateways;
        byTarget = new Stream[led.isEmpty() && gateways.urls().isEmpty() ? 0 : Targets.COUNT];
        int[] claims = new int[byTarget.length];
        for (int i = 0; i < led.size(); i++) {
            Stream stream = streams.get(i);
            Targets.forEachIn(led.get(i), target -> claim(target, stream, claims));
        }
        @Nullable
        Stream[] toGateway = new Stream[gateways.urls().size()];
        for (Stream stream : streams) {
            int place = gateways.urls().indexOf(stream.node);
            if (place >= 0) toGateway[place] = stream;
        }
        for (int target = 0; target < byTarget.length; target++) {
            if (gateways.of(target) == Gateways.NO_GATEWAY) continue;
            byTarget[target] = toGateway[gateways.of(target)];
            if (!leadersOf(target).isEmpty()) leadersOf(target).clear();
        }
    }

    /** Streams that name the same slots get about equal shares of them. */
    private void claim(int target, Stream stream, int[] claims) {
        if (target >= Targets.SLOTS) {
            while (toLeader.size() <= target - Targets.SLOTS)
                toLeader.add(new ArrayList<>());
            if (!leadersOf(target).contains(stream)) leadersOf(target).add(stream);
            return;
        }
        claims[target]++;
        if (Long.remainderUnsigned(Targets.mix(target * 131L + claims[target]), claims[target]) == 0) {
            byTarget[target] = stream;
        }
    }

    List<Stream> streams() {
        return streams;
    }

    boolean isFor(List<Stream> open, List<JsonNode> nowLed, Gateways inUse) {
        return streams.equals(open) && led.equals(nowLed) && gateways.equals(inUse);
    }

    @Nullable
    Stream of(Errand errand) {
        return byTarget.length == 0 ? null : of(errand.target());
    }

    @Nullable
    Stream of(int target) {
        if (target == Targets.ANY) return null;
        List<Stream> leaders = leadersOf(target);
        return leaders.isEmpty() ? byTarget[target] : leaders.get(ThreadLocalRandom.current().nextInt(leaders.size()));
    }

    private List<Stream> leadersOf(int target) {
        int shard = target - Targets.SLOTS;
        return shard >= 0 && shard < toLeader.size() ? toLeader.get(shard) : List.of();
    }
}
