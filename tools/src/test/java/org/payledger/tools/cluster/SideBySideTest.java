package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.net.Address;
import org.payledger.server.archive.Restoration;
import org.payledger.server.cluster.ClusterMap;

class SideBySideTest {
    @Test
    void aRestoresShardsAreFetchedTogetherAndAFailureLeavesNoCluster(@TempDir Path dir) {
        assumeTrue(Restoration.AT_ONCE > 1);
        var directory = new ClusterDirectory(dir.resolve("cluster"));
        ClusterMap map = LedgerOptions.withShards(2).newMap(1, 2, "../archive");
        List<Site> sites = List.of(new Site(new Address("127.0.0.1", 1), new Address("127.0.0.1", 2), ""));
        var secondBegan = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
        ClusterDirectory.Seed seed = (shard, _) -> {
            if (shard == 1) secondBegan.complete(true);
            secondBegan.join();
            throw new IOException("the archive has gone");
        };
        assertThatThrownBy(
                () -> directory.foundSideBySide(map, sites, new ClusterDirectory.Security(false, null), "", seed))
                .hasMessageContaining("the archive has gone");
        assertThat(directory.holdsCluster()).isFalse();
    }
}
