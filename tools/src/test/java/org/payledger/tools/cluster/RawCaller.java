package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.WebhookSigner;
import org.payledger.server.http.Limits;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends any number of calls at once on one connection, with none of a client's restraint, until each has a final answer. */
record RawCaller(URI node, String apiKey, WebhookSigner signer, Way way) {
    static final String NOTIFICATIONS = "/v1/notifications";
    private static final JsonMapper JSON = new JsonMapper();
    private static final int BATCH_ITEMS = 1000;
    /** For how long it goes on while no call gets a final answer. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    enum Way {
        SINGLY, IN_BATCHES, ON_A_STREAM
    }

    /** A call with no body is a read. */
    record Call(String path, @Nullable String key, @Nullable Map<String, ?> body) {
        boolean isSigned() {
            return path.startsWith(NOTIFICATIONS);
        }
    }

    /** @param id that of what was made, or the cursor of the next page, or else the code of a refusal */
    record Answer(int status, String id, int rows) {
        static Answer of(int status, JsonNode body) {
            return new Answer(status, Stream.of("code", "id", "next_cursor").map(body::path).filter(JsonNode::isString)
                    .map(JsonNode::asString).findFirst().orElse(""), body.path("data").size());
        }
    }

    /** The calls are all of one kind. */
    List<Answer> send(List<Call> calls) throws InterruptedException {
        Map<Integer, Answer> answers = new TreeMap<>();
        Map<String, Integer> unknowns = new TreeMap<>();
        for (Instant progressed = Instant.now(); answers.size() < calls.size();) {
            List<Integer> left = IntStream.range(0, calls.size()).boxed().filter(i -> !answers.containsKey(i)).toList();
            try {
                attempt(left.stream().map(calls::get).toList(), (i, answer) -> {
                    if (answer.status == 429 || answer.status == 503) unknowns.merge(answer.id, 1, Integer::sum);
                    else
                        answers.put(left.get(i), answer);
                });
            } catch (IOException e) {
                unknowns.merge(e.toString(), 1, Integer::sum);
            }
            if (answers.size() + left.size() > calls.size()) progressed = Instant.now();
            else
                Thread.sleep(200);
            assertThat(Instant.now()).as("%d calls of %s get only %s", left.size(), calls.getFirst().path, unknowns)
                    .isBefore(progressed.plus(PATIENCE));
        }
        return List.copyOf(answers.values());
    }

    private void attempt(List<Call> calls, BiConsumer<Integer, Answer> hear) throws IOException {
        try (var socket = new Socket(node.getHost(), node.getPort())) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            var in = new BufferedInputStream(socket.getInputStream());
            OutputStream out = socket.getOutputStream();
            if (way == Way.ON_A_STREAM) stream(calls, in, out, hear);
            else if (way == Way.IN_BATCHES && calls.getFirst().body != null) batch(calls, in, out, hear);
            else
                pipeline(calls, in, out, hear);
        }
    }

    private void pipeline(List<Call> calls, InputStream in, OutputStream out, BiConsumer<Integer, Answer> hear)
            throws IOException {
        write(out, calls.stream().map(this::request));
        for (int i = 0; i < calls.size(); i++) {
            var body = new ByteArrayOutputStream();
            int status = read(in, body::writeBytes);
            hear.accept(i, Answer.of(status, JSON.readTree(body.toByteArray())));
        }
    }

    private void batch(List<Call> calls, InputStream in, OutputStream out, BiConsumer<Integer, Answer> hear)
            throws IOException {
        List<List<Object>> batches = fullBatchesOf(calls);
        write(out, batches.stream().map(items -> request(calls.getFirst().isSigned()
                ? new Call(NOTIFICATIONS + "/batch", null, Map.of("notifications", items))
                : new Call("/v1/batch", null, Map.of("requests", items)))));
        int next = 0;
        for (List<Object> items : batches) {
            var text = new ByteArrayOutputStream();
            int status = read(in, text::writeBytes);
            JsonNode body = JSON.readTree(text.toByteArray());
            for (int i = 0; i < items.size(); i++)
                hear.accept(next++,
                        status == 200 ? answerIn(body.required("results").required(i)) : Answer.of(status, body));
        }
    }

    private static List<List<Object>> fullBatchesOf(List<Call> calls) {
        List<List<Object>> batches = new ArrayList<>();
        int room = 0;
        for (Call call : calls) {
            Object item = call.isSigned() ? call.body : itemOf(call);
            int bytes = JSON.writeValueAsBytes(item).length + 1;
            if (bytes > room || batches.getLast().size() == BATCH_ITEMS) {
                batches.add(new ArrayList<>());
                room = Limits.LARGE_BODY_BYTES - "{'notifications':[]}".length();
            }
            batches.getLast().add(item);
            room -= bytes;
        }
        return batches;
    }

    private void stream(List<Call> calls, InputStream in, OutputStream out, BiConsumer<Integer, Answer> hear)
            throws IOException {
        out.write((head("POST /v1/stream") + "Transfer-Encoding: chunked\r\n\r\n").getBytes(UTF_8));
        write(out,
                Stream.concat(IntStream.range(0, calls.size()).mapToObj(id -> line(id, calls.get(id))), Stream.of(""))
                        .map(line -> (Integer.toHexString(line.getBytes(UTF_8).length) + "\r\n" + line + "\r\n")
                                .getBytes(UTF_8)));
        var line = new ByteArrayOutputStream();
        read(in, bytes -> {
            int from = 0;
            for (int at = 0; at < bytes.length; at++) {
                if (bytes[at] != '\n') continue;
                line.write(bytes, from, at - from);
                JsonNode answer = JSON.readTree(line.toByteArray());
                if (answer.has("id")) hear.accept(answer.required("id").intValue(), answerIn(answer));
                line.reset();
                from = at + 1;
            }
            line.write(bytes, from, bytes.length - from);
        });
    }

    private String line(int id, Call call) {
        Map<String, Object> line = itemOf(call);
        line.put("id", id);
        if (call.body == null) line.put("method", "GET");
        if (call.isSigned()) {
            String text = JSON.writeValueAsString(call.body);
            line.putAll(Map.of("body", text, "headers", signatureOf(text.getBytes(UTF_8))));
        }
        return JSON.writeValueAsString(line) + "\n";
    }

    private static Map<String, Object> itemOf(Call call) {
        Map<String, Object> item = new HashMap<>(Map.of("path", call.path));
        if (call.key != null) item.put("key", call.key);
        if (call.body != null) item.put("body", call.body);
        return item;
    }

    private static Answer answerIn(JsonNode result) {
        return Answer.of(result.required("status").asInt(), result.required("body"));
    }

    private byte[] request(Call call) {
        byte[] body = call.body == null ? new byte[0] : JSON.writeValueAsBytes(call.body);
        var head = new StringBuilder(head((call.body == null ? "GET " : "POST ") + call.path));
        if (call.key != null) head.append("Idempotency-Key: " + call.key + "\r\n");
        if (call.isSigned()) signatureOf(body).forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        var request = new ByteArrayOutputStream();
        request.writeBytes((head + "Content-Length: " + body.length + "\r\n\r\n").getBytes(UTF_8));
        request.writeBytes(body);
        return request.toByteArray();
    }

    private String head(String target) {
        return target + " HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer " + apiKey + "\r\n";
    }

    private Map<String, String> signatureOf(byte[] body) {
        return signer.headers("message", Instant.now().getEpochSecond(), body);
    }

    /** A node stops reading while its answers are unread, so this has a thread of its own. */
    private static void write(OutputStream out, Stream<byte[]> parts) {
        Thread.startVirtualThread(() -> {
            try {
                for (var each = parts.iterator(); each.hasNext();)
                    out.write(each.next());
            } catch (IOException _) {
                // The reader meets the end of the connection too.
            }
        });
    }

    /** Reads one response, and returns its status. */
    private static int read(InputStream in, Consumer<byte[]> body) throws IOException {
        int status = Integer.parseInt(readLine(in), 9, 12, 10);
        int length = -1;
        for (String header = readLine(in); !header.isEmpty(); header = readLine(in)) {
            if (header.toLowerCase(Locale.ROOT).startsWith("content-length:"))
                length = Integer.parseInt(header.replaceAll("\\D", ""));
        }
        if (length >= 0) body.accept(readAll(in, length));
        for (int chunk = length < 0 ? 1 : 0; chunk > 0; readLine(in)) {
            chunk = Integer.parseInt(readLine(in), 16);
            body.accept(readAll(in, chunk));
        }
        return status;
    }

    private static byte[] readAll(InputStream in, int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) throw new EOFException();
        return bytes;
    }

    private static String readLine(InputStream in) throws IOException {
        var line = new StringBuilder();
        for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
            if (next < 0) throw new EOFException();
        }
        return line.toString().strip();
    }
}
