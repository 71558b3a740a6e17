package org.payledger.tools.load;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link LoadClient} sends, and how.
 *
 * @param apiKey sent as the bearer token, if given
 * @param connections the most connections to each node; they open as the load needs them
 * @param pipeline the most requests in flight on one connection
 * @param timeout how long an attempt may wait for a connection, and then for its answer
 * @param trusted a PEM file of the certificates to trust for https, or null for the system's
 * @param http2 whether to speak HTTP/2, in which a pipeline's answers come in any order
 */
public record LoadSettings(List<URI> urls, @Nullable String apiKey, int connections, int pipeline, Duration timeout,
        @Nullable Path trusted, boolean http2) {
    public LoadSettings {
        urls = List.copyOf(urls);
        if (urls.isEmpty() || connections < 1 || pipeline < 1) {
            throw new IllegalArgumentException("a client needs at least one URL, one connection and a pipeline of one");
        }
    }

    public static LoadSettings of(List<URI> urls, @Nullable String apiKey) {
        return new LoadSettings(urls, apiKey, 256, 1, Duration.ofSeconds(5), null, false);
    }

    public LoadSettings withConnections(int newConnections, int newPipeline) {
        return new LoadSettings(urls, apiKey, newConnections, newPipeline, timeout, trusted, http2);
    }

    public LoadSettings withHttp2(boolean newHttp2) {
        return new LoadSettings(urls, apiKey, connections, pipeline, timeout, trusted, newHttp2);
    }

    public LoadSettings withTimeout(Duration newTimeout) {
        return new LoadSettings(urls, apiKey, connections, pipeline, newTimeout, trusted, http2);
    }

    public LoadSettings trusting(@Nullable Path certificates) {
        return new LoadSettings(urls, apiKey, connections, pipeline, timeout, certificates, http2);
    }
}
