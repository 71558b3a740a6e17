package org.payledger.tools.cli;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Tls;

/** For the few calls that must go to one particular address, which the ledger's client does not offer. */
public final class HttpClients {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    private HttpClients() {}

    /** @param ca the only authority to trust, or null for the JVM's */
    public static HttpClient direct(@Nullable Path ca) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY).connectTimeout(CONNECT_TIMEOUT);
        return (ca == null ? builder : builder.sslContext(Tls.trusting(ca))).build();
    }
}
