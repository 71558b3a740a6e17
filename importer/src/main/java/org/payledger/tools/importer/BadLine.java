package org.payledger.tools.importer;

/** A line of the file in hand that must be corrected. */
final class BadLine extends RuntimeException {
    final long line;

    BadLine(long line, String complaint) {
        super(complaint, null, false, false);
        this.line = line;
    }
}
