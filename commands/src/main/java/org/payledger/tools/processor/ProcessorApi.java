package org.payledger.tools.processor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.tools.processor.model.Charge;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationFeature;

/** The processor's HTTP interface: charges in; the event list, the settlement report and its counts out. */
final class ProcessorApi implements AutoCloseable {
    private static final int MAX_ITEMS = 1_000;
    private static final int MAX_BODY_BYTES = 1 << 20;

    private record Charges(@Nullable List<@Nullable Charge> charges) {}

    private final HttpServer server;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Processor processor;
    private final EventLog log;

    ProcessorApi(InetSocketAddress address, Processor processor, EventLog log) throws IOException {
        this.processor = processor;
        this.log = log;
        // The JDK's server writes headers and body apart, so without this each answer waits for a delayed ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        try {
            server = HttpServer.create(address, 1_024, "/", this::handle);
        } catch (BindException e) {
            throw new IOException("cannot listen on " + NetUtil.toSocketAddressString(address) + ": " + e.getMessage(),
                    e);
        }
        server.setExecutor(threads);
        server.start();
    }

    URI url() {
        return URI.create("http://" + NetUtil.toSocketAddressString(server.getAddress()));
    }

    private void handle(HttpExchange exchange) throws IOException {
        var query = new QueryStringDecoder(exchange.getRequestURI());
        try {
            switch (exchange.getRequestMethod() + " " + query.path()) {
                case "POST /v1/charges" -> charge(exchange);
                case "GET /v1/events" -> events(exchange, query);
                case "GET /v1/settlement.csv" -> settlement(exchange, query);
                case "GET /v1/status" -> answer(exchange, 200, processor.status());
                default -> refuse(exchange, 404, "no such endpoint");
            }
        } catch (JacksonException e) {
            refuse(exchange, 400, e.getCause() instanceof IllegalArgumentException cause
                    ? cause.getMessage()
                    : "the body must be {\"charges\": [{payment or payment_key, amount, currency}]}");
        } catch (IllegalArgumentException e) {
            refuse(exchange, 400, e.getMessage());
        }
        // Not in a finally block: closing ends a streamed report as though it were whole.
        exchange.close();
    }

    private void charge(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            refuse(exchange, 413, "a body is at most " + MAX_BODY_BYTES + " bytes");
            return;
        }
        Charges request = Json.MAPPER.readerFor(Charges.class).without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .readValue(body);
        List<@Nullable Charge> charges = request == null ? null : request.charges;
        if (charges == null || charges.size() > MAX_ITEMS || charges.contains(null)) {
            throw new IllegalArgumentException("charges must be a list of at most " + MAX_ITEMS + " charges");
        }
        if (processor.charge(charges.stream().map(Objects::requireNonNull).toList()).join()) {
            answer(exchange, 202, Map.of("taken", charges.size()));
        } else {
            refuse(exchange, 429, "too far behind; none was taken, so send them again");
        }
    }

    private void events(HttpExchange exchange, QueryStringDecoder query) throws IOException {
        long limit = number(query, "limit", 100);
        if (limit < 1 || limit > MAX_ITEMS) throw new IllegalArgumentException("limit is from 1 to " + MAX_ITEMS);
        boolean undelivered = query.parameters().getOrDefault("undelivered", List.of()).contains("true");
        long[] places = window(query).filter(place -> !undelivered || !log.delivered(place)).limit(limit + 1).toArray();
        var body = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(body)) {
            json.writeStartObject().writeArrayPropertyStart("data");
            LongStream.of(places).limit(limit).forEach(place -> log.event(place).write(json));
            json.writeEndArray().writeName("next_cursor");
            if (places.length > limit) json.writeString(Long.toString(places[places.length - 1]));
            else
                json.writeNull();
            json.writeEndObject();
        }
        send(exchange, 200, body.toByteArray());
    }

    private void settlement(HttpExchange exchange, QueryStringDecoder query) throws IOException {
        LongStream places = window(query);
        exchange.getResponseHeaders().set("Content-Type", "text/csv; charset=" + UTF_8);
        exchange.sendResponseHeaders(200, 0);
        SettlementReport.write(log, places, exchange.getResponseBody());
    }

    private LongStream window(QueryStringDecoder query) {
        long start = number(query, "cursor", log.placeOf(number(query, "from", 0)));
        if (query.parameters().containsKey("cursor") && !log.holds(start)) {
            throw new IllegalArgumentException("cursor is not from this run of the processor");
        }
        return log.between(start, log.placeOf(number(query, "to", Long.MAX_VALUE)));
    }

    private static long number(QueryStringDecoder query, String name, long absent) {
        List<String> values = query.parameters().get(name);
        try {
            return values == null ? absent : Long.parseLong(values.getLast());
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(name + " must be a whole number", e);
        }
    }

    private static void refuse(HttpExchange exchange, int status, @Nullable String detail) throws IOException {
        answer(exchange, status, Map.of("detail", String.valueOf(detail)));
    }

    private static void answer(HttpExchange exchange, int status, Object value) throws IOException {
        send(exchange, status, Json.MAPPER.writeValueAsBytes(value));
    }

    private static void send(HttpExchange exchange, int status, byte[] json) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, json.length);
        exchange.getResponseBody().write(json);
    }

    @Override
    public void close() {
        server.stop(0);
        threads.close();
    }
}
