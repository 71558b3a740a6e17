package org.payledger.tools.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.Json;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.processor.model.Charge;
import org.payledger.tools.processor.model.Fact;
import org.payledger.tools.processor.model.Fates;
import tools.jackson.databind.JsonNode;

@Timeout(60)
@Isolated
class ProcessorTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final List<Charge> CHARGES = IntStream.range(0, 1_000)
            .mapToObj(i -> new Charge("=key" + i, null, 1_050, "USD")).toList();

    private final ConcurrentLinkedQueue<String> received = new ConcurrentLinkedQueue<>();
    private final AtomicInteger requests = new AtomicInteger();
    private final HttpClient http = HttpClient.newHttpClient();
    private final HttpServer ledger = HttpServer.create(ANY_PORT, 100);
    private final Processor processor;

    /** The receiver is unavailable for its first two requests. */
    ProcessorTest() throws IOException {
        ledger.createContext("/v1/notifications/batch", exchange -> {
            JsonNode events = Json.MAPPER.readTree(exchange.getRequestBody()).get("notifications");
            boolean up = requests.incrementAndGet() > 2;
            if (up) events.forEach(event -> received.add(event.get("id").asString()));
            byte[] body = Json.MAPPER
                    .writeValueAsBytes(Map.of("results", Collections.nCopies(events.size(), Map.of("status", 200))));
            exchange.sendResponseHeaders(up ? 200 : 503, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        ledger.start();
        processor = new Processor(ANY_PORT, Mischief.of("--gap=5", "--max-delay=50", "--batch=100"),
                LoadSettings.of(List.of(URI.create("http://127.0.0.1:" + ledger.getAddress().getPort())), null),
                "whsec_" + "A".repeat(32));
    }

    @AfterEach
    void stop() {
        processor.close();
        ledger.stop(0);
        http.close();
    }

    private HttpResponse<String> get(String path) throws Exception {
        return http.send(HttpRequest.newBuilder(processor.url().resolve(path)).build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private HttpResponse<String> post(String body) throws Exception {
        return http.send(HttpRequest.newBuilder(processor.url().resolve("/v1/charges"))
                .POST(HttpRequest.BodyPublishers.ofString(body)).build(), HttpResponse.BodyHandlers.ofString());
    }

    private List<String> listed(String filter) throws Exception {
        var ids = new ArrayList<String>();
        for (String cursor = "";;) {
            JsonNode page = Json.MAPPER.readTree(get("/v1/events?limit=400" + filter + cursor).body());
            page.get("data").forEach(event -> ids.add(event.get("id").asString()));
            if (page.get("next_cursor").isNull()) return ids;
            cursor = "&cursor=" + page.get("next_cursor").asString();
        }
    }

    @Test
    void everyEventIsPushedOrListedAsUndeliveredAndTheCountsAreTrue() throws Exception {
        assertThat(post(Json.MAPPER.writeValueAsString(Map.of("charges", CHARGES))).statusCode()).isEqualTo(202);
        while (processor.status().pending() > 0) {
            Thread.sleep(20);
        }
        JsonNode counts = Json.MAPPER.readTree(get("/v1/status").body()).get("counts");
        List<Fact> facts = CHARGES.stream().flatMap(charge -> Fates.eventful(1).of(charge).stream()).toList();
        List<String> all = listed("");
        List<String> missed = new ArrayList<>(all);
        missed.removeAll(new HashSet<>(received));

        assertThat(all).doesNotHaveDuplicates().hasSize(facts.size() + counts.get("second_ids").asInt());
        assertThat(missed).isNotEmpty().hasSize(counts.get("never_pushed").asInt())
                .isEqualTo(listed("&undelivered=true"));
        assertThat(received).hasSize(all.size() - missed.size() + counts.get("duplicated").asInt()
                + counts.get("lost_replies").asInt());
        assertThat(counts.get("duplicated").asDouble() / all.size()).isBetween(0.15, 0.25);
        assertThat(counts.get("reordered").asDouble() / all.size()).isBetween(0.15, 0.25);
        assertThat(counts.get("lost_requests").asInt()).isPositive();
        assertThat(listed("&to=1")).isEmpty();

        List<String> rows = get("/v1/settlement.csv").body().lines().skip(1).toList();
        assertThat(rows).hasSize((int) facts.stream()
                .filter(fact -> fact.kind() != Fact.Kind.PAYMENT_FAILED && fact.kind() != Fact.Kind.DISPUTE_LOST)
                .count());
        assertThat(rows.getFirst()).endsWith(",charge,,'=key0,,USD,10.50");
    }

    @Test
    void badRequestsAreRefusedWithTheirCause() throws Exception {
        assertThat(post("{\"charges\":[{\"payment_key\":\"k\",\"amount\":5,\"currency\":\"usd\"}]}").body())
                .contains("ISO 4217");
        for (String body : List.of("", "null", "{}", "[", "{\"charges\":[null]}", "{\"charges\":[{\"amount\":5}]}",
                "{\"charges\":[{\"payment_key\":\"k\",\"amount\":5.5,\"currency\":\"USD\"}]}")) {
            assertThat(post(body).statusCode()).as(body).isEqualTo(400);
        }
        assertThat(get("/v1/events?cursor=3").statusCode()).isEqualTo(400);
        assertThat(get("/v1/events?from=today").body()).contains("from must be a whole number");
        assertThat(processor.status().counts()).containsEntry("charges", 0L);
    }
}
