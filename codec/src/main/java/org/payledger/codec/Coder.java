package org.payledger.codec;

import org.jspecify.annotations.Nullable;

/** Writes and reads one type's values for a {@link Codec}. It is public only for the classes of {@link RecordCoders}. */
public abstract class Coder {
    protected Coder() {}

    public abstract void write(Encoder out, @Nullable Object value);

    public abstract @Nullable Object read(Decoder in);
}
