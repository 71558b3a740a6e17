package org.payledger.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ForceRequest;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.PidFile;
import org.payledger.tools.cli.CommandFailure;
/** Waits for what a node's replicas make of their requests to force a quorum, and tells the operator. */
final class ForceRequestAnswers {
    /** Copies that are forced together wait for each other for a moment. A longer wait may need another command. */
    private static final Duration LASTING_WAIT = Duration.ofSeconds(8);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final String AGAIN = ". Give it again once the node runs, if the shard still has no leader";

    private final NodeDirectory directory;
    private final int node;
    private final Map<Integer, Integer> forcedBefore;

    /** @param forcedBefore how often each of the shards had been forced when the force request was given */
    ForceRequestAnswers(NodeDirectory directory, int node, Map<Integer, Integer> forcedBefore) {
        this.directory = directory;
        this.node = node;
        this.forcedBefore = forcedBefore;
    }

    /** It fails if a force request is declined or void. One that is still open when it returns may yet be obeyed. */
    void report(Consumer<String> say) throws IOException, InterruptedException {
        Map<Integer, String> open = await();
        List<Integer> forced = forcedBefore.keySet().stream().filter(shard -> !open.containsKey(shard)).toList();
        if (!forced.isEmpty()) {
            say.accept("A quorum has been forced for the shards " + forced
                    + ". Replace the lost nodes, to restore their copies.");
        }
        List<String> failures = new ArrayList<>();
        boolean stopped = !PidFile.isHeld(directory);
        open.forEach((shard, answer) -> {
            String replica = "shard " + shard + " on node " + node + ": ";
            if (answer.startsWith(ForceRequest.DECLINED)) {
                failures.add(replica + answer + (answer.equals(ForceRequest.VOID) ? AGAIN : ""));
            } else if (stopped) {
                failures.add(replica + "the node has stopped, which voids the force request" + AGAIN);
            } else if (Consensus.hasForceRequest(directory.consensus(), shard)) {
                failures.add(
                        replica + "it has not taken the force request. It may be halted or paused, or run an older release");
            } else {
                say.accept("The replica of " + replica
                        + (answer.isEmpty() ? "it is still checking the force request" : answer)
                        + ". `payledger status` shows what comes of it.");
            }
        });
        if (!failures.isEmpty()) throw new CommandFailure(String.join(System.lineSeparator(), failures));
    }

    private Map<Integer, String> await() throws IOException, InterruptedException {
        long start = System.nanoTime();
        for (long unansweredAt = start;; Thread.sleep(INTERVAL)) {
            Map<Integer, String> open = unobeyed();
            long now = System.nanoTime();
            if (open.containsValue("")) unansweredAt = now;
            if (open.values().stream().allMatch(answer -> answer.startsWith(ForceRequest.DECLINED))
                    || now - unansweredAt > LASTING_WAIT.toNanos() || now - start > PATIENCE.toNanos()
                    || !PidFile.isHeld(directory)) {
                return open;
            }
        }
    }

    /** The shards that have not been forced, each with its replica's answer, which is empty until it has given one. */
    Map<Integer, String> unobeyed() throws IOException {
        Map<Integer, String> open = new TreeMap<>();
        for (Map.Entry<Integer, Integer> before : forcedBefore.entrySet()) {
            int shard = before.getKey();
            if (Consensus.forcedQuorums(directory.consensus(), shard) <= before.getValue())
                open.put(shard, Consensus.answerToForceRequest(directory.consensus(), shard).orElse(""));
        }
        return open;
    }
}
