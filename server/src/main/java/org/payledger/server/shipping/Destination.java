package org.payledger.server.shipping;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.files.FileFailures;

/** The archive that the cluster map names, as this node reaches it. */
final class Destination {
    final ArchiveSettings settings;
    final Location location;
    final ClusterArchive archive;

    private final ClusterMap map;
    private final Loop loop;
    private volatile ClusterArchive.@Nullable Origin origin;

    Destination(ArchiveSettings settings, Location location, ObjectStore store, ClusterMap map, Loop loop) {
        this.settings = settings;
        this.location = location;
        this.map = map;
        this.loop = loop;
        archive = new ClusterArchive(store, map.cluster());
    }

    /** Work with the archive. */
    interface Work<T> {
        /** @param identity changes if the archive is emptied, or another is mounted in its place */
        T run(long identity) throws IOException;
    }

    /** The one that was last seen. Any thread may ask. */
    @Nullable
    Long identity() {
        ClusterArchive.Origin seen = origin;
        return seen == null ? null : seen.identity();
    }

    /** For how long the archive with an identity has been there, or -1 if another was seen last. */
    long ageMicros(@Nullable Long identity) {
        ClusterArchive.Origin seen = origin;
        return seen == null || !Objects.equals(identity, seen.identity()) ? -1 : loop.wallMicros() - seen.begunMicros();
    }

    /**
     * Runs work that writes, once the archive has an origin. A thread of low priority could get no core for many seconds while
     * the node is busy, which is when most would be lost.
     */
    <T> CompletableFuture<T> write(Work<T> work) {
        var fresh = new ClusterArchive.Origin(loop.random().nextLong(), loop.wallMicros(), map.rules(), map.genesis());
        return loop.offload(Loop.Workers.URGENT, () -> {
            ClusterArchive.Origin found = archive.begin(fresh);
            origin = found;
            return work.run(found.identity());
        });
    }

    /** A failure as part of a sentence for an operator. */
    static String reasonOf(Throwable failure) {
        Throwable cause = causeOf(failure);
        if (cause instanceof UncheckedIOException unchecked) cause = Objects.requireNonNull(unchecked.getCause());
        return cause instanceof IOException known
                ? FileFailures.describe(known)
                : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
    }
}
