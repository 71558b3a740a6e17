package org.payledger.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks what a cluster version brought: a nullable component at the end of a released record, or a whole record with a
 * new {@link Tag}. While such components are null, a record has the bytes that it always had. See {@link Additions}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE})
public @interface Since {
    /** The cluster version, before which it must not be sent or stored. */
    int value();

    /**
     * Whether an earlier release may pass over the component, so that it can be sent at once. This suits hints and
     * reports between nodes, and nothing that is logged, stored or hashed.
     */
    boolean ignorable() default false;
}
