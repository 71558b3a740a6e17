package org.payledger.server.cluster.api;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.protocol.Resending;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.server.archive.ArchiveStatus;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Finalization;
import org.payledger.server.cluster.HeapRoom;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.Placement;
import org.payledger.server.cluster.SlotMove;
import org.payledger.server.cluster.TieBreak;
import org.payledger.server.cluster.ZoneSpread;
import org.payledger.server.host.log.ClusterVersions;

/**
 * The body of {@code GET /v1/status}: the map, joined with what the nodes report.
 *
 * @param node the node that answered
 * @param settled whether no node is joining or leaving, and no replica or slot is being moved
 * @param regions empty unless the cluster lists some
 * @param openExceptions null while some shard cannot be read
 * @param problems sentences for an operator; none if all is well
 * @param toDo steps that an operator has yet to take, and that do not stand in the way of any other
 */
public record ClusterStatus(String version, int clusterVersion, int node, long mapVersion, boolean settled,
        List<Node> nodes,
        List<Shard> shards, List<RegionStatus> regions,
        @Nullable Long openExceptions, Traffic traffic, Audit audit, ArchiveStatus archive, List<String> problems,
        List<String> toDo) {
    /** Stands for the cluster's time while too few clocks agree on one. */
    static final long NO_TIME = Long.MIN_VALUE;

    private static final long WILD_CLOCK_MICROS = 5_000_000;

    /**
     * @param state up, catching_up or down
     * @param membership its state in the map
     */
    public record Node(int id, String url, String zone, String state, String membership, @Nullable String version,
            @Nullable ClusterVersions supports, long paymentsPerSecond, long diskBytes) {}

    /**
     * @param caughtUp those of the replicas that lead or follow
     * @param dependable those of them that count in the leader's majorities, have no problem, hear each other, and are on nodes that serve
     */
    public record Shard(int id, @Nullable Integer leader, List<Integer> replicas, List<Integer> caughtUp,
            List<Integer> dependable,
            List<Integer> goal, int slots) {}

    /** The rate is the whole cluster's. Each latency is that of the node where it is highest. */
    public record Traffic(long paymentsPerSecond, double p50Ms, double p99Ms) {}

    /** The lag is that of the replica whose audit is furthest behind. Each finding is a sentence. */
    public record Audit(double lagSeconds, List<String> findings) {}

    /** @param statuses null while some shard cannot be read */
    public static ClusterStatus of(ClusterMap map, NodeReport own, long clockMicros, List<NodeReport> reports,
            @Nullable List<ShardStatus> statuses) {
        Map<Integer, NodeReport> byNode = reports.stream().collect(toMap(NodeReport::node, report -> report));
        List<String> problems = new ArrayList<>();
        List<Node> nodes = map.present().stream()
                .map(member -> node(map, member, byNode, clockMicros, problems)).toList();
        problems.addAll(CutLinks.problems(map, own.node(), byNode));
        ZoneSpread.problem(map).ifPresent(problems::add);
        if (clockMicros == NO_TIME) problems.addAll(differingClocks(reports));
        else if (statuses == null) problems.addAll(tiedClocks(map, byNode));
        int[] slots = SlotMove.counts(map.slots(), map.placements().size());
        List<Shard> shards = IntStream.range(0, slots.length)
                .mapToObj(shard -> shard(shard, map, slots[shard], byNode, problems)).toList();
        var traffic = new Traffic(reports.stream().mapToLong(NodeReport::paymentsPerSecond).sum(),
                reports.stream().mapToLong(NodeReport::p50Micros).max().orElse(0) / 1000.0,
                reports.stream().mapToLong(NodeReport::p99Micros).max().orElse(0) / 1000.0);
        var audit = new Audit(reports.stream().mapToLong(report -> report.audit().lagMillis()).max().orElse(0) / 1000.0,
                reports.stream().flatMap(report -> report.audit().findings().stream()).map(Finding::sentence).toList());
        if (!audit.findings().isEmpty()) problems.add("The audit has findings.");
        Long openExceptions = statuses == null
                ? null
                : statuses.stream().flatMap(shard -> shard.openCases().stream()).reduce(0L, Long::sum);
        List<ShardStatus> known = statuses == null ? List.of() : statuses;
        return new ClusterStatus(own.version(), map.clusterVersion(), own.node(), map.version(), map.isSettled(), nodes,
                shards, RegionStatus.of(map, shards, byNode),
                openExceptions, traffic, audit, ArchiveStatus.NONE, problems,
                Stream.of(Finalization.toDo(map, reports, known).stream(), resending(known), uncheckedClocks(known),
                        unevenHealing(reports),
                        slowMachines(reports), ZoneSpread.toDo(map).stream(), awaitedZones(map, byNode),
                        RegionStatus.toDo(map))
                        .flatMap(steps -> steps).toList());
    }

    ClusterStatus withArchive(ArchiveStatus.Survey found) {
        return new ClusterStatus(version, clusterVersion, node, mapVersion, settled, nodes, shards, regions,
                openExceptions,
                traffic,
                audit, found.status(), Stream.concat(problems.stream(), found.problems().stream()).toList(), toDo);
    }

    private static Stream<String> awaitedZones(ClusterMap map, Map<Integer, NodeReport> reports) {
        return map.present().stream().filter(member -> !reports.containsKey(member.id()))
                .flatMap(member -> ZoneSpread.whyNotRebuilt(map, member, reports.keySet()).stream());
    }

    private static Stream<String> resending(List<ShardStatus> shards) {
        return shards.stream().filter(shard -> shard.awaitsResending() != null).limit(1)
                .map(_ -> "Have the requests that a restore or a forced quorum may have lost sent again, and then run "
                        + Resending.END + ". Until then, new up_to payouts get 503, and so do all requests that"
                        + " lack an account or funds.");
    }

    private static Stream<String> uncheckedClocks(List<ShardStatus> shards) {
        return shards.stream().map(ShardStatus::uncheckedLeapMicros).filter(Objects::nonNull).max(Long::compare)
                .stream()
                .map(micros -> "Check the nodes' clocks, and then run " + UncheckedStop.CHECK
                        + ". They have leapt "
                        + micros / 1_000_000 + " s across a stop that only they have measured. Until then, the captures"
                        + " of holds from before it may get 503, and so may all writes if that is over ten minutes.");
    }

    /** It is no problem, since a machine may stay slow for good, and nothing that waits for a clean status should wait for that. */
    private static Stream<String> slowMachines(List<NodeReport> reports) {
        return reports.stream().filter(report -> report.hindrance() != null)
                .map(report -> "Look at node " + report.node() + ": " + report.hindrance() + ".");
    }

    /** It is no problem, since an operator who restarts the nodes with a new section waits for there to be none after each. */
    private static Stream<String> unevenHealing(List<NodeReport> reports) {
        Map<Integer, List<String>> lists = new TreeMap<>();
        for (NodeReport report : reports) {
            if (report.eventLists() != null) lists.put(report.node(), report.eventLists());
        }
        List<String> all = lists.values().stream().flatMap(List::stream).distinct().sorted().toList();
        List<Integer> lacking = lists.entrySet().stream().filter(node -> !node.getValue().containsAll(all))
                .map(Map.Entry::getKey).toList();
        return lacking.isEmpty()
                ? Stream.of()
                : Stream.of("Give every node.json the same stripe and healing sections. The nodes " + lacking
                        + " do not heal from all of the lists " + all
                        + ", so dropped events are not made up for while one of them leads shard 0.");
    }

    /** Only a shard's own nodes give it its time, so two of them can be tied though the cluster has more clocks. */
    private static List<String> tiedClocks(ClusterMap map, Map<Integer, NodeReport> reports) {
        return map.placements().stream()
                .map(shard -> shard.members().stream().map(reports::get).filter(Objects::nonNull).toList())
                .filter(running -> running.size() == 2).flatMap(pair -> differingClocks(pair).stream()).distinct()
                .toList();
    }

    private static List<String> differingClocks(List<NodeReport> reports) {
        List<NodeReport> byClock = reports.stream().sorted(Comparator.comparingLong(NodeReport::clockMicros)).toList();
        long apart = byClock.isEmpty() ? 0 : byClock.getLast().clockMicros() - byClock.getFirst().clockMicros();
        if (apart <= TieBreak.AGREEMENT_MICROS) return List.of();
        return List.of("Node " + byClock.getFirst().node() + "'s clock is " + apart / 1_000_000
                + " s earlier than node "
                + byClock.getLast().node() + "'s, and nothing shows which is right. Requests may get 503 until you"
                + " correct the wrong one, or start the nodes that are down.");
    }

    private static Node node(ClusterMap map, Member member, Map<Integer, NodeReport> reports, long clockMicros,
            List<String> problems) {
        NodeReport report = reports.get(member.id());
        String membership = member.state().name().toLowerCase(Locale.ROOT);
        if (report == null) {
            if (!map.isVacated(member)) {
                problems.add("Node " + member.id()
                        + (member.state() == Member.State.JOINING ? " has not started yet." : " does not answer."));
            }
            return new Node(member.id(), member.url(), member.zone(), "down", membership, null, null, 0, 0);
        }
        long ahead = report.clockMicros() - clockMicros;
        if (clockMicros != NO_TIME && Math.abs(ahead) > WILD_CLOCK_MICROS) {
            problems.add("Node " + member.id() + "'s clock is " + Math.abs(ahead) / 1_000_000 + " s "
                    + (ahead > 0 ? "ahead." : "behind."));
        }
        report.problems().forEach(problem -> problems.add("Node " + member.id() + ": " + problem));
        HeapRoom.shortfall(report.replicas().size(), report.replicaRoom()).ifPresent(shortfall -> problems
                .add("Node " + member.id() + " may run out of memory, since " + shortfall + "."));
        for (NodeReport.Replica replica : report.replicas()) {
            if (replica.problem() != null)
                problems.add("Node " + member.id() + ", shard " + replica.shard() + ": " + replica.problem());
        }
        if (!report.ready() && report.replicas().stream().allMatch(NodeReport.Replica::isCaughtUp))
            problems.add("Node " + member.id() + " does not take requests: it is starting, stopping or cut off.");
        // A comparison may need every replica, and nothing that waits for this node should wait for a dead one.
        boolean up = report.ready() && report.replicas().stream()
                .noneMatch(replica -> replica.awaitsComparison() && replica.shard() < map.placements().size()
                        && reports.keySet().containsAll(map.holdersOf(replica.shard())));
        return new Node(member.id(), member.url(), member.zone(), up ? "up" : "catching_up", membership,
                report.version(), report.supports(),
                report.paymentsPerSecond(), report.replicas().stream().mapToLong(NodeReport.Replica::diskBytes).sum());
    }

    private static Shard shard(int id, ClusterMap map, int slots, Map<Integer, NodeReport> reports,
            List<String> problems) {
        Placement placement = map.placements().get(id);
        Integer leader = null;
        List<Integer> caughtUp = new ArrayList<>();
        List<Integer> behind = new ArrayList<>();
        for (int holder : placement.holders()) {
            NodeReport report = reports.get(holder);
            if (report == null) continue;
            Optional<NodeReport.Replica> replica = report.replicaOf(id);
            if (replica.filter(NodeReport.Replica::leads).isPresent()) leader = holder;
            if (replica.filter(NodeReport.Replica::isCaughtUp).isPresent()) caughtUp.add(holder);
            else if (replica.map(NodeReport.Replica::problem).isEmpty() && placement.members().contains(holder))
                behind.add(holder);
        }
        // If every holder has answered, the lead is only changing hands.
        if (leader == null && !caughtUp.isEmpty() && !reports.keySet().containsAll(placement.holders())) {
            problems.add("Shard " + id + "'s leader does not answer this node, but the nodes " + caughtUp
                    + " follow it.");
        } else if (leader == null && !placement.members().isEmpty()) {
            problems.add("Shard " + id + " has no leader.");
            remedy(id, placement.holders(), reports).ifPresent(problems::add);
        }
        if (leader != null && !behind.isEmpty())
            problems.add("Shard " + id + " has not caught up on the nodes " + behind + ".");
        if (slots > 0 && placement.members().size() < map.replicas()) {
            problems.add("Shard " + id + " has only " + placement.members().size() + " of its " + map.replicas()
                    + " replicas.");
        }
        return new Shard(id, leader, placement.holders(), caughtUp,
                dependable(id, leader, placement.holders(), reports), placement.goal(), slots);
    }

    /** What ends the wait of a shard that has no leader, if some of its nodes are silent to all its replicas. */
    private static Optional<String> remedy(int shard, List<Integer> holders, Map<Integer, NodeReport> reports) {
        List<Integer> silent = holders.stream().filter(node -> !reports.containsKey(node)).sorted().toList();
        List<Integer> running = holders.stream().filter(reports::containsKey).sorted().toList();
        // Such a replica has its votes, and names a step that loses no payment.
        boolean waitsForArchive = running.stream()
                .anyMatch(node -> Optional.ofNullable(reports.get(node)).flatMap(report -> report.replicaOf(shard))
                        .filter(NodeReport.Replica::waitsForArchive).isPresent());
        if (silent.isEmpty() || waitsForArchive
                || silent.stream().anyMatch(node -> CutLinks.isHeardByAnother(node, shard, holders, reports)))
            return Optional.empty();
        return Optional.of("Shard " + shard + " waits for the nodes " + silent
                + ", and no new node can take their place until it has a leader. Start them, at the same address and on an"
                + " empty disk if theirs is lost. If that cannot be done, or the shard still waits, "
                + (running.isEmpty()
                        ? "restore a backup."
                        : "run `payledger cluster force-quorum` on one of the nodes " + running
                                + ", and name the present archive or `none` with --archive. That can lose payments."));
    }

    /** There are none while the map lacks one of the leader's voters, since the size of a majority is then not known. */
    private static List<Integer> dependable(int shard, @Nullable Integer leader, List<Integer> holders,
            Map<Integer, NodeReport> reports) {
        NodeReport.Replica leading = Optional.ofNullable(leader).map(reports::get)
                .flatMap(report -> report.replicaOf(shard)).orElse(null);
        List<Integer> voters = leading == null ? null : leading.voters();
        if (voters == null || !holders.containsAll(voters)) return List.of();
        List<Integer> deactivated = Optional.ofNullable(leading).map(NodeReport.Replica::deactivated).orElse(List.of());
        Map<Integer, NodeReport.Replica> chosen = new TreeMap<>();
        // The leader may be the one that stops, so the others must hear each other too. Of two that do not, the first counts.
        // A node with a problem, such as an expired certificate, comes last, since that is the one to stop.
        Comparator<Integer> troubledLast = Comparator
                .comparing(voter -> reports.containsKey(voter) && !reports.get(voter).problems().isEmpty());
        Stream.concat(Stream.ofNullable(leader), voters.stream().sorted(troubledLast)).distinct()
                .filter(voter -> voters.contains(voter) && !deactivated.contains(voter))
                .forEach(voter -> Optional.ofNullable(reports.get(voter)).filter(NodeReport::ready)
                        .flatMap(report -> report.replicaOf(shard))
                        .filter(replica -> replica.isCaughtUp() && replica.problem() == null)
                        .filter(replica -> chosen.entrySet().stream()
                                .allMatch(other -> replica.hears(other.getKey()) && other.getValue().hears(voter)))
                        .ifPresent(replica -> chosen.put(voter, replica)));
        return List.copyOf(chosen.keySet());
    }
}
