package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.fault.Machine.Setting.CLOCK_OFFSET_SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeoutException;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadHold;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views.Created;

/** Every clock is wrong at once. */
record ClockScripts(Stage stage, Testbed bed) {
    /** All nodes restart two hours ahead, and an operator confirms that date. No replica saw that time pass, so a hold of one hour must still be open. */
    void aheadAtRestart() throws IOException, InterruptedException, TimeoutException {
        String hold = stage.insist(bed.nodes(), new PlaceHold("hold", "c0", Stage.SHOP, 100, "USD", 3600))
                .as(Created.class).id();
        stage.kill(bed.nodes());
        for (int node : bed.nodes())
            bed.machine(node).set(CLOCK_OFFSET_SECONDS, Duration.ofHours(2).toSeconds());
        stage.start(bed.nodes());
        stage.awaitHealth();
        stage.offer(bed.nodes(), Duration.ofSeconds(1));
        stage.confirmDate(Instant.now().plus(Duration.ofHours(2)));
        stage.offer(bed.nodes(), Duration.ofSeconds(5));
        stage.insist(bed.nodes(), new ReadHold(hold));
        stage.insist(bed.nodes(), new VoidHold("void", hold));
    }
}
