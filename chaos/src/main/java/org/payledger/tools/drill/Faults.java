package org.payledger.tools.drill;

import java.io.PrintWriter;

/** Counts wrong answers, and prints the first few. Any thread may add. */
final class Faults {
    private static final int PRINTED = 20;

    private final PrintWriter out;
    private long count;

    Faults(PrintWriter out) {
        this.out = out;
    }

    synchronized void add(String description) {
        if (count++ < PRINTED) out.println("WRONG: " + description);
    }

    synchronized long count() {
        return count;
    }
}
