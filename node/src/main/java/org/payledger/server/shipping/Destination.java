package org.payledger.server.shipping;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Gossip;
import org.payledger.server.cluster.Maps;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.files.FileFailures;

/** The archive that the cluster map names, as this node reaches it. */
final class Destination {
    /** It follows the map for as long as that keeps this archive. */
    volatile ArchiveSettings settings;
    final Location location;
    final ClusterArchive archive;

    private final Maps maps;
    private final Loop loop;
    private final Gossip clocks;
    private final ArchiveUses uses;
    /** A map of an earlier version has no identity even for an archive that has long been in use. */
    private final boolean mayBegin;
    private volatile ClusterArchive.@Nullable Origin origin;
    /** The identity that it last accepted, and has stamped. */
    private volatile @Nullable Long stamped;
    private volatile @Nullable ArchiveSettings noted;
    private volatile boolean isFit;

    Destination(ArchiveSettings settings, Location location, ObjectStore store, Maps maps, Loop loop, Gossip clocks,
            ArchiveUses uses) {
        this.uses = uses;
        this.clocks = clocks;
        this.settings = settings;
        this.location = location;
        this.maps = maps;
        this.loop = loop;
        mayBegin = maps.current().clusterVersion() >= Gateway.VERSION_7;
        archive = new ClusterArchive(store, maps.current().cluster());
    }

    /** Work with the archive. */
    interface Work<T> {
        /** @param identity can change only while the cluster map has none */
        T run(long identity) throws IOException;
    }

    /** Null unless the last look found the cluster's archive. Any thread may ask. */
    @Nullable
    Long identity() {
        ClusterArchive.Origin seen = origin;
        return seen == null ? null : seen.identity();
    }

    /** When the archive with an identity was begun. It is empty if another was seen last. */
    OptionalLong begunMicros(@Nullable Long identity) {
        ClusterArchive.Origin seen = origin;
        return seen == null || !Objects.equals(identity, seen.identity())
                ? OptionalLong.empty()
                : OptionalLong.of(seen.begunMicros());
    }

    /** Whether it has been there for so long. False if one wrong clock could decide that. */
    boolean hasLasted(@Nullable Long identity, long micros) {
        OptionalLong begun = begunMicros(identity);
        OptionalLong now = clocks.agreedMicros();
        return begun.isPresent() && now.isPresent() && now.getAsLong() - begun.getAsLong() >= micros;
    }

    /**
     * Runs work that writes, and fails unless the cluster's archive is there before and after it. A thread of low priority could
     * get no core for many seconds while the node is busy, which is when most would be lost.
     */
    <T> CompletableFuture<T> write(Work<T> work) {
        ClusterArchive.Origin fresh = fresh();
        return loop.offload(Loop.Workers.URGENT, () -> {
            long identity = recognize(fresh);
            T result = work.run(identity);
            if (recognize(fresh) != identity) throw new IOException(location + " has been swapped for another archive");
            return result;
        });
    }

    /** Completes with the identity of whichever archive is there, and begins one if none is. It is for an operator's command. */
    CompletableFuture<Long> begin() {
        ClusterArchive.Origin fresh = fresh();
        return loop.offload(Loop.Workers.URGENT, () -> {
            tryStore();
            ClusterArchive.Origin found = find(fresh);
            long identity = (found == null ? archive.begin(fresh) : found).identity();
            archive.stamp(identity);
            return identity;
        });
    }

    /** Fails until the store has once been found fit. It blocks. */
    void tryStore() throws IOException {
        if (!isFit) archive.requireFitStore();
        isFit = true;
    }

    private ClusterArchive.Origin fresh() {
        ClusterMap map = maps.current();
        return new ClusterArchive.Origin(loop.random().nextLong(), clocks.clockMicros(), map.rules(), map.genesis());
    }

    private long recognize(ClusterArchive.Origin fresh) throws IOException {
        Long own = settings.identityAsNumber();
        ClusterArchive.Origin found = find(fresh);
        if (found == null && own == null && stamped == null && mayBegin)
            found = archive.begin(fresh);
        if (found == null || (own != null && found.identity() != own)) {
            origin = null;
            throw new IOException(location
                    + (found == null
                            ? " holds no archive of this cluster"
                            : " holds another archive than the cluster's")
                    + ". Mount the right one. If that is lost, run `payledger cluster skip-archive` on a node that waits"
                    + " for it, if any does, and then begin again with `payledger cluster archive " + location + "`");
        }
        if (!Objects.equals(stamped, found.identity())) {
            if (own == null) uses.noteArchive(found.identity());
            archive.stamp(found.identity());
        }
        stamped = found.identity();
        origin = found;
        return found.identity();
    }

    /** Overrules a note that the archive was given up, since the cluster has come back. Such a note may even arrive late. It blocks. */
    boolean fenceAgain() throws IOException {
        ClusterMap map = maps.current();
        boolean isDue = settings.isKeptBy(map.archive()) && archive.moveAfter(0)
                .filter(last -> last.mapVersion() < map.version()
                        && (last.successor() == null || !last.successor().isKeptBy(map.archive())))
                .isPresent();
        if (isDue) archive.note(new ClusterArchive.Move(map.version(), map.archive()));
        return isDue;
    }

    /** Names the archive before this one, so that a takeover can fence there too. It blocks. */
    void noteFormer() throws IOException {
        ArchiveSettings now = settings;
        if (now.former() == null || now.sinceMicros() == null || now.equals(noted)) return;
        archive.noteFormer(now.former(), now.sinceMicros());
        noted = now;
    }

    /** The origin that is there. The cluster's own archive gets a new one if it has lost it. */
    private ClusterArchive.@Nullable Origin find(ClusterArchive.Origin fresh) throws IOException {
        try {
            return archive.origin();
        } catch (BadObject e) {
            Long own = settings.identity() == null ? stamped : settings.identityAsNumber();
            if (own == null) return e.isMissing() ? null : archive.begin(fresh);
            return e.isMissing() && !archive.hasStamp(own)
                    ? null
                    : archive
                            .begin(new ClusterArchive.Origin(own, fresh.begunMicros(), fresh.rules(), fresh.genesis()));
        }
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
