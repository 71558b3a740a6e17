package org.payledger.server.objects;

import java.io.IOException;

/** An object is missing, damaged or in cold storage, so that trying again will not help. The message names it. */
public final class BadObject extends IOException {
    private final String object;
    private final String fault;
    private final boolean missing;

    private BadObject(String object, String fault, boolean missing) {
        super(object + " " + fault);
        this.object = object;
        this.fault = fault;
        this.missing = missing;
    }

    public static BadObject missing(ObjectStore store, String name) {
        return new BadObject(store.describe(name), "is missing", true);
    }

    public static BadObject lacking(ObjectStore store, String folder, String what) {
        return new BadObject(store.describe(folder), "lacks " + what, true);
    }

    public static BadObject brokenLink(ObjectStore store, String name) {
        return new BadObject(store.describe(name), "is a link to a missing file", true);
    }

    static BadObject cold(ObjectStore store, String name) {
        return new BadObject(store.describe(name), "is in a cold storage class, and must be thawed to be read", false);
    }

    public static BadObject damaged(ObjectStore store, String name, String how) {
        return damaged(store.describe(name), how);
    }

    public static BadObject damaged(String described, String how) {
        return new BadObject(described, "is damaged: " + how, false);
    }

    public String object() {
        return object;
    }

    /** The rest of the message. */
    public String fault() {
        return fault;
    }

    public boolean isMissing() {
        return missing;
    }
}
