package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Traits;
import org.payledger.server.auth.KeyTable;

@Timeout(30)
class KeyLeaseTest {
    private final MemoryLedger ledger = new MemoryLedger(1);
    private final List<List<byte[]>> readsOfEachGateway = new CopyOnWriteArrayList<>();

    /** A gateway puts the reads of one turn in one frame, and a frame that is not timeless may wait for slow disks. */
    @Test
    void theKeysAreReadThroughAGatewayThatSendsNoReadThatMayWait(@TempDir Path directory) {
        MemoryLedger watched = new MemoryLedger(1) {
            @Override
            public Gateway gateway(EventLoop loop) {
                return watchedGateway(loop);
            }
        };
        try (TestNode node = new TestNode(watched, directory)) {
            int status;
            do {
                status = node.get("/v1/accounts/nobody").status();
            } while (status == 503);
            assertThat(status).isEqualTo(404);
        }
        assertThat(readsOfEachGateway).anyMatch(
                reads -> !reads.stream().allMatch(frame -> Frames.freshnessOf(frame) == Traits.Freshness.TIMELESS))
                .filteredOn(reads -> reads.stream().anyMatch(KeyLeaseTest::readsKeys)).isNotEmpty()
                .allMatch(reads -> reads.stream()
                        .allMatch(frame -> Frames.freshnessOf(frame) == Traits.Freshness.TIMELESS));
    }

    private static boolean readsKeys(byte[] frame) {
        return new String(frame, ISO_8859_1).contains(KeyTable.REGISTER);
    }

    private Gateway watchedGateway(EventLoop loop) {
        List<byte[]> reads = new CopyOnWriteArrayList<>();
        readsOfEachGateway.add(reads);
        return new MemoryLedger(1) {
            @Override
            synchronized byte[] handle(int number, Access access, byte[] frame) {
                if (access == Access.READ) reads.add(frame);
                return ledger.handle(number, access, frame);
            }
        }.gateway(loop);
    }
}
