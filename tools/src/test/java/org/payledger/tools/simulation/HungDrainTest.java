package org.payledger.tools.simulation;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.payledger.server.cluster.Member;

/** A sick disk is a usual reason to drain a node, so the end of the drain must not wait for that disk. */
final class HungDrainTest {
    private static final int SICK = 1;

    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(Plan.calm(4, 3, 3));

    @Test
    void aDrainEndsThoughTheNodeCannotDeleteItsReplicas() {
        archive.depositAndShip();
        archive.takeCheckpoints();
        archive.script.compareCopies();
        archive.cluster.invariants.excuse(SICK, Invariants.Excuse.DISK_HUNG);
        archive.cluster.machine(SICK).setDiskHangs(true);

        archive.script.change(0, map -> map.draining(SICK));

        archive.cluster.demand("its removal", () -> archive.cluster.map().member(SICK).state() == Member.State.REMOVED);
    }
}
