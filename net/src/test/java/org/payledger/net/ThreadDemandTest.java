package org.payledger.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

class ThreadDemandTest {
    private static final Path SCHEDULING = Path.of("/proc/thread-self/schedstat");

    @Test
    @EnabledIf("systemCountsWaits")
    void eachReadingHasTheThreadsPresentWait() throws IOException, InterruptedException {
        var demand = new ThreadDemand();
        for (int reading = 0; reading < 20; reading++) {
            Thread.sleep(1);
            long before = waitedNanos();
            long wanted = demand.nanos();
            assertThat(demand.waitedNanos()).isBetween(before, waitedNanos()).isLessThan(wanted);
        }
    }

    static boolean systemCountsWaits() {
        return Files.isReadable(SCHEDULING);
    }

    private static long waitedNanos() throws IOException {
        return Long.parseLong(Files.readString(SCHEDULING).split(" ", -1)[1]);
    }
}
