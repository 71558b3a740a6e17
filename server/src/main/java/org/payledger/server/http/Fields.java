package org.payledger.server.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.JsonText.Kind;
import org.payledger.server.http.bytes.Words;

/**
 * A JSON object from a request, read strictly: each accessor throws a {@link Problem} that names its field. Only the
 * syntax is checked while parsing, so that one item of a batch can be wrong without harming the others. An optional
 * field that is null counts as absent.
 */
public final class Fields {
    /** The names that an object may have, prepared for comparing. They are ASCII. */
    public static final class Names {
        private static final int MOST_PLACED = 2 * Long.BYTES;
        private static final int CELLS = 4 * MOST_PLACED;

        private final String[] texts;
        private final long[][] words;
        /** By hash, one more than the index of each of the first names. */
        private final byte[] cells = new byte[CELLS];

        public Names(String... texts) {
            this.texts = texts.clone();
            words = new long[texts.length][];
            Arrays.setAll(words, i -> Words.of(texts[i]));
            for (int index = 0; index < Math.min(texts.length, MOST_PLACED); index++)
                cells[cellOf(texts[index])] = (byte) (index + 1);
        }

        private int cellOf(String name) {
            int cell = name.hashCode() & (CELLS - 1);
            while (cells[cell] != 0 && !texts[cells[cell] - 1].equals(name))
                cell = (cell + 1) & (CELLS - 1);
            return cell;
        }

        /** Callers mostly send fields in the order of the docs, so the search starts at the likeliest. */
        private int indexOf(JsonText text, int name, int likeliest) {
            if (likeliest < texts.length && text.is(name, texts[likeliest], words[likeliest])) return likeliest;
            for (int index = 0; index < texts.length; index++) {
                if (text.is(name, texts[index], words[index])) return index;
            }
            return -1;
        }
    }

    private static final Names NONE_KNOWN = new Names();
    private static final byte[] EMPTY = {'{', '}'};
    private static final int ABSENT = -1;
    private static final String UNICODE_RULE = "must be valid Unicode";

    private final JsonText text;
    private final int object;
    private String parent = "";
    /** What {@link #only} found in a small object: for each of these names, a byte with its token's distance, or 0. */
    private Names known = NONE_KNOWN;
    private long places;
    private long laterPlaces;

    private Fields(JsonText text, int object) {
        this.text = text;
        this.object = object;
    }

    public static Fields none() {
        return parse(EMPTY);
    }

    public static Fields parse(byte[] body) {
        return parse(body, 0, body.length);
    }

    static Fields parse(byte[] bytes, int from, int length) {
        return new Fields(new JsonText(bytes, from, length), 0);
    }

    /** An element of {@link #array} as an object, whose fields are named in errors as if it stood alone. */
    public static Fields item(Object element, String what) {
        if (element instanceof Fields fields) return fields;
        throw Problem.invalid(what + " must be an object");
    }

    /** Refuses unknown and repeated fields. Call it first, so that a misspelt field is not reported as missing. */
    public Fields only(String... known) {
        return only(new Names(known));
    }

    /** The same for a busy endpoint. */
    public Fields only(Names names) {
        long seen = 0;
        long found = 0;
        long foundLater = 0;
        int index = -1;
        int end = text.after(object);
        for (int name = object + 1; name < end; name = text.after(name + 1)) {
            index = names.indexOf(text, name, index + 1);
            if (index < 0) throw Problem.invalid("unknown field " + quote(name(name)));
            if ((seen & 1L << index) != 0) throw invalid(names.texts[index], "is repeated");
            seen |= 1L << index;
            long place = (long) (name - object) << (Byte.SIZE * (index % Long.BYTES));
            if (index < Long.BYTES) found |= place;
            else
                foundLater |= place;
        }
        if (names.texts.length <= Names.MOST_PLACED && end - object <= 0xFF) {
            known = names;
            places = found;
            laterPlaces = foundLater;
        }
        return this;
    }

    /** Names this object's fields in errors as parts of {@code parent}. */
    public Fields within(String parent) {
        this.parent = parent;
        return this;
    }

    /** The names in the order sent, with any repeats. */
    public List<String> names() {
        List<String> names = new ArrayList<>();
        for (int name = object + 1, end = text.after(object); name < end; name = text.after(name + 1)) {
            names.add(name(name));
        }
        return names;
    }

    /** The size of this object, which must be a field of the outermost one. */
    int bytesAsInner() {
        return text.bytesOfInner(object);
    }

    public boolean has(String name) {
        return find(name) != ABSENT;
    }

    /** Whether a field is this very string. */
    public boolean is(String name, String string) {
        int value = find(name);
        return value != ABSENT && text.is(value, string);
    }

    public String string(String name) {
        return string(name, require(name));
    }

    public @Nullable String optionalString(String name) {
        int value = find(name);
        return value == ABSENT ? null : string(name, value);
    }

    /** A field's text in UTF-8, or null if it is no string. */
    byte @Nullable [] utf8IfString(String name) {
        int value = find(name);
        if (value == ABSENT || !text.isString(value)) return null;
        byte[] bytes = text.utf8(value);
        if (bytes == null) throw invalid(name, UNICODE_RULE);
        return bytes;
    }

    public long integer(String name, long min, long max) {
        int value = require(name);
        if (text.isOf(value, Kind.INTEGER)) {
            long number = text.integer(value);
            if (number >= min && number <= max) return number;
        }
        throw invalid(name, "must be an integer from " + min + " to " + max + ", with no fraction, exponent or quotes");
    }

    public long integer(String name, long min, long max, long ifAbsent) {
        return has(name) ? integer(name, min, max) : ifAbsent;
    }

    public boolean flag(String name, boolean ifAbsent) {
        if (!has(name)) return ifAbsent;
        Kind kind = text.kind(require(name));
        if (kind != Kind.TRUE && kind != Kind.FALSE) throw invalid(name, "must be true or false");
        return kind == Kind.TRUE;
    }

    public Fields object(String name) {
        int value = require(name);
        if (text.kind(value) != Kind.OBJECT) throw invalid(name, "must be an object");
        return new Fields(text, value);
    }

    /** The elements, each to pass to {@link #item}. */
    public List<?> array(String name) {
        int array = require(name);
        if (text.kind(array) != Kind.ARRAY) throw invalid(name, "must be an array");
        List<Object> elements = new ArrayList<>();
        for (int element = array + 1, end = text.after(array); element < end; element = text.after(element)) {
            elements.add(text.kind(element) == Kind.OBJECT ? new Fields(text, element) : text.kind(element));
        }
        return elements;
    }

    public List<String> strings(String name) {
        int array = require(name);
        String rule = "must be an array of strings";
        if (text.kind(array) != Kind.ARRAY) throw invalid(name, rule);
        List<String> strings = new ArrayList<>();
        for (int element = array + 1, end = text.after(array); element < end; element = text.after(element)) {
            if (!text.isString(element)) throw invalid(name, rule);
            strings.add(string(name, element));
        }
        return strings;
    }

    /** A refusal that names a field of this object. */
    public Problem invalid(String name, String complaint) {
        return Problem.invalid(quote(name) + " " + complaint);
    }

    private String string(String name, int value) {
        if (!text.isString(value)) throw invalid(name, "must be a string");
        String string = text.string(value);
        if (string == null) throw invalid(name, UNICODE_RULE);
        return string;
    }

    private String quote(String name) {
        return Problem.quote(parent.isEmpty() ? name : parent + "." + name);
    }

    private String name(int token) {
        String name = text.string(token);
        if (name == null) throw invalid("?", "has a name that is not valid Unicode");
        return name;
    }

    private int require(String name) {
        int value = find(name);
        if (value == ABSENT) throw invalid(name, "is required");
        return value;
    }

    private int find(String wanted) {
        int index = known.cells[known.cellOf(wanted)] - 1;
        if (index < 0) return search(wanted);
        int distance = (int) ((index < Long.BYTES ? places : laterPlaces) >>> (Byte.SIZE * (index % Long.BYTES)))
                & 0xFF;
        return distance == 0 ? ABSENT : valueOf(object + distance);
    }

    private int search(String wanted) {
        for (int name = object + 1, end = text.after(object); name < end; name = text.after(name + 1)) {
            if (text.is(name, wanted)) return valueOf(name);
        }
        return ABSENT;
    }

    private int valueOf(int name) {
        return text.isOf(name + 1, Kind.NULL) ? ABSENT : name + 1;
    }
}
