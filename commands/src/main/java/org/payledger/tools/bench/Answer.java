package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.payledger.tools.load.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * The answer to a single request or to one item of a batch.
 *
 * @param resent the request went out more than once, so that its first answer may have been lost
 * @param digest a hash of the body's bytes; 0 through the Java client, which keeps none
 */
record Answer(int status, boolean replayed, boolean resent, int digest, Body body) {
    static final int UNREADABLE = -1;

    private static final JsonFactory JSON = JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    private static final int QUOTED_BYTES = 300;

    static Answer of(Response response) {
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), response.body())) {
            if (json.nextToken() != JsonToken.START_OBJECT) return unreadable(response);
            return new Answer(response.status(), response.replayed(), response.attempts() > 1,
                    digest(response.body(), 0, response.body().length), Body.read(json));
        } catch (JacksonException _) {
            return unreadable(response);
        }
    }

    /** The items of a batch's answer; if it failed as a whole, that failure for each. */
    static List<Answer> ofBatch(Response response, int size) {
        List<Answer> items = new ArrayList<>(size);
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), response.body())) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                if (json.nextToken() == JsonToken.START_ARRAY && name.equals("results")) {
                    while (json.nextToken() == JsonToken.START_OBJECT) {
                        items.add(item(json, response));
                    }
                } else {
                    json.skipChildren();
                }
            }
        } catch (JacksonException _) {
            items.clear();
        }
        return response.status() == 200 && items.size() == size
                ? items
                : Collections.nCopies(size, unreadable(response));
    }

    private static Answer item(JsonParser json, Response batch) {
        int digest = 0;
        int status = UNREADABLE;
        boolean replayed = false;
        Body body = Body.NONE;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            JsonToken value = json.nextToken();
            switch (name) {
                case "status" -> status = json.getIntValue();
                case "replayed" -> replayed = json.getBooleanValue();
                case "body" -> {
                    int from = (int) json.currentLocation().getByteOffset();
                    body = value == JsonToken.START_OBJECT ? Body.read(json) : Body.NONE;
                    digest = digest(batch.body(), from, (int) json.currentLocation().getByteOffset());
                }
                default -> json.skipChildren();
            }
        }
        return new Answer(status, replayed, batch.attempts() > 1, digest, body);
    }

    private static int digest(byte[] bytes, int from, int to) {
        var crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }

    private static Answer unreadable(Response response) {
        Body body = new Body();
        body.detail = response.status() + " "
                + new String(response.body(), 0, Math.min(QUOTED_BYTES, response.body().length), UTF_8);
        return new Answer(response.retryable() ? response.status() : UNREADABLE, false, false, 0, body);
    }

    Answer asResent() {
        return new Answer(status, replayed, true, digest, body);
    }
}
