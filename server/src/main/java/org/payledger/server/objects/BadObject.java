package org.payledger.server.objects;

import java.io.IOException;

/** An object is missing or damaged, so that trying again will not help. The message names it. */
public final class BadObject extends IOException {
    private final boolean missing;

    private BadObject(String message, boolean missing) {
        super(message);
        this.missing = missing;
    }

    public static BadObject missing(ObjectStore store, String name) {
        return new BadObject(store.describe(name) + " is missing", true);
    }

    public static BadObject lacking(ObjectStore store, String folder, String what) {
        return new BadObject(store.describe(folder) + " lacks " + what, true);
    }

    public static BadObject brokenLink(ObjectStore store, String name) {
        return new BadObject(store.describe(name) + " is a link to a missing file", true);
    }

    public static BadObject damaged(ObjectStore store, String name, String how) {
        return damaged(store.describe(name), how);
    }

    public static BadObject damaged(String described, String how) {
        return new BadObject(described + " is damaged: " + how, false);
    }

    public boolean isMissing() {
        return missing;
    }
}
