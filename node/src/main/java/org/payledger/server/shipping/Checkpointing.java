package org.payledger.server.shipping;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.Stretch;
import org.payledger.server.host.ShardHost;

/**
 * A leader's side of the {@link Notice}s. The archivist stays the replica that uploaded the latest checkpoint, whoever leads, since
 * another shares few of its files. The next replica takes over only once it has failed for a while.
 */
final class Checkpointing {
    private static final long CALL_MILLIS = 2_000;
    /** How long an archivist may fail before it is replaced, as a share of the time between checkpoints. */
    private static final int PATIENCE_DIVISOR = 6;
    private static final long OVERDUE_NANOS = TimeUnit.HOURS.toNanos(6);

    private final ShardHost host;
    private final Loop loop;
    private final Network network;
    private final Destination destination;
    private final Duration every;
    private int archivist = -1;
    private @Nullable Long dueSince;
    private @Nullable Long failingSince;
    private @Nullable String problem;

    Checkpointing(ShardHost host, Loop loop, Network network, Destination destination, Duration every) {
        this.host = host;
        this.loop = loop;
        this.network = network;
        this.destination = destination;
        this.every = every;
    }

    /** Part of a sentence for an operator. */
    @Nullable
    String problem() {
        boolean isOverdue = dueSince != null && loop.nanoTime() - dueSince > OVERDUE_NANOS;
        return problem == null && isOverdue ? "a checkpoint has been due for hours from node " + archivist : problem;
    }

    /**
     * Tells each replica how far the log has been shipped. It completes with whether a checkpoint has been uploaded, and never fails.
     *
     * @param checkpoints the stretch's; null while it has no chunk, and so cannot be given one
     * @param spoiled one that does not lead to the present, so that the next is due at once
     */
    CompletableFuture<Boolean> tell(Stretch stretch, long shipped, @Nullable List<Checkpoint.Name> checkpoints,
            Checkpoint.@Nullable Name spoiled, long nowMicros) {
        List<Integer> members = host.replica().status().members();
        var plain = new Notice(host.number(), destination.settings.location(), shipped, null, checkpoints != null);
        for (int node : members)
            send(node, plain);
        Checkpoint.Name latest = checkpoints == null || checkpoints.isEmpty() ? null : checkpoints.getLast();
        boolean isDue = checkpoints != null && (latest == null
                || (shipped > latest.index()
                        && (latest.equals(spoiled) || nowMicros - latest.timeMicros() >= every.toNanos() / 1000)));
        if (!isDue || members.isEmpty()) {
            dueSince = null;
            return CompletableFuture.completedFuture(false);
        }
        if (dueSince == null) dueSince = loop.nanoTime();
        var wanted = new Notice(plain.shard(), plain.location(), shipped,
                new Notice.Wanted(stretch, shipped + 1), plain.hasChunk());
        return lastArchivist(stretch, latest).thenCompose(last -> {
            archivist = members.contains(last) ? last : network.self();
            int asked = archivist;
            return send(asked, wanted).thenApply(answer -> hear(asked, answer, members, latest != null));
        });
    }

    private CompletableFuture<Integer> lastArchivist(Stretch stretch, Checkpoint.@Nullable Name latest) {
        if (archivist >= 0 || latest == null) return CompletableFuture.completedFuture(archivist);
        return loop.offload(Loop.Workers.URGENT,
                () -> destination.archive.shard(host.number()).checkpoint(stretch, latest).node())
                .exceptionally(_ -> network.self());
    }

    private boolean hear(int node, Notice.Answer answer, List<Integer> members, boolean canWait) {
        if (answer.problem() != null || answer.state() == Notice.State.DONE)
            problem = answer.problem() == null ? null : "node " + node + " " + answer.problem();
        if (answer.state() != Notice.State.FAILED) {
            failingSince = null;
            return answer.state() == Notice.State.DONE;
        }
        if (failingSince == null) failingSince = loop.nanoTime();
        if (!canWait || loop.nanoTime() - failingSince > every.toNanos() / PATIENCE_DIVISOR) {
            archivist = members.get((members.indexOf(node) + 1) % members.size());
            failingSince = null;
        }
        return false;
    }

    private CompletableFuture<Notice.Answer> send(int node, Notice notice) {
        return network.call(node, Service.ARCHIVE, Lane.CONTROL, Notice.CODEC.encode(notice), CALL_MILLIS)
                .thenApply(Notice.Answer.CODEC::decode).exceptionally(_ -> Notice.Answer.UNABLE);
    }
}
