package org.payledger.ledger.gateway.calls;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;

/** How a gateway reads the archive. */
@FunctionalInterface
public interface VolumePort {
    VolumePort NONE = (_, _) -> CompletableFuture.failedFuture(Unavailable.ofArchive("this gateway does not reach it"));

    /** The transactions at some of a volume's positions, with their rows. It completes on the gateway's thread, or fails with {@link Unavailable}. */
    CompletableFuture<List<Subject>> read(Volume volume, List<Long> positions);
}
