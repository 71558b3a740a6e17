package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.log.Damaged;
import org.payledger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Disposes of the files of a closed replica whose group has moved to other nodes. */
final class Retirement {
    private record Held(Lineage lineage, long last, boolean isEmpty) {}

    private static final Logger LOG = LoggerFactory.getLogger(Retirement.class);

    private Retirement() {}

    /** Whether a replica has entries that a lineage which overrules it may lack. Its last may have been answered with no record of that. */
    static boolean losesEntries(Lineage own, long last, Lineage theirs) {
        return theirs.forcedQuorums() != own.forcedQuorums() + 1 || last > theirs.fromIndex();
    }

    /** Call it on the site's loop. */
    static CompletableFuture<Boolean> retire(Site site) {
        List<Lineage> theirs = new ArrayList<>();
        CompletableFuture<?>[] asked = site.peersWith(List.of()).stream()
                .map(peer -> site.ask(peer, new Request.Compare())
                        .thenAccept(answer -> theirs.add(Wire.LINEAGES.read(new Decoder(answer))))
                        .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(asked).thenCompose(_ -> {
            if (asked.length > 0 && theirs.isEmpty()) {
                return Jobs.refusal("no node that holds group " + site.group() + " answers");
            }
            return site.loop().offload(Loop.Workers.BACKGROUND, Jobs.callable(() -> dispose(site, theirs)));
        });
    }

    private static void dispose(Site site, List<Lineage> theirs) throws IOException {
        Held held = inspect(site);
        if (held != null && !held.isEmpty && !theirs.isEmpty() && theirs.stream().allMatch(held.lineage::overrules))
            throw new IOException("the replica of group " + site.group() + " here has overruled those that answer");
        site.freshnessMarker().erase();
        for (Lineage other : theirs) {
            if (held != null && other.overrules(held.lineage)) {
                LOG.warn("A forced quorum has overruled this replica of group {}. Its files are now in {}",
                        site.group(),
                        site.directory().setAside(losesEntries(held.lineage, held.last, other)));
                return;
            }
        }
        if (held != null && theirs.isEmpty()) {
            // The map has no node for the group, so a forced quorum has lost its founding.
            LOG.warn("No node is meant to hold group {}. Its files here are now in {}", site.group(),
                    site.directory().setAside(false));
        } else {
            site.directory().delete();
        }
    }

    /** Returns null if there are no files, and throws if they are another node's. */
    private static @Nullable Held inspect(Site site) throws IOException {
        if (!site.directory().hasLog()) return null;
        try (ReplicaFiles files = ReplicaFiles.open(site)) {
            return new Held(files.log().state().lineage(), files.last().index(),
                    files.last().index() == 0 && !site.directory().hasLeftovers());
        } catch (Damaged _) {
            return new Held(site.directory().lineage(), 0, false);
        } catch (Halt foreign) {
            throw new IOException(foreign.reason(), foreign);
        }
    }
}
