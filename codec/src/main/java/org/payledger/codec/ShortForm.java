package org.payledger.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.jspecify.annotations.Nullable;

/** Marks a record of which some values also have a shorter form. A {@link Codec} reads both, and writes the full one. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ShortForm {
    /** It has a public constructor without parameters. */
    Class<? extends Reader> value();

    /** Knows a short form by a first byte that no full one has. */
    interface Reader {
        /** Returns null, having read nothing, if the full form follows. */
        @Nullable
        Object read(Decoder in);
    }
}
