package org.payledger.storage;

import java.util.function.BooleanSupplier;

/** Tests every checksum in some files, in steps. It uses nothing that the process has read before. For one thread. */
@FunctionalInterface
public interface FileCheck {
    /**
     * Works a little, and then until it is told that that is enough. Damage is thrown as
     * {@link DamagedStore}.
     *
     * @return whether every file has been read
     */
    boolean advance(BooleanSupplier enough);
}
