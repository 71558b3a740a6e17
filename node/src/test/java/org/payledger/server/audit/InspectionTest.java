package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InspectionTest {
    @Test
    void aReplicaThatIsAskedBetweenItsFailureAndTheEndOfItsStepIsNotWaitedFor() {
        assertThat(new Inspection.Progress(true, 0, 0, 0, 0, List.of(), List.of(), "damaged", null).busy()).isFalse();
    }
}
