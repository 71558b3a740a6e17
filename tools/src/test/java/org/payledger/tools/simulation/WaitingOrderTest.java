package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.ForceOrder;
import org.payledger.ledger.model.SlotMap;

/** An order that waits for another shard goes on asking the nodes that it takes for gone. */
final class WaitingOrderTest {
    @Test
    void aSurvivorThatReturnsMeanwhileKeepsWhatTheArchiveLacks() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm(3, 3, 2))) {
            Script script = archive.script;
            int shard = archive.cluster.map().slots().shardOf(SlotMap.slotOf("ann"));
            archive.depositAndShip();
            script.kill(1, 2);
            script.forceWithMap(0, 0, 1);
            archive.depositAndShip();
            archive.bucket.failing.put(0, 1.0);
            archive.deposit();
            archive.cluster.machine(0).losePower();
            archive.bucket.failing.clear();

            script.start(1);
            script.runFor(2);
            archive.fetchCopy(1, shard);
            script.orderWithMap(1, shard);
            script.runFor(15);
            assertThat(script.problem(1, shard)).contains(ForceOrder.WAITS);
            script.start(0);
            script.orderWithMap(0, 1 - shard);
            script.runFor(15);
            String problem = script.problem(1, shard);
            script.orderWithMap(0, shard);

            assertThat(script.balance("ann")).isEqualTo(3);
            assertThat(problem).contains(ForceOrder.DECLINED, "node 0 has more of its log");
        }
    }
}
