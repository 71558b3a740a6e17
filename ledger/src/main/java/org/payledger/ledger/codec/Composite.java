package org.payledger.ledger.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encodings that involve a choice or a loop. The JIT trusts a record's fields not to change, and so inlines the
 * {@linkplain Handles#erased erased} handles that they hold.
 */
interface Composite {
    void write(Encoder out, Object value) throws Throwable;

    @Nullable
    Object read(Decoder in) throws Throwable;

    /** A presence byte, then the value. */
    record OfNullable(Handles present) implements Composite {
        @Override
        public void write(Encoder out, @Nullable Object value) throws Throwable {
            out.writeBoolean(value != null);
            if (value != null) present.writer().invokeExact(out, value);
        }

        @Override
        public @Nullable Object read(Decoder in) throws Throwable {
            return in.readBoolean() ? (Object) present.reader().invokeExact(in) : null;
        }
    }

    /** A count, then the elements. */
    record OfList(Handles element) implements Composite {
        @Override
        public void write(Encoder out, Object value) throws Throwable {
            List<?> list = (List<?>) value;
            out.writeInt(list.size());
            for (int i = 0; i < list.size(); i++) {
                element.writer().invokeExact(out, (Object) list.get(i));
            }
        }

        @Override
        public Object read(Decoder in) throws Throwable {
            int size = in.readLength();
            if (size == 0) return List.of();
            Object[] elements = new Object[size];
            for (int i = 0; i < size; i++) {
                elements[i] = (Object) element.reader().invokeExact(in);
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
        private record Member(Class<?> type, int tag, Codec<Object> codec) {}

        private final Member[] members;
        private final @Nullable Member[] byTag = new Member[256];

        OfSealed(Class<?> type) {
            Class<?>[] types = type.getPermittedSubclasses();
            members = new Member[types.length];
            for (int i = 0; i < types.length; i++) {
                Class<?> permitted = types[i];
                Tag tag = permitted.getAnnotation(Tag.class);
                if (tag == null || byTag[tag.value()] != null) {
                    throw new IllegalStateException(permitted + " needs a tag of its own");
                }
                members[i] = new Member(permitted, tag.value(), new Codec<>(Handles.of(permitted)));
                byTag[tag.value()] = members[i];
            }
        }

        @Override
        public void write(Encoder out, Object value) {
            // The common members are declared first, so this is quicker than a hash table.
            Member member = members[0];
            for (int i = 1; member.type != value.getClass(); i++)
                member = members[i];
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
