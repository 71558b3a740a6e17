package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.payledger.server.api.Syntax;
import org.payledger.server.healing.EventList.Window;
import org.payledger.server.http.Problem;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * A page of a list, cut into its events before any is read, so that one which cannot be read spoils no other.
 *
 * @param events the elements of its {@code data}
 * @param rest the page without them
 */
public record RawPage(List<Event> events, byte[] rest) {
    /** Each level takes memory. A page that is nested deeper counts as too large. */
    private static final int MAX_DEPTH = 100_000;
    private static final JsonFactory LENIENT = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS, JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
                    JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER,
                    JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS)
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH)
                    .maxNameLength(Integer.MAX_VALUE).maxNumberLength(Integer.MAX_VALUE).build())
            .build();

    /**
     * An element as it was sent.
     *
     * @param id empty if it has none that is usable
     */
    public record Event(byte[] json, String id) {
        /** As {@link EventList.Listed#name}. */
        public String name(Window window) {
            return id.isEmpty() ? window.nameless() : Problem.quote(id);
        }
    }

    /** Fails as retryable if the body is not JSON, since something between here and the processor may have answered. */
    public static RawPage of(byte[] body) {
        // In Latin-1 any bytes are text, and a character's offset is its byte's.
        char[] text = new String(body, ISO_8859_1).toCharArray();
        List<Event> events = new ArrayList<>();
        var rest = new ByteArrayOutputStream();
        int copied = 0;
        try (JsonParser json = LENIENT.createParser(ObjectReadContext.empty(), text)) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                if (json.nextToken() != JsonToken.START_ARRAY || !name.equals("data")) {
                    json.skipChildren();
                    continue;
                }
                rest.write(body, copied, start(json) + 1 - copied);
                while (json.nextToken() != JsonToken.END_ARRAY)
                    events.add(event(json, body));
                copied = start(json);
            }
        } catch (StreamConstraintsException _) {
            throw Problem.tooLarge("a page is nested more than " + MAX_DEPTH + " deep");
        } catch (JacksonException _) {
            throw Problem.unavailable("the list's answer is not JSON");
        }
        rest.write(body, copied, body.length - copied);
        return new RawPage(events, rest.toByteArray());
    }

    /** An element that is no object cannot be an event, so its first byte will do. */
    private static Event event(JsonParser json, byte[] body) {
        int from = start(json);
        String id = "";
        if (json.currentToken() == JsonToken.START_OBJECT) {
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                if (json.nextToken() == JsonToken.VALUE_STRING && name.equals("id")) id = json.getString();
                json.skipChildren();
            }
        } else {
            json.skipChildren();
        }
        return new Event(Arrays.copyOfRange(body, from, start(json) + 1), Syntax.isKey(id) ? id : "");
    }

    private static int start(JsonParser json) {
        return Math.toIntExact(json.currentTokenLocation().getCharOffset());
    }
}
