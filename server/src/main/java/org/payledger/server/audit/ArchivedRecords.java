package org.payledger.server.audit;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeCache;
import org.payledger.server.volumes.VolumeReader;

/** Gives a {@link Pass} the history that has left the nodes. It reads the archive itself, and no cache of the node's. */
final class ArchivedRecords {
    /** The archive could not be read, which says nothing against the replica. */
    static final class Unreadable extends RuntimeException {
        final boolean isDamage;

        Unreadable(IOException cause) {
            super(cause.getMessage(), cause);
            isDamage = cause instanceof BadObject;
        }
    }

    private static final long CACHE_BYTES = 8 << 20;

    private final Site site;
    private final VolumeCache cache = new VolumeCache(CACHE_BYTES);
    private @Nullable VolumeReader inOrder;
    private long reached;

    ArchivedRecords(Site site) {
        this.site = site;
    }

    void supply(HotReader view) {
        view.supply(position -> {
            try {
                boolean goesOn = position == 1 || position == reached || position == reached + 1;
                if (!goesOn) return open(view, position, false).read(position);
                if (inOrder == null || !inOrder.era().covers(position)) inOrder = open(view, position, true);
                reached = position;
                return inOrder.read(position);
            } catch (IOException e) {
                throw new Unreadable(e);
            }
        });
    }

    private VolumeReader open(HotReader view, long position, boolean whole) {
        Volume volume = view.catalogue.volumeOf(position);
        return new VolumeReader(site.filesOf(volume), volume, cache, whole);
    }
}
