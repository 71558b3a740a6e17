package org.payledger.codec;

/** The bytes are not an encoding of the expected type. */
public sealed class MalformedException extends RuntimeException permits LaterFormat {
    public MalformedException(String message) {
        super(message);
    }
}
