package org.payledger.server.cluster;

import static java.util.Objects.requireNonNullElse;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.server.archive.ArchiveReport;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.host.log.ClusterVersions;

/**
 * What a node says of itself. The traffic is what it took from clients in the last few seconds.
 *
 * @param problems sentences for an operator, about work that is not one replica's
 * @param keys null from a release that does not say, as is all that follows
 * @param savedMapVersion of the map that is on its disk, or 0 if that may lack something which the node once knew
 * @param knownMapVersion see {@link RollCall#knownVersion}
 * @param replicaRoom see {@link HeapRoom}
 * @param eventLists the names of those that it heals from while it leads shard 0
 * @param hindrance a sentence for an operator, if its machine is far slower than a neighbour's
 */
public record NodeReport(int node, String version, ClusterVersions supports, boolean ready, long clockMicros,
        long paymentsPerSecond, long p50Micros, long p99Micros, List<Replica> replicas, AuditStatus audit,
        List<String> problems, @Since(value = 5, ignorable = true) @Nullable SavedKeys keys,
        @Since(value = 5, ignorable = true) @Nullable Long savedMapVersion,
        @Since(value = 5, ignorable = true) @Nullable Long knownMapVersion,
        @Since(value = 5, ignorable = true) @Nullable Origin origin,
        @Since(value = 5, ignorable = true) @Nullable Integer replicaRoom,
        @Since(value = 5, ignorable = true) @Nullable List<String> eventLists,
        @Since(value = 6, ignorable = true) @Nullable ArchiveReport archive,
        @Since(value = 6, ignorable = true) @Nullable String hindrance,
        @Since(value = 7, ignorable = true) @Nullable Life process) {
    private static final long THIS_PROCESS = UUID.randomUUID().getLeastSignificantBits();

    /** The report of a node that runs this release. */
    public NodeReport(int node, String version, boolean ready, long clockMicros, long paymentsPerSecond, long p50Micros,
            long p99Micros, List<Replica> replicas, AuditStatus audit, List<String> problems) {
        this(node, version, ClusterVersions.THIS_RELEASE, ready, clockMicros, paymentsPerSecond, p50Micros, p99Micros,
                replicas, audit, problems, null, 0L, 0L, null, HeapRoom.ofThisNode(), null, null, null,
                new Life(THIS_PROCESS, ManagementFactory.getRuntimeMXBean().getUptime()));
    }

    public NodeReport withCluster(List<String> more, long saved, long known, @Nullable ArchiveReport archived,
            @Nullable String hindered) {
        return new NodeReport(node, version, supports, ready, clockMicros, paymentsPerSecond, p50Micros, p99Micros,
                replicas, audit, Stream.concat(problems.stream(), more.stream()).toList(), keys, saved, known,
                origin, replicaRoom, eventLists, archived, hindered, process);
    }

    public NodeReport withRootRevocation(boolean saved) {
        return new NodeReport(node, version, supports, ready, clockMicros, paymentsPerSecond, p50Micros, p99Micros,
                replicas, audit, problems, new SavedKeys(saved), savedMapVersion, knownMapVersion, origin, replicaRoom,
                eventLists, archive, hindrance, process);
    }

    public NodeReport withEventLists(List<String> names) {
        return new NodeReport(node, version, supports, ready, clockMicros, paymentsPerSecond, p50Micros, p99Micros,
                replicas, audit, problems, keys, savedMapVersion, knownMapVersion, origin, replicaRoom, names, archive,
                hindrance, process);
    }

    /** Whether it still knows what each {@link RollCall} told it. */
    boolean remembersRollCalls() {
        return savedMapVersion == null || savedMapVersion > 0;
    }

    public boolean hasSavedRootRevocation() {
        return keys != null && keys.rootRevoked;
    }

    /**
     * The node's present process.
     *
     * @param id random, and new after each restart
     */
    public record Life(long id, long ageMillis) {}

    /** It only holds its place in the format. */
    public record Origin(boolean converted) {}

    /** What its copy of the API keys on disk says. */
    public record SavedKeys(boolean rootRevoked) {}

    /**
     * One replica on the node.
     *
     * @param voters as of the last entry that it has applied
     * @param deactivated those that count for no majority. One that is out of reach does not know it, so go by the leader's
     * @param unheard those that did not answer this node's last ping
     * @param hasWantedLog whether its log reaches back to where the archive's is known to end
     */
    public record Replica(int shard, Phase phase, long appliedIndex, long diskBytes, @Nullable String problem,
            @Since(value = 5, ignorable = true) @Nullable List<Integer> voters,
            @Since(value = 5, ignorable = true) @Nullable Integer forcedQuorums,
            @Since(value = 6, ignorable = true) @Nullable List<Integer> deactivated,
            @Since(value = 6, ignorable = true) @Nullable List<Integer> unheard,
            @Since(value = 9, ignorable = true) @Nullable Boolean hasWantedLog) {
        /** How the problem begins of a replica that has the votes to be elected, but cannot read the archive. */
        public static final String WAITS_FOR_ARCHIVE = "it waits for the archive";

        private static final String UNCOMPARED = "it is a new copy, and has yet to be compared with the other replicas";

        /** The shard may not outlast another replica's loss yet, so a follower does not count as caught up. */
        public Replica asUncomparedCopy() {
            if (!isCaughtUp()) return this;
            return new Replica(shard, leads() ? phase : Phase.CATCHING_UP, appliedIndex, diskBytes,
                    requireNonNullElse(problem, UNCOMPARED), voters, forcedQuorums, deactivated, unheard, hasWantedLog);
        }

        public boolean awaitsComparison() {
            return UNCOMPARED.equals(problem);
        }

        public boolean waitsForArchive() {
            return problem != null && problem.contains(WAITS_FOR_ARCHIVE);
        }

        boolean lacksRoom() {
            return problem != null && problem.contains(ReplicaStatus.LACKS_ROOM);
        }

        /** Whether the archive can get all that it lacks from this replica. */
        boolean canFillTheArchive() {
            return isCaughtUp() && Boolean.TRUE.equals(hasWantedLog);
        }

        public boolean hears(int voter) {
            return unheard == null || !unheard.contains(voter);
        }

        public boolean leads() {
            return phase == Phase.LEADING;
        }

        public boolean isCaughtUp() {
            return leads() || phase == Phase.FOLLOWING;
        }
    }

    public Optional<Replica> replicaOf(int shard) {
        return replicas.stream().filter(replica -> replica.shard() == shard).findAny();
    }
}
