package org.payledger.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A state machine's check of whether its replica may obey a {@link ForceRequest}. It is called on the replica's loop. */
@FunctionalInterface
public interface Examination {
    /** What it has come to so far. */
    sealed interface Ruling {}

    /**
     * @param kept how many entries of the tail to commit. It must include any that the group had committed
     * @param entries the first of the new lineage. They reach the disk in the one write that begins it
     * @param lineageId the least that the new lineage's id may be
     */
    record Obey(int kept, List<byte[]> entries, long lineageId) implements Ruling {
        public Obey(int kept, List<byte[]> entries) {
            this(kept, entries, 0);
        }
    }

    /** @param blamesCopy whether the reason lies in what this replica holds, so that a peer's force request may fare better */
    record Decline(String reason, boolean blamesCopy) implements Ruling {}

    record Wait(String reason) implements Ruling {}

    /** Goes on as far as it can. After a wait or a failure it is called again. */
    CompletableFuture<Ruling> resume();

    /** Whether another group's force request may be obeyed on the strength of this one. */
    default boolean mayBeCountedOn() {
        return false;
    }

    /** Says that the replica has taken its last ruling, which was to obey. Until then a peer can still have the force request declined. */
    default void obeying() {}

    /** Says that the force request has ended, whether or not it was obeyed. */
    default void close() {}
}
