package org.payledger.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.payledger.server.api.Currencies;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** The console's routes. */
public final class Console {
    private static final List<String> FILES = List.of("index.html", "console.css", "icon.svg", "access.js",
            "account.js", "api.js",
            "app.js", "chart.js", "exceptions.js", "map.js", "overview.js", "payment.js", "period.js", "place.js",
            "terms.js",
            "trial-balance.js", "ui.js");
    private static final Map<String, String> TYPES = Map.of("html", "text/html", "css", "text/css", "js",
            "text/javascript", "svg", "image/svg+xml");
    /** Nothing from another origin, no inline script, and no string may be parsed as markup. */
    private static final String POLICY = "default-src 'self'; base-uri 'none'; form-action 'none'; object-src 'none'; "
            + "frame-ancestors 'none'; require-trusted-types-for 'script'";

    private Console() {}

    public static void addTo(Routes routes) {
        Map<String, Response> files = new HashMap<>();
        FILES.forEach(name -> files.put(name, response(name, resource(name))));
        files.put("currencies.js", response("currencies.js", currencies()));
        routes.get("/", Permission.PUBLIC, _ -> file(files, "index.html"));
        routes.get("/console/{file}", Permission.PUBLIC, request -> file(files, request.parameter()));
    }

    private static CompletableFuture<Response> file(Map<String, Response> files, String name) {
        Response found = files.get(name);
        if (found == null) throw new Problem(404, "not_found", "the console has no file " + Problem.quote(name));
        return found.now();
    }

    private static Response response(String name, byte[] content) {
        return new Response(200, TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8", content)
                .withHeader("Content-Security-Policy", POLICY).withHeader("X-Content-Type-Options", "nosniff")
                .withHeader("Cache-Control", "no-cache");
    }

    private static byte[] currencies() {
        return Currencies.DECIMALS.entrySet().stream().filter(currency -> currency.getValue() > 0)
                .map(currency -> currency.getKey() + ":" + currency.getValue()).sorted()
                .collect(Collectors.joining(",", "export const decimals = {", "};\n")).getBytes(UTF_8);
    }

    private static byte[] resource(String name) {
        try (InputStream in = Console.class.getResourceAsStream("/console/" + name)) {
            return requireNonNull(in, name).readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
