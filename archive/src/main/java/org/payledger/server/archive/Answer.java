package org.payledger.server.archive;

/** What an archive can show of a question. {@link #UNKNOWN} never lets a history serve. */
public enum Answer {
    YES, NO, UNKNOWN;

    public static Answer of(boolean isSo) {
        return isSo ? YES : NO;
    }
}
