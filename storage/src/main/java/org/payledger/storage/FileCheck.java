package org.payledger.storage;

/** Tests every checksum in some files, in steps. It uses nothing that the process has read before. For one thread. */
@FunctionalInterface
public interface FileCheck {
    /**
     * Works until about a deadline, by {@link System#nanoTime}, and always a little. Damage is thrown as
     * {@link DamagedStore}.
     *
     * @return whether every file has been read
     */
    boolean advance(long deadlineNanos);
}
