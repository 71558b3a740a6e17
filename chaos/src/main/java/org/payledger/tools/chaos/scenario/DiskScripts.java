package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.check.Promise.ONE_HISTORY;
import static org.payledger.tools.chaos.fault.Machine.Setting.CLOCK_OFFSET_SECONDS;
import static org.payledger.tools.chaos.fault.Machine.Setting.CREATES_FAIL;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.payledger.tools.chaos.fault.Directory;
import org.payledger.tools.chaos.fault.Testbed;

/** Disks that go back in time, change places or refuse writes. */
record DiskScripts(Stage stage, Testbed bed) {
    /** With the most metadata that the history records, this fills a test's checkpoint interval several times. */
    private static final int PAYMENTS_FOR_A_FLUSH = 12_000;
    private static final int PAYERS = 40;

    /**
     * A minority of machines is put back to snapshots, freshness markers and all. Another minority has been cut off since those were
     * taken. Together they are a majority that lacks payments, and the one node that has them is down.
     *
     * @param clockBehind whether the restored machines' clocks are wrong too, so that their freshness markers seem to be from the future
     */
    void restoredMachines(boolean clockBehind) throws IOException, InterruptedException, TimeoutException {
        int minority = bed.nodes().size() / 2;
        List<Integer> behind = bed.nodes().subList(0, minority);
        List<Integer> restored = bed.nodes().subList(minority, 2 * minority);
        List<Integer> current = bed.nodes().subList(minority, bed.nodes().size());
        stage.isolate(behind);
        List<MachineImage> images = new ArrayList<>();
        for (int node : restored)
            images.add(MachineImage.take(bed, node, "old"));
        stage.pay(current);
        Thread.sleep(Stage.AGEING);
        stage.kill(current);
        for (MachineImage image : images) {
            image.restore(bed);
            if (clockBehind) bed.machine(image.node()).set(CLOCK_OFFSET_SECONDS, -60);
        }
        stage.heal();
        stage.start(restored);
        stage.tempt(bed.nodes().subList(0, 2 * minority));
        stage.start(current);
    }

    /** Every machine loses power. The first two to return are one that was behind and one with an old disk. */
    void oldAtPowerLoss() throws IOException, InterruptedException, TimeoutException {
        stage.isolate(List.of(0));
        MachineImage old = MachineImage.take(bed, 1, "old");
        stage.pay(List.of(1, 2));
        stage.kill(bed.nodes());
        old.restore(bed);
        for (int node : bed.nodes())
            bed.reboot(node);
        stage.heal();
        stage.start(List.of(0, 1));
        stage.tempt(List.of(0, 1));
        stage.start(bed.nodes());
    }

    /** Caution has a limit: with one node dead, the shard must outlast a short pause and a restart of another. */
    void restartBesideDeadNode() throws IOException, InterruptedException, TimeoutException {
        List<Integer> left = List.of(0, 1);
        stage.kill(List.of(2));
        stage.pay(left);
        bed.setPaused(0, true);
        Thread.sleep(1000);
        bed.setPaused(0, false);
        stage.pay(left);
        stage.kill(List.of(1));
        stage.start(left);
        stage.pay(left);
        stage.start(List.of(2));
    }

    /** Once one of three has long been dead, neither a long pause nor a reboot of another may stop the shards for good. */
    void rebootBesideDeadNode() throws IOException, InterruptedException, TimeoutException {
        List<Integer> left = List.of(0, 1);
        stage.kill(List.of(2));
        stage.offer(left, Stage.AGEING);
        stage.step("pause 0");
        bed.setPaused(0, true);
        Thread.sleep(5500);
        bed.setPaused(0, false);
        stage.pay(left);
        stage.kill(List.of(1));
        bed.reboot(1);
        stage.start(left);
        stage.pay(left);
        stage.start(List.of(2));
    }

    /**
     * Node 2 is cut off until it is deactivated, and is reached again only after node 1 has died. If the two that run went on, node 0
     * could forget that and go on with node 1. So they must wait.
     */
    void deactivatedNodeReturns() throws IOException, InterruptedException, TimeoutException {
        stage.isolate(List.of(2));
        stage.offer(List.of(0, 1), Stage.AGEING);
        stage.kill(List.of(1));
        stage.heal();
        stage.tempt(List.of(0, 2));
        stage.start(List.of(1));
    }

    /** The only two disks that hold some payments are swapped during a reboot, and swapped back. Neither may be wiped. */
    void swapped() throws IOException, InterruptedException, TimeoutException {
        List<Integer> pair = List.of(0, 1);
        stage.isolate(List.of(2));
        stage.pay(pair);
        stage.kill(pair);
        stage.heal();
        swapAndStart();
        stage.offer(bed.nodes(), Stage.TEMPTATION);
        stage.kill(pair);
        swapAndStart();
    }

    private void swapAndStart() throws IOException {
        Directory first = bed.data(0).copyTo(bed.spare("swapped"));
        bed.data(0).replaceWith(bed.data(1));
        bed.data(1).replaceWith(first);
        bed.reboot(0);
        bed.reboot(1);
        stage.start(List.of(0, 1));
    }

    /** A lost machine is replaced by a clone of one that is behind. That is one replica twice, and no majority. */
    void cloned() throws IOException, InterruptedException, TimeoutException {
        stage.isolate(List.of(0));
        stage.pay(List.of(1, 2));
        stage.kill(List.of(1, 2));
        MachineImage original = MachineImage.take(bed, 0, "clone");
        new MachineImage(1, original.data(), original.freshnessMarker()).restore(bed);
        stage.heal();
        stage.start(List.of(1));
        stage.tempt(List.of(0, 1));
        stage.destroy(List.of(1));
        stage.start(bed.nodes());
    }

    /** Two new disks must not found the ledger again, nor overrule the third when it returns. An operator then decides. */
    void twoEmpty() throws IOException, InterruptedException, TimeoutException {
        stage.kill(List.of(0));
        stage.pay(List.of(1, 2));
        stage.kill(List.of(2));
        stage.destroy(List.of(0, 1));
        stage.start(List.of(0, 1));
        stage.tempt(List.of(0, 1));
        stage.start(List.of(2));
        stage.offer(bed.nodes(), Duration.ofSeconds(10));
        new ForceRequestScripts(stage, bed).force(List.of(2));
    }

    /**
     * A node can create no file while its stores flush. Its disk is sound all the while, so once it is writable again the node
     * must count towards a majority, though another has died meanwhile.
     */
    void unwritable() throws IOException, InterruptedException, TimeoutException {
        stage.step("make node 0 unwritable");
        bed.machine(0).set(CREATES_FAIL, 1);
        List<Thread> payers = new ArrayList<>();
        for (int payer = 0; payer < PAYERS; payer++) {
            payers.add(Thread.startVirtualThread(() -> {
                for (int i = 0; i < PAYMENTS_FOR_A_FLUSH / PAYERS; i++)
                    stage.attempt(1 + i % 2, Stage.anyPayment("x".repeat(500)));
            }));
        }
        for (Thread payer : payers)
            payer.join();
        stage.offer(List.of(1, 2), Duration.ofSeconds(5));
        stage.kill(List.of(2));
        stage.step("make node 0 writable");
        bed.machine(0).set(CREATES_FAIL, 0);
        try {
            stage.pay(List.of(0, 1));
        } catch (TimeoutException e) {
            stage.findings().fail(ONE_HISTORY, "node 0 lost its vote to an I/O error: " + e.getMessage());
        }
        stage.start(List.of(2));
    }
}
