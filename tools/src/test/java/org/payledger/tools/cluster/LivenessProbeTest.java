package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.payledger.net.Address;

class LivenessProbeTest {
    @Test
    void itFailsOnlyWhileALoopIsStuck() throws IOException {
        var address = new Address("127.0.0.1", LocalCluster.freePorts(1));
        var stuck = new AtomicBoolean(true);
        HttpServer probe = LivenessProbe.start(address,
                () -> stuck.get() ? new CompletableFuture<>() : CompletableFuture.completedFuture(true));
        try {
            assertThat(statusAt(address)).isEqualTo(503);
            stuck.set(false);
            assertThat(statusAt(address)).isEqualTo(200);
        } finally {
            probe.stop(0);
        }
    }

    private static int statusAt(Address address) throws IOException {
        return ((HttpURLConnection) URI.create("http://" + address + "/live").toURL().openConnection())
                .getResponseCode();
    }
}
