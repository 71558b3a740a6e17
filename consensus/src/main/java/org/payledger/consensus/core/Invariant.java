package org.payledger.consensus.core;

/** Checks that stay on in production. A broken one halts the replica. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String name, long found, long bound) {
        if (!holds) throw new IllegalStateException("broken invariant: " + name + " (" + found + ", " + bound + ")");
    }
}
