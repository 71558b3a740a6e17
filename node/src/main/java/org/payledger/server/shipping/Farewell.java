package org.payledger.server.shipping;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.Answer;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves a note in an archive that the cluster has given up, so that nobody with an older map takes it for the present one. Each
 * node that sees the change tries until it succeeds, since the archive may have been given up for being down. A node that lacks
 * the archive's end leaves none: its disk is old or a copy, and the note would lead the ledger's own nodes astray.
 */
record Farewell(ArchiveCheck check, Hosts hosts, ArchiveSettings left, ClusterArchive former,
        ClusterArchive.Move move) {
    private static final Logger LOG = LoggerFactory.getLogger(Farewell.class);
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** For a node that starts, since every node may have restarted before the note could be left. */
    static Farewell again(ArchiveCheck check, Hosts hosts, ClusterArchive former, String location) {
        ClusterMap map = check.maps().current();
        return new Farewell(check, hosts, new ArchiveSettings(location, 1), former,
                new ClusterArchive.Move(map.version(), map.archive()));
    }

    void leave() {
        leave(FIRST_PAUSE_NANOS);
    }

    private void leave(long pauseNanos) {
        List<ShardHost> current = hosts.all().stream().filter(host -> host.replica().status().caughtUp()).toList();
        if (current.isEmpty()) {
            rest(0, pauseNanos);
            return;
        }
        Loop loop = check.loop();
        Futures.all(current, host -> check.holdsEndIn(former.shard(host.number()), host)).thenComposeAsync(
                held -> held.contains(Answer.NO)
                        ? CompletableFuture.failedFuture(new IOException("it holds entries that this node lacks"))
                        : loop.offload(Loop.Workers.URGENT, this::write),
                loop).whenComplete((_, failure) -> {
                    if (failure == null) return;
                    if (pauseNanos == FIRST_PAUSE_NANOS)
                        LOG.warn("Could not yet mark the former archive as given up: {}",
                                Destination.reasonOf(failure));
                    rest(pauseNanos, Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS));
                });
    }

    /** If the cluster comes back, the note is due at once, since only that tells a restore where it has been meanwhile. */
    private void rest(long leftNanos, long nextPauseNanos) {
        check.loop().schedule(FIRST_PAUSE_NANOS, () -> {
            if (leftNanos <= FIRST_PAUSE_NANOS || left.isKeptBy(check.maps().current().archive()))
                leave(nextPauseNanos);
            else
                rest(leftNanos - FIRST_PAUSE_NANOS, nextPauseNanos);
        });
    }

    /** An archive that was begun again in the same place takes the note itself. */
    private boolean write() throws IOException {
        Long identity = left.identityAsNumber();
        Long found = former.origin().identity();
        ArchiveSettings successor = move.successor();
        if (identity != null && !found.equals(identity)
                && (successor == null || !found.equals(successor.identityAsNumber())))
            throw new IOException(former.store().describe("") + " holds another archive");
        former.note(move);
        return true;
    }
}
