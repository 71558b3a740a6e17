package org.payledger.server.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;

/**
 * A JSON object from a request, read strictly: each accessor throws a {@link Problem} that names its field. Only the
 * syntax is checked while parsing, so that one item of a batch can be wrong without harming the others. An optional
 * field that is null counts as absent.
 */
public final class Fields {
    /** Values that no field accepts. */
    private enum Other {
        NULL, UNUSABLE
    }

    private String[] names = new String[6];
    private Object[] values = new Object[6];
    private int size;
    private String prefix = "";

    private Fields() {}

    public static Fields none() {
        return new Fields();
    }

    public static Fields parse(byte[] body) {
        return parse(body, 0, body.length);
    }

    static Fields parse(byte[] bytes, int from, int length) {
        try (JsonParser parser = Json.parser(bytes, from, length)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) throw Problem.invalid("the body must be a JSON object");
            Fields fields = readObject(parser);
            if (parser.nextToken() != null) throw Problem.invalid("the body has more after its JSON object");
            return fields;
        } catch (StreamConstraintsException e) {
            throw Problem.invalid("the body is nested deeper than " + Limits.JSON_DEPTH
                    + " levels, or has an overlong name or number");
        } catch (JacksonException e) {
            long offset = e.getLocation() == null ? -1 : e.getLocation().getByteOffset();
            throw Problem.invalid("the body is not valid JSON in UTF-8" + (offset < 0 ? "" : ", near byte " + offset));
        }
    }

    /** An element of {@link #array} as an object, whose fields are named in errors as if it stood alone. */
    public static Fields item(Object element, String what) {
        if (element instanceof Fields fields) return fields;
        throw Problem.invalid(what + " must be an object");
    }

    private static Fields readObject(JsonParser parser) {
        Fields fields = new Fields();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            fields.add(name, readValue(parser, parser.nextToken()));
        }
        return fields;
    }

    private static Object readValue(JsonParser parser, JsonToken token) {
        return switch (token) {
            case VALUE_STRING -> parser.getString();
            case VALUE_NUMBER_INT ->
                parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER ? Other.UNUSABLE : parser.getLongValue();
            case VALUE_TRUE, VALUE_FALSE -> token == JsonToken.VALUE_TRUE;
            case VALUE_NULL -> Other.NULL;
            case START_OBJECT -> readObject(parser);
            case START_ARRAY -> {
                List<Object> elements = new ArrayList<>();
                for (JsonToken next = parser.nextToken(); next != JsonToken.END_ARRAY; next = parser.nextToken()) {
                    elements.add(readValue(parser, next));
                }
                yield elements;
            }
            default -> Other.UNUSABLE;
        };
    }

    private void add(String name, Object value) {
        if (size == names.length) {
            names = Arrays.copyOf(names, size * 2);
            values = Arrays.copyOf(values, size * 2);
        }
        names[size] = name;
        values[size++] = value;
    }

    /** Refuses unknown and repeated fields. Call it first, so that a misspelt field is not reported as missing. */
    public Fields only(String... known) {
        long seen = 0;
        for (int i = 0; i < size; i++) {
            int index = indexOf(known, known.length, names[i]);
            if (index < 0) throw Problem.invalid("unknown field " + Problem.quote(prefix + names[i]));
            if ((seen & 1L << index) != 0) throw invalid(names[i], "is repeated");
            seen |= 1L << index;
        }
        return this;
    }

    /** Names this object's fields in errors as parts of {@code parent}. */
    public Fields within(String parent) {
        prefix = parent + ".";
        return this;
    }

    /** The names in the order sent, with any repeats. */
    public List<String> names() {
        return Arrays.asList(names).subList(0, size);
    }

    public boolean has(String name) {
        return find(name) != null;
    }

    boolean isString(String name) {
        return find(name) instanceof String;
    }

    public String string(String name) {
        if (require(name) instanceof String text) return text;
        throw invalid(name, "must be a string");
    }

    public @Nullable String optionalString(String name) {
        return has(name) ? string(name) : null;
    }

    public long integer(String name, long min, long max) {
        if (require(name) instanceof Long number && number >= min && number <= max) return number;
        throw invalid(name, "must be an integer from " + min + " to " + max + ", with no fraction, exponent or quotes");
    }

    public long integer(String name, long min, long max, long ifAbsent) {
        return has(name) ? integer(name, min, max) : ifAbsent;
    }

    public boolean flag(String name, boolean ifAbsent) {
        if (!has(name)) return ifAbsent;
        if (require(name) instanceof Boolean flag) return flag;
        throw invalid(name, "must be true or false");
    }

    public Fields object(String name) {
        if (require(name) instanceof Fields fields) return fields;
        throw invalid(name, "must be an object");
    }

    /** The elements: strings, longs, or objects to pass to {@link #item}. */
    public List<?> array(String name) {
        if (require(name) instanceof List<?> elements) return elements;
        throw invalid(name, "must be an array");
    }

    /** A refusal that names a field of this object. */
    public Problem invalid(String name, String complaint) {
        return Problem.invalid(Problem.quote(prefix + name) + " " + complaint);
    }

    private Object require(String name) {
        Object value = find(name);
        if (value == null) throw invalid(name, "is required");
        return value;
    }

    private @Nullable Object find(String name) {
        int index = indexOf(names, size, name);
        return index < 0 || values[index] == Other.NULL ? null : values[index];
    }

    private static int indexOf(String[] names, int count, String name) {
        int hash = name.hashCode();
        for (int i = 0; i < count; i++) {
            if (names[i].hashCode() == hash && names[i].equals(name)) return i;
        }
        return -1;
    }
}
