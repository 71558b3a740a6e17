package org.payledger.ledger.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A type's {@code (Encoder, T) void} writer and {@code (Decoder) T} reader. A record's are composed from those of its
 * components into one handle each, which the JIT compiles as it would the same calls written by hand.
 */
record Handles(MethodHandle writer, MethodHandle reader) {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
    private static final Map<Class<?>, String> SCALARS = Map.of(long.class, "Long", Long.class, "Long", int.class,
            "Int", Integer.class, "Int", boolean.class, "Boolean", String.class, "String", byte[].class, "Bytes",
            Exact.class, "Exact");

    static Handles of(Class<?> type) {
        try {
            String scalar = SCALARS.get(type);
            if (scalar != null) return scalar(scalar, type);
            if (type.isRecord()) return record(type);
            if (type.isEnum()) return composite(new Composite.OfEnum(List.of(type.getEnumConstants())), type);
            if (type.isSealed()) return composite(new Composite.OfSealed(type), type);
            throw new IllegalStateException("no encoding for " + type);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("no encoding for " + type, e);
        }
    }

    private static Handles of(AnnotatedType annotated) throws ReflectiveOperationException {
        Handles plain;
        if (annotated instanceof AnnotatedParameterizedType list) {
            plain = composite(new Composite.OfList(of(list.getAnnotatedActualTypeArguments()[0]).erased()),
                    List.class);
        } else {
            plain = of((Class<?>) annotated.getType());
        }
        if (!annotated.isAnnotationPresent(Nullable.class)) return plain;
        return composite(new Composite.OfNullable(plain.erased()), plain.reader.type().returnType());
    }

    private static Handles scalar(String name, Class<?> type) throws ReflectiveOperationException {
        MethodHandle reader = LOOKUP.unreflect(Decoder.class.getMethod("read" + name));
        Method write = Encoder.class.getMethod("write" + name, reader.type().returnType());
        return new Handles(LOOKUP.unreflect(write), reader).as(type);
    }

    private static Handles composite(Composite composite, Class<?> type) throws ReflectiveOperationException {
        return new Handles(
                LOOKUP.bind(composite, "write", MethodType.methodType(void.class, Encoder.class, Object.class)),
                LOOKUP.bind(composite, "read", MethodType.methodType(Object.class, Decoder.class))).as(type);
    }

    private static Handles record(Class<?> type) throws ReflectiveOperationException {
        MethodHandles.Lookup inside = MethodHandles.privateLookupIn(type, LOOKUP);
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle writer = MethodHandles.empty(MethodType.methodType(void.class, Encoder.class, type));
        MethodHandle[] readers = new MethodHandle[components.length];
        Class<?>[] types = new Class<?>[components.length];
        for (int i = components.length - 1; i >= 0; i--) {
            RecordComponent component = components[i];
            Handles part = component.isAnnotationPresent(Fixed.class)
                    ? scalar("Fixed", long.class)
                    : of(component.getAnnotatedType());
            writer = MethodHandles.foldArguments(writer,
                    MethodHandles.filterArguments(part.writer, 1, inside.unreflect(component.getAccessor())));
            readers[i] = part.reader;
            types[i] = component.getType();
        }
        // filterArguments runs its filters from left to right, which is the order on the wire.
        MethodHandle reader = MethodHandles.filterArguments(
                inside.findConstructor(type, MethodType.methodType(void.class, types)), 0, readers);
        return new Handles(writer, MethodHandles.permuteArguments(reader, MethodType.methodType(type, Decoder.class),
                new int[components.length]));
    }

    /** The same handles, for values of type {@code Object}. */
    Handles erased() {
        return as(Object.class);
    }

    private Handles as(Class<?> type) {
        return new Handles(writer.asType(MethodType.methodType(void.class, Encoder.class, type)),
                reader.asType(MethodType.methodType(type, Decoder.class)));
    }
}
