package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The server's own tests hold its answers to the file. This one finds endpoints that only the file has. */
@Timeout(120)
class OpenApiTest {
    @Test
    void aNodeRoutesEveryOperationThatItDocuments(@TempDir Path dir) throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(dir, 1, 1); HttpClient http = HttpClient.newHttpClient()) {
            URI node = cluster.nodes().urls().getFirst();
            String path = "";
            int operations = 0;
            for (String line : send(http, "GET", node.resolve("/openapi.yaml")).lines().toList()) {
                if (line.matches("  /\\S+:")) path = line.substring(2, line.length() - 1).replaceAll("\\{\\w+}", "0");
                if (!line.matches(" {4}(get|post|put|delete):")) continue;
                String method = line.strip().replace(":", "").toUpperCase(Locale.ROOT);
                assertThat(send(http, method, node.resolve(path))).as("%s %s", method, path)
                        .doesNotContain("\"not_found\"", "\"method_not_allowed\"");
                operations++;
            }
            assertThat(operations).isGreaterThan(35);
        }
    }

    private static String send(HttpClient http, String method, URI uri) throws IOException, InterruptedException {
        return http.send(HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody()).build(),
                HttpResponse.BodyHandlers.ofString()).body();
    }
}
