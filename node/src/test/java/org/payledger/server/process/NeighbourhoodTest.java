package org.payledger.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.host.log.ClusterVersions;

class NeighbourhoodTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a node of a new cluster,             true,  2, 0, 0,    true
            an added node,                       true,  0, 0, 0,    true
            an emptied node of a busy cluster,   true,  2, 2, 5000, true
            an emptied node of an idle cluster,  true,  2, 2, 0,    false
            a restart under load,                false, 2, 2, 5000, true
            a restart with little load,          false, 2, 2, 10,   false
            a restart while another is down,     false, 2, 1, 5000, false
            a restart of all,                    false, 2, 0, 0,    false
            """)
    void aNodeWarmsUpOnlyIfClientsGain(String name, boolean isNew, int size, int serving, int rate, boolean warms) {
        assertThat(Neighbourhood.worthWarmingUp(isNew, () -> of(size, serving, rate)).getAsBoolean()).as(name)
                .isEqualTo(warms);
    }

    @Test
    void aNodeStopsWarmingUpWhenItIsNeeded() {
        var now = new AtomicReference<>(of(2, 2, 5000));
        BooleanSupplier worthwhile = Neighbourhood.worthWarmingUp(false, now::getPlain);
        assertThat(worthwhile.getAsBoolean()).isTrue();
        now.set(of(2, 1, 5000));
        assertThat(worthwhile.getAsBoolean()).isFalse();
    }

    @Test
    void aNodeThatIsLateInARestartOfAllServesAtOnce() {
        assertThat(Neighbourhood.worthWarmingUp(false, () -> of(2, 2, 5000, 15_000)).getAsBoolean()).isFalse();
    }

    private static Neighbourhood of(int size, int serving, int rate) {
        return of(size, serving, rate, 3_600_000);
    }

    private static Neighbourhood of(int size, int serving, int rate, long ageMillis) {
        return new Neighbourhood(size, Collections.nCopies(serving,
                new NodeReport(1, "", ClusterVersions.THIS_RELEASE, true, 0, rate, 0, 0, List.of(),
                        new AuditStatus(0, List.of()), List.of(), null, null, null, null, null, null, null, null,
                        new NodeReport.Life(1, ageMillis))));
    }
}
