package org.payledger.ledger.codec;

import java.lang.invoke.MethodHandle;

/**
 * Encodes one record type, or a sealed interface of {@link Tag}ged records. Components may be {@code long},
 * {@code int}, {@code boolean}, {@code String}, {@code byte[]}, {@code Exact}, enums (by ordinal), other such
 * types, and lists of them; those marked {@link Nullable} may be null. A type may not contain itself. Thread-safe.
 */
public final class Codec<T> {
    private static final ClassValue<Codec<?>> CODECS = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            return new Codec<>(Handles.of(type));
        }
    };

    private final MethodHandle writer;
    private final MethodHandle reader;

    Codec(Handles handles) {
        Handles erased = handles.erased();
        writer = erased.writer();
        reader = erased.reader();
    }

    @SuppressWarnings("unchecked")
    public static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) CODECS.get(type);
    }

    public byte[] encode(T value) {
        Encoder out = new Encoder(96);
        write(out, value);
        return out.take();
    }

    /** Decodes a value that fills the array. */
    public T decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        T value = read(in);
        if (in.hasMore()) throw new MalformedException("bytes follow the value");
        return value;
    }

    public void write(Encoder out, T value) {
        try {
            writer.invokeExact(out, (Object) value);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("unchecked")
    public T read(Decoder in) {
        try {
            return (T) (Object) reader.invokeExact(in);
        } catch (IllegalArgumentException refusedByConstructor) {
            throw new MalformedException(refusedByConstructor.toString());
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
