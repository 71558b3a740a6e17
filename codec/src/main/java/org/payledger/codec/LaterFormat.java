package org.payledger.codec;

/** The bytes are sound, but only a later release can read them. They must not be treated as damage. */
public final class LaterFormat extends MalformedException {
    public LaterFormat(String what) {
        super(what + " needs a later release of payledger than this one");
    }
}
