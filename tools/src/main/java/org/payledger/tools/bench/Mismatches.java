package org.payledger.tools.bench;

import java.util.ArrayList;
import java.util.List;

/** The wrong or missing answers of a run: all are counted, and the first few are kept. Thread-safe. */
final class Mismatches {
    /** More would say nothing new. */
    static final int ENOUGH = 10;

    private final List<String> first = new ArrayList<>();
    private volatile long count;

    synchronized void add(String what, Object answer) {
        if (count < ENOUGH) first.add(what + ", but got " + answer);
        count = count + 1;
    }

    long count() {
        return count;
    }

    synchronized List<String> first() {
        return List.copyOf(first);
    }
}
