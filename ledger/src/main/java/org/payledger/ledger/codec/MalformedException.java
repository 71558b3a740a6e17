package org.payledger.ledger.codec;

/** The bytes are not an encoding of the expected type. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }
}
