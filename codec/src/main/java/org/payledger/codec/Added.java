package org.payledger.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a {@code long} that was added to the end of a released record, whose first component is a number that is never
 * negative. While it is 0, the record has the bytes that it always had. Otherwise the first component is written
 * complemented, and these eight bytes follow it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {
}
