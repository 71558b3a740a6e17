package org.payledger.codec;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a record's {@link Since} components. If any is present, a block goes before the record's other
 * components: the bytes {@code 80 00}, the record's {@linkplain #levelOf level}, how many of the components a reader
 * must know, and then the length and bytes of the components up to the last that is present. No other value starts with
 * {@code 80 00}, which is a varint that is longer than it need be.
 */
final class Additions extends Coder {
    static final byte MARK = (byte) 0x80;
    /** The level of a record that can start with any bytes, and so needs a new tag to gain a component. */
    static final int CLOSED = -1;

    /** How many bytes come before the number in the block of {@link Encoder#writeFixedAddition}. */
    static final int FIXED_HEAD_BYTES = 6;

    private record Part(Method accessor, Coder coder, Since since) {}

    private final int level;
    private final int versionOfRecord;
    private final List<Part> parts = new ArrayList<>();
    private final @Nullable Object[] absent;

    Additions(Class<?> type) {
        level = levelOf(type);
        Since whole = type.getAnnotation(Since.class);
        versionOfRecord = whole == null ? 0 : whole.value();
        for (RecordComponent component : type.getRecordComponents()) {
            Since since = component.getAnnotation(Since.class);
            if (since == null && parts.isEmpty()) continue;
            if (since == null || level == CLOSED || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                throw new IllegalStateException(type + " cannot gain " + component.getName()
                        + ": additions are nullable and come last, in a record that is not empty and starts with no hash");
            }
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            parts.add(new Part(accessor, Coders.of(component.getAnnotatedType()), since));
        }
        absent = new Object[parts.size()];
    }

    /** Those bytes, from the highest: the mark, the level, one required component, nine bytes, and that it is present. */
    static long fixedHead(int level) {
        return 0x8000_0001_1201_0000L | (long) level << 40;
    }

    /** How many records within this one start at the same byte. It says whose block stands there. */
    static int levelOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        if (components.length == 0) return CLOSED;
        RecordComponent first = components[0];
        if (first.isAnnotationPresent(Fixed.class) || first.isAnnotationPresent(Since.class)) return CLOSED;
        if (!first.getType().isRecord() || first.getAnnotatedType().isAnnotationPresent(Nullable.class)) return 0;
        int inner = levelOf(first.getType());
        return inner == CLOSED ? CLOSED : inner + 1;
    }

    @Override
    public void write(Encoder out, @Nullable Object value) {
        int present = 0;
        int required = 0;
        for (int i = 0; i < parts.size(); i++) {
            if (component(i, value) == null) continue;
            present = i + 1;
            if (!parts.get(i).since.ignorable()) required = present;
        }
        if (present == 0) return;
        Encoder block = new Encoder(32);
        for (int i = 0; i < present; i++)
            parts.get(i).coder.write(block, component(i, value));
        out.writeByte(MARK);
        out.writeByte(0);
        out.writeByte(level);
        out.writeByte(required);
        out.writeBytes(block.array(), 0, block.size());
    }

    /** Returns an array of the components, which the caller must not change. */
    @Override
    public Object read(Decoder in) {
        in.need(versionOfRecord);
        Decoder block = level == CLOSED ? null : in.readAdditions(level, parts.size());
        if (block == null) return absent;
        @Nullable
        Object[] values = new Object[parts.size()];
        for (int i = 0; i < values.length && block.hasMore(); i++) {
            Part part = parts.get(i);
            values[i] = part.coder.read(block);
            if (values[i] != null && !part.since.ignorable()) in.need(Math.max(part.since.value(), block.needed()));
        }
        return values;
    }

    private @Nullable Object component(int index, @Nullable Object value) {
        try {
            return parts.get(index).accessor.invoke(value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
