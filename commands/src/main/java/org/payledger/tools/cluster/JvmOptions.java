package org.payledger.tools.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;

/** The contents of a node's {@code jvm.options}, and the number of shards that suits a machine. */
public final class JvmOptions {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final String COMMON = """
            # Read by `payledger node`. The node sizes its threads and caches by these cores and this heap.
            # The JVM picks the collector: Serial on one core, and on more G1, which has no long pause to cause an election.
            -XX:SurvivorRatio=4
            -XX:TargetSurvivorRatio=90
            # Without these, loading and compiling classes causes full collections.
            -XX:MetaspaceSize=256m
            -XX:SweeperThreshold=60
            -XX:+UseCompactObjectHeaders
            -XX:+UseTransparentHugePages
            -XX:+ExitOnOutOfMemoryError
            -Dio.netty.leakDetection.level=disabled
            """;
    private static final int MANY_CORES = 8;
    /** A node that has these, with its share of the callers, can keep one replica's loop busy. */
    private static final int CORES_THAT_FILL_A_REPLICA = 5;
    private static final int USUAL_NEW_RATIO = 7;
    /** The launcher's limit, which the nodes that {@code up} starts do not pass through. */
    private static final int MOST_YOUNG_MB = 160;

    private JvmOptions() {}

    /** For the nodes of a new cluster, which share this machine if they are on loopback. */
    public static String forSites(List<Site> sites) {
        return sites.size() > 1 && sites.getFirst().http().isLoopback()
                ? forSharedMachine(sites.size())
                : forOwnMachine();
    }

    /** The rest of the memory is for the stores, socket buffers and the page cache. */
    public static String forOwnMachine() {
        return COMMON + few(USUAL_NEW_RATIO) + """
                -XX:InitialRAMPercentage=25
                -XX:MaxRAMPercentage=25
                """;
    }

    /** For one of several nodes on this machine, with room left for their stores and whatever else runs here. */
    static String forSharedMachine(int nodes) {
        long memoryMb = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        long heapMb = Math.clamp(memoryMb / 3 / (nodes + 1), 256, 8192);
        int cores = Math.ceilDiv(CORES, nodes);
        return COMMON + (cores < MANY_CORES ? few(Math.max(USUAL_NEW_RATIO, heapMb / MOST_YOUNG_MB)) : many(heapMb))
                + String.format(Locale.ROOT, """
                        -XX:ActiveProcessorCount=%d
                        -Xms%dm
                        -Xmx%dm
                        """, cores, heapMb, heapMb);
    }

    private static String few(long newRatio) {
        return String.format(Locale.ROOT,
                """
                        # Nearly everything dies young, so a small young generation has short pauses.
                        -XX:NewRatio=%d
                        -XX:MaxTenuringThreshold=4
                        # Inlining only small methods halves the time for which a new node is slow, and costs a little top speed.
                        -XX:FreqInlineSize=120
                        -XX:InlineSmallCode=1000
                        """,
                newRatio);
    }

    private static String many(long heapMb) {
        return String.format(Locale.ROOT,
                """
                        # A pause copies the requests in flight whatever the size of the young generation, so a large one has fewer.
                        -Xmn%dm
                        -XX:MaxTenuringThreshold=1
                        """,
                Math.min(heapMb / 3, 2048));
    }

    static int shardsForSharedMachine(int nodes) {
        return shardsForSharedMachine(nodes, CORES);
    }

    /**
     * One shard is the quickest and cheapest until its loop is full, and a small machine is full before that. Otherwise
     * every node leads as many. More shards take more batches, but slow every payment.
     * See {@code journal/few-logs.md}.
     */
    static int shardsForSharedMachine(int nodes, int cores) {
        if (nodes <= 3 && cores < CORES_THAT_FILL_A_REPLICA * nodes) return 1;
        return nodes * Math.clamp(cores / (MANY_CORES * nodes), 1, 4);
    }
}
