package org.payledger.tools.importer;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ImportedStates.Receipt;
import org.payledger.server.archive.ImportedStates.States;
import org.payledger.server.cluster.Member;

/**
 * Waits until every node has copied the states that are offered to it. A new shard starts only with all its founders, so the import
 * must not finish before. That also shows that the nodes see this archive, and that its files are sound.
 */
final class Founders {
    /** For how long a node may be silent, or go on failing. It is enough for a restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    /** The ledger's time never goes back, so a node must not start far behind it. */
    private static final Duration SKEW = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(50);

    private static final class Node {
        final Member member;
        @Nullable
        Receipt last;
        long heardNanos = System.nanoTime();
        /** Whether it has been heard since all have had the states. */
        boolean isReady;

        Node(Member member) {
            this.member = member;
        }

        boolean hasStates() {
            return last != null && last.hasStates();
        }

        String name() {
            return "node " + member.id() + " (" + member.url() + ")";
        }
    }

    private final NewCluster cluster;
    private final WorkDirectory work;
    private final States offered;
    private final List<Node> nodes;
    private @Nullable Long repairedNanos;

    Founders(NewCluster cluster, WorkDirectory work, States offered) {
        this.cluster = cluster;
        this.work = work;
        this.offered = offered;
        nodes = cluster.map().members().stream().filter(member -> !cluster.map().shardsOn(member.id()).isEmpty())
                .map(Node::new).toList();
    }

    /** Returns why the import cannot finish, if it cannot. */
    Optional<String> await(WorkDirectory.Request request, ProgressReport report)
            throws IOException, InterruptedException {
        for (;; Thread.sleep(POLL)) {
            if (!work.request().equals(Optional.of(request))) return Optional.of("a later `finish` has called it off");
            for (Node node : nodes) {
                Optional<String> objection = hear(node);
                if (objection.isPresent()) return objection;
            }
            List<String> lacking = nodes.stream().filter(node -> !node.hasStates()).map(Node::name).toList();
            if (!lacking.isEmpty()) {
                nodes.forEach(node -> node.isReady = false);
                report.waiting("Waiting for the last files to reach " + String.join(", ", lacking) + ".");
            } else if (nodes.stream().allMatch(node -> node.isReady)) {
                return Optional.empty();
            }
        }
    }

    private Optional<String> hear(Node node) throws IOException {
        Receipt receipt = cluster.imported().receiptOf(node.member.id())
                .filter(each -> each.offer() == offered.offer()).orElse(null);
        if (receipt == null || receipt.equals(node.last)) {
            return hasLasted(node.heardNanos)
                    ? Optional.of(node.name() + " is not waiting for the import. Start it, and see that it can read and"
                            + " write the archive. If it has lost its disk, give it its directory from `init` again")
                    : Optional.empty();
        }
        if (work.cutOverMicros() - receipt.clockMicros() > TimeUnit.MICROSECONDS.convert(SKEW)) {
            return Optional.of("this machine's clock, which dates the cut-over, is ahead of that of " + node.name()
                    + ". Correct the one that is wrong");
        }
        boolean hasFailed = receipt.failures() > (node.last == null ? 0 : node.last.failures());
        node.last = receipt;
        node.heardNanos = System.nanoTime();
        node.isReady = true;
        if (!hasFailed || receipt.hasStates()) return Optional.empty();
        if (repairedNanos == null) {
            Uploader.repair(work, cluster.imported(), offered);
            repairedNanos = System.nanoTime();
        }
        return hasLasted(repairedNanos)
                ? Optional.of(node.name() + " cannot copy the import: " + receipt.complaint())
                : Optional.empty();
    }

    private static boolean hasLasted(long sinceNanos) {
        return System.nanoTime() - sinceNanos > PATIENCE.toNanos();
    }
}
