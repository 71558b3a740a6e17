package org.payledger.ledger.gateway.calls;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;

/** How a gateway reads the archive. */
@FunctionalInterface
public interface VolumePort {
    VolumePort NONE = (_, _) -> CompletableFuture.failedFuture(Unavailable.ofArchive("this gateway does not reach it"));

    /**
     * Makes some reads in turn, on any thread. It completes on the gateway's, or fails with {@link Unavailable}.
     *
     * @param reads is given the transaction at any position of these volumes, with its rows
     */
    CompletableFuture<List<Subject>> read(List<Volume> volumes, Function<LongFunction<Subject>, List<Subject>> reads);
}
