package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.history.Views.JSON;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.tools.chaos.history.Operation.Notify;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A processor's list of events, on loopback, from which the ledger must fetch what was never pushed. Thread-safe. */
public final class EventList implements AutoCloseable {
    /** Small, so that a fault often falls between two pages. */
    private static final int PAGE = 3;

    private record Event(long createdSeconds, boolean delivered, JsonNode body) {}

    private final List<Event> events = new ArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    public EventList() throws IOException {
        server.createContext("/v1/events", this::answer);
        server.start();
    }

    public URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    /** @param believedDelivered whether the processor thinks that it arrived, so that only the thorough pass finds it */
    void add(Notify notify, boolean believedDelivered) {
        add(Requests.notification(notify), believedDelivered);
    }

    /** An event that cannot be read, and must hold up no other. */
    void addUnreadable(long number) {
        add(JSON.createObjectNode().put("id", number).put("type", "payment.mislaid"), false);
    }

    private synchronized void add(JsonNode body, boolean delivered) {
        events.add(new Event(Instant.now().getEpochSecond(), delivered, body));
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = JSON.writeValueAsBytes(page(Stream.of(exchange.getRequestURI().getQuery().split("&", -1))
                    .map(pair -> pair.split("=", 2)).collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]))));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private synchronized JsonNode page(Map<String, String> query) {
        long from = Long.parseLong(query.getOrDefault("from", "0"));
        long to = Long.parseLong(query.getOrDefault("to", "0"));
        int limit = Math.min(PAGE, Integer.parseInt(query.getOrDefault("limit", "1")));
        ObjectNode page = JSON.createObjectNode().putNull("next_cursor");
        ArrayNode data = page.putArray("data");
        for (int i = Integer.parseInt(query.getOrDefault("cursor", "0")); i < events.size(); i++) {
            Event event = events.get(i);
            if (event.createdSeconds() < from || event.createdSeconds() >= to
                    || (event.delivered() && query.containsKey("undelivered")))
                continue;
            if (data.size() == limit) return page.put("next_cursor", Integer.toString(i));
            data.add(event.body());
        }
        return page;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
