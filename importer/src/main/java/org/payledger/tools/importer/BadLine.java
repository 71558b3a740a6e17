package org.payledger.tools.importer;

/** A line of the file in hand that must be corrected. */
final class BadLine extends RuntimeException {
    final long line;
    /** From when the same line would pass. */
    final long untilMicros;

    BadLine(long line, String complaint) {
        this(line, complaint, Long.MAX_VALUE);
    }

    BadLine(long line, String complaint, long untilMicros) {
        super(complaint, null, false, false);
        this.line = line;
        this.untilMicros = untilMicros;
    }
}
