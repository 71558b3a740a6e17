package org.payledger.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Encodes one record type, or a sealed interface of {@link Tag}ged records. Components may be {@code long},
 * {@code int}, {@code boolean}, {@code String}, {@code byte[]}, {@code Exact}, enums (by ordinal), other such
 * types, and lists of them; those marked {@link Nullable} may be null. A type may not contain itself. Thread-safe.
 */
public final class Codec<T> {
    private final Coder coder;

    private Codec(Coder coder) {
        this.coder = coder;
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(Coders.of(type));
    }

    /** For a type whose bytes are not just its components'. */
    public static <T> Codec<T> of(Class<T> type, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
        return new Codec<>(new Coders.OfScalar<>(type, writer, reader));
    }

    /** The byte that a member of a sealed interface starts with. */
    public static int tagOf(Class<?> member) {
        return member.getAnnotation(Tag.class).value();
    }

    public byte[] encode(T value) {
        Encoder out = new Encoder(96);
        write(out, value);
        return out.take();
    }

    /** Decodes a value that fills the array. */
    public T decode(byte[] bytes) {
        return decode(new Decoder(bytes));
    }

    /** Decodes a value that fills the rest of a decoder. */
    public T decode(Decoder in) {
        T value = read(in);
        in.requireEnd();
        return value;
    }

    /** Reads a list of values, as a record's component is written. */
    public List<T> readList(Decoder in) {
        int size = in.readLength();
        if (size == 0) return List.of();
        List<T> values = new ArrayList<>(size);
        while (values.size() < size) {
            values.add(read(in));
        }
        return values;
    }

    /** The cluster version from which a value may be sent or stored, or 0 if it uses nothing that is {@link Since} one. */
    public int versionOf(T value) {
        Decoder in = new Decoder(encode(value));
        read(in);
        return in.needed();
    }

    public void write(Encoder out, T value) {
        coder.write(out, value);
    }

    @SuppressWarnings("unchecked")
    public T read(Decoder in) {
        try {
            return (T) Objects.requireNonNull(coder.read(in));
        } catch (IllegalArgumentException refusedByConstructor) {
            throw new MalformedException(refusedByConstructor.toString());
        }
    }
}
