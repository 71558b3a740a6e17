package org.payledger.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds each type's {@link Coder}, and holds those that are not a record's. */
final class Coders {
    private static final Map<Class<?>, Coder> SCALARS = Map.of(
            Long.class, new OfScalar<>(Long.class, Encoder::writeLong, Decoder::readLong),
            Boolean.class, new OfScalar<>(Boolean.class, Encoder::writeBoolean, Decoder::readBoolean),
            Integer.class, new OfScalar<>(Integer.class, Encoder::writeInt, Decoder::readInt),
            String.class, new OfScalar<>(String.class, Encoder::writeString, Decoder::readString),
            byte[].class, new OfScalar<>(byte[].class, Encoder::writeBytes, Decoder::readBytes),
            Exact.class, new OfScalar<>(Exact.class, Encoder::writeExact, Decoder::readExact));
    private static final ClassValue<Coder> CODERS = new ClassValue<>() {
        @Override
        protected Coder computeValue(Class<?> type) {
            Coder scalar = SCALARS.get(type);
            if (scalar != null) return scalar;
            if (type.isAnnotationPresent(ShortForm.class)) return new OfShortForm(type);
            if (type.isRecord()) return RecordCoders.generate(type);
            if (type.isEnum()) return new OfEnum(type.getEnumConstants());
            if (type.isSealed()) return new OfSealed(type.getPermittedSubclasses());
            throw new IllegalStateException("no encoding for " + type);
        }
    };

    private Coders() {}

    static Coder of(Class<?> type) {
        return CODERS.get(type);
    }

    static Coder of(AnnotatedType type) {
        Coder plain = type instanceof AnnotatedParameterizedType list
                ? new OfList(of(list.getAnnotatedActualTypeArguments()[0]))
                : of((Class<?>) type.getType());
        return type.isAnnotationPresent(Nullable.class) ? new OfNullable(plain) : plain;
    }

    static final class OfScalar<T> extends Coder {
        private final Class<T> type;
        private final BiConsumer<Encoder, T> writer;
        private final Function<Decoder, T> reader;

        OfScalar(Class<T> type, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
            this.type = type;
            this.writer = writer;
            this.reader = reader;
        }

        @Override
        public void write(Encoder out, @Nullable Object value) {
            writer.accept(out, type.cast(requireNonNull(value)));
        }

        @Override
        public Object read(Decoder in) {
            return reader.apply(in);
        }
    }

    private static final class OfShortForm extends Coder {
        private final Coder full;
        private final ShortForm.Reader brief;

        OfShortForm(Class<?> type) {
            full = RecordCoders.generate(type);
            try {
                brief = type.getAnnotation(ShortForm.class).value().getConstructor().newInstance();
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("no reader for the short form of " + type, e);
            }
        }

        @Override
        public void write(Encoder out, @Nullable Object value) {
            full.write(out, value);
        }

        @Override
        public @Nullable Object read(Decoder in) {
            Object value = brief.read(in);
            return value != null ? value : full.read(in);
        }
    }

    /** A presence byte, then the value. */
    private static final class OfNullable extends Coder {
        private final Coder present;

        OfNullable(Coder present) {
            this.present = present;
        }

        @Override
        public void write(Encoder out, @Nullable Object value) {
            out.writeBoolean(value != null);
            if (value != null) present.write(out, value);
        }

        @Override
        public @Nullable Object read(Decoder in) {
            return in.readBoolean() ? present.read(in) : null;
        }
    }

    /** A count, then the elements. */
    private static final class OfList extends Coder {
        private final Coder element;

        OfList(Coder element) {
            this.element = element;
        }

        @Override
        public void write(Encoder out, @Nullable Object value) {
            List<?> list = (List<?>) requireNonNull(value);
            int size = list.size();
            out.writeInt(size);
            for (int i = 0; i < size; i++)
                element.write(out, list.get(i));
        }

        @Override
        public Object read(Decoder in) {
            int size = in.readLength();
            return size == 0 ? List.of() : read(in, size);
        }

        private List<Object> read(Decoder in, int size) {
            Object[] elements = new Object[size];
            for (int i = 0; i < size; i++)
                elements[i] = requireNonNull(element.read(in));
            return List.of(elements);
        }
    }

    /** The constant's ordinal. */
    private static final class OfEnum extends Coder {
        private final Object[] constants;

        OfEnum(Object[] constants) {
            this.constants = constants;
        }

        @Override
        public void write(Encoder out, @Nullable Object value) {
            out.writeByte(((Enum<?>) requireNonNull(value)).ordinal());
        }

        @Override
        public Object read(Decoder in) {
            return in.readConstant(constants);
        }
    }

    /** The member's {@link Tag}, then the member. A member's coder is made on first use, since a start needs few of them. */
    private static final class OfSealed extends Coder {
        private final Class<?>[] members;
        private final int[] tags;
        private final @Nullable Class<?>[] byTag = new Class<?>[256];
        /** Threads may race to fill it, since they find the same coder, whose fields are final. */
        private final @Nullable Coder[] coders = new Coder[256];

        OfSealed(Class<?>[] members) {
            this.members = members;
            tags = new int[members.length];
            for (int i = 0; i < members.length; i++) {
                Tag tag = members[i].getAnnotation(Tag.class);
                if (tag == null || byTag[tag.value()] != null) {
                    throw new IllegalStateException(members[i] + " needs a tag of its own");
                }
                tags[i] = tag.value();
                byTag[tag.value()] = members[i];
            }
        }

        @Override
        public void write(Encoder out, @Nullable Object value) {
            // The common members are declared first, so this is quicker than a hash table.
            Class<?> type = requireNonNull(value).getClass();
            int member = 0;
            while (members[member] != type)
                member++;
            out.writeByte(tags[member]);
            coder(tags[member]).write(out, value);
        }

        @Override
        public @Nullable Object read(Decoder in) {
            return coder(in.readByte()).read(in);
        }

        private Coder coder(int tag) {
            Coder made = coders[tag];
            return made != null ? made : make(tag);
        }

        private Coder make(int tag) {
            Class<?> member = byTag[tag];
            if (member == null) throw new MalformedException("unknown tag " + tag);
            Coder made = of(member);
            coders[tag] = made;
            return made;
        }
    }
}
