package org.payledger.consensus;

/** A request to a replica failed or its outcome is unknown. It is safe to make it again. */
public final class ConsensusException extends RuntimeException {
    public ConsensusException(String message) {
        super(message);
    }
}
