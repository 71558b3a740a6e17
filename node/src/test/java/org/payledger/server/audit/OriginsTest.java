package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.Origin;

final class OriginsTest {
    @Test
    void aCopyOfUnknownSourceCannotFreeAnotherCopyAlone() {
        var origins = new Origins();
        origins.note(0, Origin.own(0));
        origins.note(1, new Origin(0, 7));
        origins.note(2, new Origin(2, 9));
        origins.note(3, Origin.own(3));

        assertThat(origins.strangerTo(1, List.of(0, 1, 2))).isEmpty();
        assertThat(origins.strangerTo(1, List.of(0, 1, 2, 3))).contains(3);
    }
}
