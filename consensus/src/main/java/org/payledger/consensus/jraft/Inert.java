package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.Lifecycle;

/** Something that the library starts and stops, and that needs neither. */
interface Inert extends Lifecycle<Void> {
    @Override
    default boolean init(Void nothing) {
        return true;
    }

    @Override
    default void shutdown() {}
}
