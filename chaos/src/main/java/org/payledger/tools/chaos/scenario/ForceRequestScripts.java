package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.check.Promise.ONE_HISTORY;
import static org.payledger.tools.chaos.fault.Machine.Setting.CLOCK_OFFSET_SECONDS;
import static org.payledger.tools.chaos.fault.Machine.Setting.SYNC_DELAY_MILLIS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import tools.jackson.databind.JsonNode;

/**
 * {@code force-quorum}, given twice, late, on two nodes and cut off. The command may refuse whatever it likes, so its exit
 * code is judged only where it must refuse. Each script makes sure that a survivor holds every acknowledged payment, so none may be lost.
 */
record ForceRequestScripts(Stage stage, Testbed bed) {
    private static final Duration TO_TAKE_EFFECT = Duration.ofSeconds(10);
    private static final int ROUNDS = 4;
    private static final List<Integer> ALL_SHARDS = IntStream.range(0, Stage.SHARDS).boxed().toList();

    /** Two nodes are lost. The force request is cut off by a crash, given again, and repeated once it has worked and after the repair. */
    void repeatedAndCutOff() throws IOException, InterruptedException, TimeoutException {
        loseAllBut(List.of(0));
        Process cutOff = startForceRequest(0, ALL_SHARDS);
        Thread.sleep(700);
        stage.kill(List.of(0));
        cutOff.destroyForcibly().waitFor();
        stage.start(List.of(0));
        force(List.of(0));
        stage.pay(List.of(0));
        requestForce(0);
        stage.pay(List.of(0));
        stage.start(bed.nodes());
        stage.awaitHealth();
        requestForce(0);
        requestForce(1);
        stage.offer(bed.nodes(), TO_TAKE_EFFECT);
    }

    /** The force request is given on a stopped node, but the others return. An hour later all reboot, and that node starts first. */
    void stale() throws IOException, InterruptedException, TimeoutException {
        requestForceAndReturn();
        Duration later = Duration.ofHours(1);
        for (int node : bed.nodes()) {
            bed.machine(node).set(CLOCK_OFFSET_SECONDS, later.toSeconds());
            bed.reboot(node);
        }
        stage.start(List.of(0));
        stage.tempt(List.of(0));
        stage.start(bed.nodes());
        stage.advanceTime(later);
    }

    /** The same, with no time between: the force request is still fresh when the node starts, but the others have moved on. */
    void overtaken() throws IOException, InterruptedException, TimeoutException {
        requestForceAndReturn();
        stage.start(List.of(0));
        stage.offer(List.of(0), TO_TAKE_EFFECT);
        stage.start(bed.nodes());
    }

    private void requestForceAndReturn() throws IOException, InterruptedException, TimeoutException {
        stage.kill(List.of(0));
        requestForce(0);
        stage.pay(List.of(1, 2));
        stage.kill(List.of(1, 2));
    }

    /** The force request is given while all is well. It must not lie in wait for the partition, or the restart, that comes next. */
    void declined() throws IOException, InterruptedException, TimeoutException {
        requestForce(0);
        stage.pay(bed.nodes());
        stage.isolate(List.of(0));
        stage.pay(List.of(1, 2));
        stage.kill(List.of(0));
        stage.start(List.of(0));
        stage.tempt(List.of(0));
        stage.heal();
    }

    /** A machine's snapshot is taken as it is given a force request, and restored after the cluster has been repaired. */
    void inOldCopy() throws IOException, InterruptedException, TimeoutException {
        loseAllBut(List.of(0));
        bed.freeze(0);
        Process forceRequest = startForceRequest(0, ALL_SHARDS);
        Thread.sleep(3000);
        MachineImage image = MachineImage.take(bed, 0, "ordered");
        stage.commands().exitCode(forceRequest);
        force(List.of(0));
        stage.start(bed.nodes());
        stage.awaitHealth();
        stage.pay(bed.nodes());
        Thread.sleep(Stage.AGEING);
        stage.isolate(List.of(0));
        stage.kill(List.of(0));
        image.restore(bed);
        stage.start(List.of(0));
        stage.tempt(List.of(0));
        stage.heal();
    }

    /** Both survivors of five are given the force request at once. Each is then asked to pay out all that some accounts hold. */
    void rivals() throws IOException, InterruptedException, TimeoutException {
        List<Integer> survivors = List.of(0, 1);
        List<String> accounts = IntStream.range(0, 6).mapToObj(i -> "saver" + i).toList();
        for (String account : accounts)
            stage.insist(bed.nodes(), new OpenAccount(account, "customer", "USD", 1000, 0));
        loseAllBut(survivors);
        // Commands take uneven times to start, so the nodes sleep until both have. Slow disks then keep them in step.
        for (int node : survivors) {
            bed.machine(node).set(SYNC_DELAY_MILLIS, 300);
            bed.setPaused(node, true);
        }
        List<Process> forceRequests = List.of(startForceRequest(0, ALL_SHARDS), startForceRequest(1, ALL_SHARDS));
        Thread.sleep(2000);
        for (int node : survivors)
            bed.setPaused(node, false);
        boolean accepted = false;
        for (Process forceRequest : forceRequests)
            accepted |= stage.commands().exitCode(forceRequest) == 0;
        Thread.sleep(3000);
        for (int node : survivors)
            bed.machine(node).set(SYNC_DELAY_MILLIS, 0);
        // Each may have won one shard, and both commands have then failed.
        if (accepted || stage.commands().printed().contains("has been forced")) {
            for (int node : survivors) {
                stage.await("node " + node + " to take the root key",
                        () -> !stage.status(node).isMissingNode() && stage.acceptsRoot(node));
            }
        }
        stage.offer(survivors, TO_TAKE_EFFECT);
        for (String account : accounts) {
            long payouts = survivors.stream().filter(node -> stage.attempt(node,
                    new Transfer("{" + account + "}payout-" + node, account, "funding:USD", 1000, "USD")).succeeded())
                    .count();
            stage.findings().expect(ONE_HISTORY, payouts <= 1, () -> account + " was paid out by both survivors");
        }
        force(survivors);
        stage.start(bed.nodes());
        stage.endResending();
    }

    /** The two nodes that were given up were not lost after all. They return together, at first out of the survivor's reach. */
    void lostNodesReturn() throws IOException, InterruptedException, TimeoutException {
        List<Integer> lost = List.of(1, 2);
        stage.kill(List.of(2));
        stage.pay(List.of(0));
        stage.kill(List.of(1));
        Thread.sleep(Stage.AGEING);
        force(List.of(0));
        stage.pay(List.of(0));
        stage.isolate(List.of(0));
        stage.start(lost);
        stage.tempt(lost);
        stage.heal();
    }

    /**
     * Shard 1 is forced while one of its nodes is down, and then loses the survivor too. The node that was down gets a force request,
     * though shard 0 remembers the forced quorum that it missed.
     */
    void outdatedCopy() throws IOException, InterruptedException, TimeoutException {
        List<Integer> holders = stage.status(0).path("shards").path(1).path("replicas").valueStream()
                .map(JsonNode::asInt).toList();
        int survivor = holders.getFirst();
        int outdated = holders.getLast();
        stage.kill(List.of(outdated));
        stage.pay(List.of(survivor));
        stage.kill(List.of(holders.get(1)));
        force(List.of(survivor), List.of(1));
        stage.pay(List.of(survivor));
        stage.kill(List.of(survivor));
        stage.start(List.of(outdated));
        stage.await("node " + outdated + " to give its status", () -> !stage.status(outdated).isMissingNode());

        String refusal = "the copy of shard 1 lacks an earlier forced quorum";
        int exitCode = stage.commands().exitCode(startForceRequest(outdated, List.of(1)));
        stage.findings().expect(ONE_HISTORY, exitCode != 0 && stage.commands().printed().contains(refusal),
                () -> "force-quorum exited with " + exitCode + ", and was to fail because " + refusal);
        stage.await("the status to say why", () -> stage.status(0).path("problems").toString().contains(refusal));
        stage.offer(List.of(outdated), TO_TAKE_EFFECT);
        stage.start(bed.nodes());
    }

    /** Does as the runbook says: gives the force request on one survivor, and on the next if a shard still has no leader. */
    void force(List<Integer> survivors) throws IOException, InterruptedException, TimeoutException {
        force(survivors, ALL_SHARDS);
    }

    void force(List<Integer> survivors, List<Integer> requested)
            throws IOException, InterruptedException, TimeoutException {
        for (int turn = 0; turn < ROUNDS * survivors.size(); turn++) {
            int node = survivors.get(turn % survivors.size());
            stage.await("node " + node + " to give its status", () -> !stage.status(node).isMissingNode());
            stage.commands().exitCode(startForceRequest(node, requested));
            for (long end = System.nanoTime() + TO_TAKE_EFFECT.toNanos(); System.nanoTime() < end;) {
                JsonNode shards = stage.status(node).path("shards");
                if (!shards.isEmpty() && shards.valueStream().allMatch(shard -> shard.path("leader").isNumber())
                        && stage.acceptsRoot(node)) {
                    stage.noteForced(requested);
                    return;
                }
                Thread.sleep(200);
            }
        }
        throw new TimeoutException("force-quorum gives the nodes " + survivors + " no leader");
    }

    /** The last payments need a bare majority that includes the survivors, so these hold them all. */
    private void loseAllBut(List<Integer> survivors) throws IOException, InterruptedException, TimeoutException {
        int majority = survivors.size() + 1;
        stage.destroy(bed.nodes().subList(majority, bed.nodes().size()));
        stage.pay(survivors);
        stage.destroy(List.of(majority - 1));
        Thread.sleep(3000); // A leader takes a while to notice that it is alone.
    }

    private void requestForce(int node) throws IOException, InterruptedException, TimeoutException {
        stage.commands().exitCode(startForceRequest(node, ALL_SHARDS));
    }

    Process startForceRequest(int node, List<Integer> shards) throws IOException {
        stage.step("force a quorum on node " + node);
        List<String> line = new ArrayList<>(
                List.of("cluster", "force-quorum", "--accept-data-loss", stage.archiveOption(),
                        "--dir=" + bed.cluster().directory(node).root()));
        shards.forEach(shard -> line.add(Integer.toString(shard)));
        return stage.commands().start(line);
    }
}
