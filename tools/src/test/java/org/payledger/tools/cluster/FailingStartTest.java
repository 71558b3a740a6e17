package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.tools.chaos.fault.Machine;
import org.payledger.tools.chaos.fault.Testbed;

@Timeout(180)
@EnabledOnOs(OS.LINUX)
class FailingStartTest {
    @ParameterizedTest
    @CsvSource({"DISK_FULL, No space left on device", "SYNC_FAILS, output error"})
    void aNodeThatStartsOnAFailingDiskSaysSoAndServesOnceItWorks(Machine.Setting fault, String cause, @TempDir Path dir)
            throws Exception {
        try (var bed = new Testbed(dir.resolve("cluster"), 1, 1, LocalCluster.freePorts(2))) {
            bed.start(/* withProxies= */ false, /* withMachines= */ true);
            bed.cluster().awaitReady();
            bed.kill(List.of(0));

            bed.machine(0).set(fault, 1);
            bed.start(0);
            Path log = bed.cluster().log(0);
            while (bed.running(0) && !Files.readString(log).contains("until its disk works"))
                Thread.sleep(100);
            assertThat(bed.running(0)).as("whether it still runs").isTrue();
            assertThat(log).content().contains(cause);

            bed.machine(0).set(fault, 0);
            bed.cluster().awaitReady();
        }
    }
}
