package org.payledger.tools.processor;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.payledger.client.Json;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Page;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.processor.model.Charge;
import tools.jackson.core.type.TypeReference;

/** Calls a simulated processor over HTTP, and blocks. Any thread may use it. */
public final class ProcessorClient implements AutoCloseable {
    private static final TypeReference<Page<Notification>> EVENTS = new TypeReference<>() {
    };

    private final HttpClient http = HttpClients.direct(null);
    private final URI url;

    public ProcessorClient(URI url) {
        this.url = url;
    }

    /** Hands over at most 1,000 charges, and waits while the processor is too far behind to take them. */
    public void charge(List<Charge> charges) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(at("/v1/charges"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(Map.of("charges", charges))))
                .build();
        while (true) {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() == 202) return;
            if (response.statusCode() != 429) throw new IOException("the processor answered " + response.body());
            Thread.sleep(50);
        }
    }

    /** Reads the whole event list, oldest first. */
    public void forEachEvent(Consumer<Notification> consumer) throws IOException, InterruptedException {
        for (String cursor = "";;) {
            Page<Notification> page = Json.MAPPER.readValue(get("/v1/events?limit=1000" + cursor).readAllBytes(),
                    EVENTS);
            page.data().forEach(consumer);
            if (page.nextCursor() == null) return;
            cursor = "&cursor=" + page.nextCursor();
        }
    }

    /** The whole settlement report, for the caller to close. */
    public InputStream settlement() throws IOException, InterruptedException {
        return get("/v1/settlement.csv");
    }

    /** The address may have a path of its own, which resolving against it would drop. */
    private URI at(String path) {
        return URI.create(url.toString().replaceFirst("/$", "") + path);
    }

    private InputStream get(String path) throws IOException, InterruptedException {
        var response = http.send(HttpRequest.newBuilder(at(path)).build(),
                HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() != 200) throw new IOException("the processor answered " + response.statusCode());
        return response.body();
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
