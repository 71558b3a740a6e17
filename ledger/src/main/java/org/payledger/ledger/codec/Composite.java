package org.payledger.ledger.codec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The encodings that involve a choice or a loop. */
interface Composite {
    void write(Encoder out, Object value);

    @Nullable
    Object read(Decoder in);

    /** A presence byte, then the value. */
    record OfNullable(Codec<Object> present) implements Composite {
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
    record OfList(Codec<Object> element) implements Composite {
        @Override
        public void write(Encoder out, Object value) {
            List<?> list = (List<?>) value;
            out.writeInt(list.size());
            for (int i = 0; i < list.size(); i++) {
                element.write(out, list.get(i));
            }
        }

        @Override
        public Object read(Decoder in) {
            int size = in.readLength();
            if (size == 0) return List.of();
            Object[] elements = new Object[size];
            for (int i = 0; i < size; i++) {
                elements[i] = element.read(in);
            }
            return List.of(elements);
        }
    }

    /** The constant's ordinal. */
    record OfEnum(List<Object> constants) implements Composite {
        @Override
        public void write(Encoder out, Object value) {
            out.writeByte(((Enum<?>) value).ordinal());
        }

        @Override
        public Object read(Decoder in) {
            int ordinal = in.readByte();
            if (ordinal >= constants.size()) throw new MalformedException("unknown constant " + ordinal);
            return constants.get(ordinal);
        }
    }

    /** The member's {@link Tag}, then the member. */
    final class OfSealed implements Composite {
        private record Member(int tag, Codec<Object> codec) {}

        private final Map<Class<?>, Member> byClass = new HashMap<>();
        private final @Nullable Member[] byTag = new Member[256];

        OfSealed(Class<?> type) {
            for (Class<?> permitted : type.getPermittedSubclasses()) {
                Tag tag = permitted.getAnnotation(Tag.class);
                if (tag == null || byTag[tag.value()] != null) {
                    throw new IllegalStateException(permitted + " needs a tag of its own");
                }
                Member member = new Member(tag.value(), new Codec<>(Handles.of(permitted)));
                byTag[tag.value()] = member;
                byClass.put(permitted, member);
            }
        }

        @Override
        public void write(Encoder out, Object value) {
            Member member = Objects.requireNonNull(byClass.get(value.getClass()));
            out.writeByte(member.tag);
            member.codec.write(out, value);
        }

        @Override
        public Object read(Decoder in) {
            int tag = in.readByte();
            Member member = byTag[tag];
            if (member == null) throw new MalformedException("unknown tag " + tag);
            return member.codec.read(in);
        }
    }
}
