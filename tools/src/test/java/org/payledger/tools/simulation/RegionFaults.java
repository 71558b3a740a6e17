package org.payledger.tools.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.server.cluster.Regions;

/** What strikes only a cluster whose zones are far apart: the loss of a region or a link, and the operator's changes of the list. */
final class RegionFaults {
    private enum Kind {
        LOST, LOST_WITH_THE_ARCHIVE, CUT_OFF, LINK_CUT, ALL_LINKS_CUT, SWITCHED, UNLISTED, REPLACED
    }

    private final Cluster cluster;
    private final Operator operator;
    private final RandomGenerator random;
    private final BiConsumer<Runnable, Runnable> inflict;

    /** @param inflict runs a fault, and later its ending */
    RegionFaults(Cluster cluster, Operator operator, RandomGenerator random, BiConsumer<Runnable, Runnable> inflict) {
        this.cluster = cluster;
        this.operator = operator;
        this.random = random;
        this.inflict = inflict;
    }

    void strike() {
        Regions regions = cluster.map().regions();
        List<String> zones = new ArrayList<>(regions == null
                ? IntStream.range(0, cluster.plan.zones()).mapToObj(Cluster::zone).toList()
                : regions.order());
        if (random.nextBoolean()) Collections.shuffle(zones, random);
        Kind kind = regions == null && random.nextBoolean()
                ? Kind.SWITCHED
                : Kind.values()[random.nextInt(Kind.values().length)];
        String zone = zones.getFirst();
        cluster.diary.note("FAULT of regions: " + kind + " " + zones);
        switch (kind) {
            case LOST -> lose(zone);
            case LOST_WITH_THE_ARCHIVE -> {
                lose(zone);
                inflict.accept(() -> cluster.ids().forEach(id -> cluster.bucket.failing.put(id, 1.0)),
                        cluster.bucket.failing::clear);
            }
            case CUT_OFF -> cut(() -> cluster.cutOff(zone));
            case LINK_CUT -> cut(() -> cluster.cutLink(zone, zones.get(1)));
            case ALL_LINKS_CUT -> cut(() -> zones.forEach(cluster::cutOff));
            case SWITCHED -> operator.listRegions(zones);
            case UNLISTED -> operator.listRegions(List.of());
            case REPLACED -> {
                if (random.nextBoolean()) lose(zone);
                operator.replaceRegion(zones, zone);
            }
        }
    }

    private void lose(String zone) {
        List<Integer> lost = cluster.nodesIn(zone);
        inflict.accept(() -> lost.forEach(id -> cluster.machine(id).losePower()), () -> lost.forEach(id -> {
            cluster.machine(id).disk().remount();
            cluster.start(id);
        }));
    }

    private void cut(Runnable links) {
        inflict.accept(links, cluster.simulation.network()::heal);
    }
}
