package org.payledger.tools.cluster;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ForceRequest;
import org.payledger.net.Address;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.RollCall;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.process.PidFile;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;
import org.payledger.tools.cli.LockFile;
import picocli.CommandLine.ExitCode;

/**
 * Gives a node the requests to force quorums. Its replicas cannot tell a dead peer from one that is cut off, so this looks at
 * each node's ports, and leaves those that it cannot see to the operator's word.
 */
final class ForceRequests implements RepeatedForceRequests.Target {
    /** @param start that of the process which was to take it */
    private record Given(ForceRequest forceRequest, Instant start) {}

    /** A force request that a restart has voided within this time is a sign that the node keeps crashing. */
    private static final Duration RECENT = Duration.ofMinutes(10);

    private final NodeDirectory directory;
    private final int node;
    private final Map<Integer, Address> overrides;
    private final ClusterMap map;
    private final @Nullable String operatorsMap;
    private final List<Integer> named;
    private final ArchiveTerms terms;
    /** How often each of the shards had been forced when the command began. */
    private final Map<Integer, Integer> forcedBefore = new TreeMap<>();
    private final Map<Integer, Given> given = new TreeMap<>();
    private final ForceRequestAnswers answers;

    private ForceRequests(NodeDirectory directory, int node, ClusterMap map, @Nullable String operatorsMap,
            List<Integer> shards, List<Integer> named, ArchiveTerms terms) throws IOException {
        this.terms = terms;
        this.directory = directory;
        this.node = node;
        overrides = requireNonNullElse(directory.readConfig().peerOverrides(), Map.of());
        this.map = map;
        this.operatorsMap = operatorsMap;
        this.named = named;
        for (int shard : shards)
            forcedBefore.put(shard, Consensus.forcedQuorums(directory.consensus(), shard));
        answers = new ForceRequestAnswers(directory, node, forcedBefore);
    }

    /**
     * Returns once the replicas have obeyed, or wait for something else. It fails if one declines.
     *
     * @param mapFile the operator's copy of the cluster map, if it is not to be looked for beside the node's directory
     */
    static void give(NodeDirectory directory, List<Integer> shards, List<Integer> named, @Nullable Path mapFile,
            ArchiveTerms terms, Consumer<String> say)
            throws IOException, InterruptedException {
        if (terms.preference() != null && shards.stream().distinct().count() > 1) {
            throw new CommandFailure("--prefer takes one shard, since the other copy may have served last for another."
                    + " Give the command for each shard in turn, within two minutes, and add --prefer only where it asks",
                    ExitCode.USAGE);
        }
        int node = directory.readConfig().node();
        List<FileChannel> locks = new ArrayList<>();
        try {
            for (int shard : sorted(shards.stream()))
                locks.add(lock(directory, shard));
            giveLocked(directory, node, shards, named, mapFile, terms, say);
        } finally {
            for (FileChannel lock : locks)
                lock.close();
        }
    }

    /** Two commands for one shard would overwrite each other's requests, and take each other's answers. */
    static FileChannel lock(NodeDirectory directory, int shard) throws IOException {
        FileChannel lock = LockFile.tryLock(directory.root().resolve("force-" + shard + ".lock"));
        if (lock == null)
            throw new CommandFailure("another command is forcing shard " + shard + " on this node. Wait for it to end");
        return lock;
    }

    private static void giveLocked(NodeDirectory directory, int node, List<Integer> shards, List<Integer> named,
            @Nullable Path mapFile, ArchiveTerms terms, Consumer<String> say)
            throws IOException, InterruptedException {
        ClusterMap own = Maps.load(directory).current();
        Optional<ClusterMap> operators = OperatorsMap.find(directory, own, mapFile);
        if (operators.isEmpty() && shards.contains(0)) {
            throw new CommandFailure("node " + node
                    + " cannot know whether nodes or shards were added without it. Copy "
                    + OperatorsMap.FILE_NAME + " here from the directory of cluster.json, and name it with --map."
                    + " If there is no such file, use the map.json of the node that was added last");
        }
        ClusterMap map = operators.filter(later -> later.version() > own.version()).orElse(own);
        if (terms.location() == null) {
            throw new CommandFailure(
                    "no force request has been given. " + ArchiveTerms.UNNAMED + ". " + archiveIn(map, directory)
                            + ", but an archive may have been set or moved since that map was written",
                    ExitCode.USAGE);
        }
        // A replica that the map has elsewhere may be the last copy, and a new shard may begin with none.
        List<Integer> held = sorted(
                Stream.concat(Stream.concat(map.shardsOn(node).stream(), map.newShardsFor(node).stream()),
                        directory.shardsHeld().stream().filter(shard -> !map.holdersOf(shard).isEmpty())));
        if (!held.containsAll(shards)) throw new CommandFailure("node " + node + " holds only the shards " + held);
        if (!PidFile.isHeld(directory)) {
            throw new CommandFailure(
                    "node " + node + " is not running. Start it and every other survivor first, so that"
                            + " it can check that the shards have no leader and that no peer has more of their logs");
        }
        if (named.stream().anyMatch(other -> other == node || other < 0 || other >= map.members().size())) {
            throw new CommandFailure(
                    "--gone takes the numbers of other nodes, from 0 to " + (map.members().size() - 1));
        }
        if (RollCall.mayPassBy(map, node)) makeReachable(directory, map.member(node), say);
        boolean restarted = noteForceRequest(directory);
        if (terms.toRead() != null) {
            new ArchiveCopies(directory, () -> startOf(directory), ArchiveCopies.PATIENCE, say).fetch(map, shards,
                    terms);
        } else if (map.archive() != null) {
            say.accept(archiveIn(map, directory) + ", and this force request loses what only that holds.");
        }
        var forceRequests = new ForceRequests(directory, node, map, operators.map(Maps::text).orElse(null), shards,
                named, terms);
        List<Integer> gone = forceRequests.gone();
        if (map.clusterVersion() < ClusterVersions.THIS_RELEASE.newest())
            say.accept(
                    "If this force request is obeyed, it also finalizes the upgrade. Every node that runs must have this release.");
        Integer firstShardForced = forceRequests.forcedBefore.get(0);
        if (firstShardForced != null) say.accept(RescueKey.leaveWith(directory, firstShardForced));
        if (noteForceRequest(directory) || restarted) RepeatedForceRequests.give(forceRequests);
        else
            forceRequests.requestForce(gone, Duration.ZERO);
        forceRequests.answers.report(say);
    }

    private static String archiveIn(ClusterMap map, NodeDirectory directory) {
        ArchiveSettings settings = map.archive();
        return "The cluster map names "
                + (settings == null ? "no archive" : "the archive " + settings.from(directory.root()).text());
    }

    /** Notes which start of the node gets this force request, and returns whether a recent force request went to another. */
    static boolean noteForceRequest(NodeDirectory directory) throws IOException {
        String start = PidFile.claimedAt(directory).toString();
        Path note = directory.requestedStart();
        boolean restarted = Files.exists(note)
                && Files.getLastModifiedTime(note).toInstant().plus(RECENT).isAfter(Instant.now())
                && !Files.readString(note).equals(start);
        // Commands for other shards may be writing it too, so each needs a draft of its own.
        ConfigFiles.writePrivately(note, start);
        return restarted;
    }

    /** Clients no longer have the URL of a node that was leaving. Lists it in the {@code cluster.json} beside it, if any. */
    private static void makeReachable(NodeDirectory directory, Member member, Consumer<String> say) {
        var beside = new ClusterDirectory(directory.root().resolveSibling(""));
        say.accept("Node " + member.id() + " was leaving the cluster. Give " + member.url() + " to your clients"
                + (beside.holdsCluster() ? "." : ", and add it to the urls in cluster.json."));
        if (beside.holdsCluster())
            Housekeeping.attempt("add " + member.url() + " to cluster.json", say,
                    () -> beside.publishUrl(member.url()));
    }

    @Override
    public List<Integer> gone() throws InterruptedException {
        // Of two nodes that have had one address, the one that is there would answer in the other's place.
        Address own = map.member(node).peer();
        return gone(map.members().stream().filter(member -> member.id() != node)
                .map(member -> member.listensAt(own) || map.isSuperseded(member)
                        ? member.with(Member.State.REMOVED)
                        : member)
                .toList(),
                forcedBefore.keySet().stream().flatMap(shard -> map.holdersOf(shard).stream()).toList(), named,
                overrides);
    }

    @Override
    public boolean requestForce(List<Integer> gone, Duration watched) throws IOException {
        Instant start = PidFile.claimedAt(directory);
        boolean open = false;
        for (Map.Entry<Integer, String> unobeyed : answers.unobeyed().entrySet()) {
            int shard = unobeyed.getKey();
            String answer = given.containsKey(shard) ? unobeyed.getValue() : ForceRequest.VOID;
            boolean isVoid = answer.equals(ForceRequest.VOID);
            if (answer.startsWith(ForceRequest.DECLINED) && !isVoid) continue;
            // Each force request takes away the answer to the last, so none is repeated without need.
            var next = new Given(
                    new ForceRequest(gone, map.isNew(shard), watched.toMillis(), operatorsMap, terms.text()),
                    start);
            if (!next.equals(given.put(shard, next)) || isVoid) leave(directory, shard, next.forceRequest);
            open = true;
        }
        return open;
    }

    static void leave(NodeDirectory directory, int shard, ForceRequest forceRequest) throws IOException {
        try {
            Consensus.forceQuorum(directory.consensus(), shard, forceRequest);
        } catch (NoSuchFileException _) {
            throw new CommandFailure("this node's replica of shard " + shard
                    + " holds nothing, so give the force request on another or restore a backup");
        }
    }

    @Override
    public Duration uptime() throws IOException {
        return startOf(directory).map(start -> Duration.between(start, Instant.now())).orElse(Duration.ZERO);
    }

    private static Optional<Instant> startOf(NodeDirectory directory) throws IOException {
        return PidFile.isHeld(directory) ? Optional.of(PidFile.claimedAt(directory)) : Optional.empty();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void sleep(Duration time) throws InterruptedException {
        Thread.sleep(time);
    }

    /**
     * Finds the nodes that count as gone. It fails if the operator is wrong about one, or has to speak for a holder.
     *
     * @param named the nodes that the operator says are down for good
     */
    static List<Integer> gone(List<Member> others, List<Integer> holders, List<Integer> named,
            Map<Integer, Address> overrides)
            throws InterruptedException {
        Map<Integer, Liveness> seen = Liveness
                .of(others.stream().filter(member -> member.state() != Member.State.REMOVED).toList(), overrides);
        List<Integer> alive = sorted(named.stream().filter(other -> seen.get(other) == Liveness.RUNNING));
        if (!alive.isEmpty()) {
            throw new CommandFailure("the nodes " + alive + " are not gone, since their peer ports take connections."
                    + " Stop them, or leave them out of --gone");
        }
        List<Integer> unknown = sorted(
                holders.stream().filter(other -> seen.get(other) == Liveness.UNKNOWN && !named.contains(other)));
        if (!unknown.isEmpty()) {
            throw new CommandFailure("the machines of the nodes " + unknown + " do not say whether they have stopped."
                    + " They may only be cut off, and still serve. Make sure that they are down for good, and then"
                    + " name them with --gone");
        }
        return sorted(others.stream().map(Member::id).filter(
                other -> named.contains(other) || seen.getOrDefault(other, Liveness.STOPPED) == Liveness.STOPPED));
    }

    private static List<Integer> sorted(Stream<Integer> nodes) {
        return nodes.distinct().sorted().toList();
    }
}
