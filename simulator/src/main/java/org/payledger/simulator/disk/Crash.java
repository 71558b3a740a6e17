package org.payledger.simulator.disk;

/** Unwinds the work of a process that has just died in the middle of it. */
public final class Crash extends Error {
    Crash() {
        super("the process has died", null, false, false);
    }
}
