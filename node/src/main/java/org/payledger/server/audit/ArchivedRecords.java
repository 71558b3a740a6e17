package org.payledger.server.audit;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeCache;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.server.volumes.VolumeReader;

/** Gives a {@link Pass} the history that has left the nodes. It reads the archive itself, and no cache of the node's. */
final class ArchivedRecords {
    /** The archive could not be read, which says nothing against the replica. */
    static final class Unreadable extends RuntimeException {
        private final transient List<Volume> volumes;

        Unreadable(IOException cause, List<Volume> volumes) {
            super(cause.getMessage(), cause);
            this.volumes = volumes;
        }

        /** A pass ends at the first bad object, so this looks for all the others. No view should be held meanwhile. */
        void reportDamage(Site site, Findings findings) {
            if (!(getCause() instanceof BadObject first)) return;
            Consumer<BadObject> report = bad -> findings.add(Finding.Kind.ARCHIVE, bad.object(), bad.fault());
            report.accept(first);
            try {
                for (Volume volume : volumes) {
                    site.filesOf(volume).faultsOf(VolumeFiles.Name.of(volume))
                            .forEach(report.andThen(bad -> site.met(volume, bad)));
                }
            } catch (IOException e) {
                findings.add(Finding.Kind.ARCHIVE, "the rest of the archived history",
                        "cannot be read: " + e.getMessage());
            }
        }
    }

    private static final long CACHE_BYTES = 8 << 20;

    private final Site site;
    private final VolumeCache cache = new VolumeCache(CACHE_BYTES);
    private @Nullable VolumeReader inOrder;
    private @Nullable VolumeReader behind;
    private long reached;

    ArchivedRecords(Site site) {
        this.site = site;
    }

    void supply(HotReader view) {
        view.supply(position -> {
            try {
                if (position < reached) {
                    behind = covering(behind, view, position, false);
                    return behind.read(position);
                }
                reached = position;
                inOrder = covering(inOrder, view, position, true);
                return inOrder.read(position);
            } catch (IOException e) {
                throw new Unreadable(e, view.catalogue.volumes());
            }
        });
    }

    private VolumeReader covering(@Nullable VolumeReader last, HotReader view, long position, boolean whole) {
        if (last != null && last.era().covers(position)) return last;
        Volume volume = view.catalogue.volumeOf(position);
        return new VolumeReader(site.filesOf(volume), volume, cache, whole);
    }
}
