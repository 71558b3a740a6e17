package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** The server's own reader and writer, held to Jackson's. */
class JsonTest {
    private static final JsonMapper JACKSON = new JsonMapper();
    private static final String SEED = """
            {"plain text": "abcdefghijk", "n":[0,-1,12.5e+3,1E2,123456789012345678,-0],\r
            \t"\\u0061\\n":"é\\"\\\\\\/\\b€\\ud83d\\ude00😀", "o":{"t":true,"f":false,"z":null,"e":{},"a":[[]]}}""";
    private static final String SPLICES = "{}[]\":,\\ \n\0-+.eE019utfn/é";

    @Test
    void readsMutatedDocumentsAsJacksonDoes() {
        Random random = new Random(1);
        int valid = 0;
        for (int round = 0; round < 20_000; round++) {
            StringBuilder mutated = new StringBuilder(SEED);
            for (int edits = random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(mutated.length());
                mutated.replace(at, at + random.nextInt(3),
                        random.nextBoolean() ? "" : "" + SPLICES.charAt(random.nextInt(SPLICES.length())));
            }
            byte[] text = mutated.toString().getBytes(UTF_8);
            List<Object> expected = jacksons(text);
            assertThat(ours(text)).as("%s", mutated).isEqualTo(expected);
            if (expected != null) valid++;
        }
        assertThat(valid).isBetween(5000, 15_000);
    }

    @Test
    void neverReadsBeyondItsBytes() {
        byte[] text = SEED.getBytes(UTF_8);
        for (int length = 0; length < text.length; length++) {
            int cut = length;
            assertThatThrownBy(() -> Fields.parse(text, 0, cut)).isInstanceOf(Problem.class);
            assertThatThrownBy(() -> Fields.parse(Arrays.copyOf(text, cut))).isInstanceOf(Problem.class);
        }
    }

    @Test
    void tellsNamesApartByEveryCharacter() {
        for (int length = 1; length < 20; length++) {
            String name = "abcdefghijklmnopqrs".substring(0, length);
            assertThat(Fields.parse(("{\"" + name + "\":7}").getBytes(UTF_8)).only("z", name).integer(name, 0, 9))
                    .isEqualTo(7);
            for (int i = 0; i < length; i++) {
                Fields other = Fields.parse(("{\"" + name.replace(name.charAt(i), 'X') + "\":7}").getBytes(UTF_8));
                assertThatThrownBy(() -> other.only(name)).hasMessageContaining("unknown field");
            }
        }
    }

    @Test
    void findsEachFieldHoweverManyNamesAreKnown() {
        for (int count = 2; count < 20; count++) {
            String[] names = IntStream.range(0, count).mapToObj(i -> "n" + i).toArray(String[]::new);
            for (int sent = 1; sent < count; sent++) {
                Fields fields = Fields.parse(("{\"n" + sent + "\":7,\"n0\":8}").getBytes(UTF_8)).only(names);
                for (int i = 0; i < count; i++)
                    assertThat(fields.integer(names[i], 0, 9, 0)).isEqualTo(i == sent ? 7 : i == 0 ? 8 : 0);
            }
        }
    }

    @Test
    void refusesBytesThatAreNotUtf8() {
        for (String bytes : List.of("\u0080", "\u00c0\u00af", "\u00ed\u00a0\u0080", "\u00e2\u0082", "\u00ff",
                "\u00f4\u0090\u0080\u0080")) {
            assertThatThrownBy(() -> Fields.parse(("{\"a\":\"" + bytes + "\"}").getBytes(ISO_8859_1)))
                    .hasMessageContaining("UTF-8");
        }
    }

    @Test
    void writesAsJacksonDoes() {
        List<@Nullable Object> values = new ArrayList<>();
        for (int point : new int[]{0, 0x1F, '\n', ' ', '"', '/', '\\', '~', 0x7F, 0xE9, 0x2028, 0x1F600}) {
            values.add("a" + Character.toString(point));
        }
        LongStream.iterate(1, power -> power * 10).limit(19).flatMap(power -> LongStream.of(power, power - 1, -power))
                .mapToObj(BigInteger::valueOf).forEach(values::add);
        new Random(1).longs(2000, -200_000_000, 200_000_000).map(number -> number >> (number & 15))
                .mapToObj(BigInteger::valueOf).forEach(values::add);
        values.addAll(Arrays.asList(BigInteger.valueOf(Long.MIN_VALUE), BigInteger.valueOf(Long.MAX_VALUE),
                BigInteger.ONE.shiftLeft(63), "x".repeat(5000), null));
        assertThat(Json.bytes(json -> {
            json.startArray();
            for (Object value : values) {
                if (value instanceof BigInteger number) json.value(number);
                else
                    json.value((String) value);
            }
            json.endArray();
        })).isEqualTo(JACKSON.writeValueAsBytes(values));
    }

    /** Each name and value in order, or null if the text is not one object. */
    private static @Nullable List<Object> ours(byte[] bytes) {
        try {
            JsonText text = new JsonText(bytes, 0, bytes.length);
            List<Object> tokens = new ArrayList<>();
            for (int token = 0; token < text.after(0); token++) {
                tokens.add(switch (text.kind(token)) {
                    case PLAIN, ENCODED -> String.valueOf(text.string(token));
                    case INTEGER -> text.integer(token);
                    default -> text.kind(token);
                });
            }
            return tokens;
        } catch (Problem _) {
            return null;
        }
    }

    private static @Nullable List<Object> jacksons(byte[] bytes) {
        try (JsonParser parser = JACKSON.createParser(new String(bytes, UTF_8))) {
            List<Object> tokens = new ArrayList<>();
            if (parser.nextToken() != JsonToken.START_OBJECT) return null;
            for (; !parser.streamReadContext().inRoot(); parser.nextToken()) {
                if (!parser.currentToken().isStructEnd()) tokens.add(valueOf(parser));
            }
            return parser.nextToken() == null ? tokens : null;
        } catch (JacksonException _) {
            return null;
        }
    }

    private static Object valueOf(JsonParser parser) {
        String text = parser.getString();
        return switch (parser.currentToken()) {
            case START_OBJECT -> JsonText.Kind.OBJECT;
            case START_ARRAY -> JsonText.Kind.ARRAY;
            case VALUE_TRUE -> JsonText.Kind.TRUE;
            case VALUE_FALSE -> JsonText.Kind.FALSE;
            case VALUE_NULL -> JsonText.Kind.NULL;
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                text.matches("-?\\d{1,18}") ? (Object) Long.parseLong(text) : JsonText.Kind.OTHER_NUMBER;
            default -> UTF_8.newEncoder().canEncode(text) ? text : "null";
        };
    }
}
