package org.payledger.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link LedgerClient}. */
public final class ClientBuilder {
    private static final Pattern PRINTABLE = Pattern.compile("[!-~]+");
    /** Stands for any longer timeout. Four times this still fits in a count of nanoseconds. */
    private static final Duration ENDLESS = Duration.ofDays(50 * 365);

    private final List<URI> urls;
    private final String apiKey;
    private @Nullable SSLContext tls;
    private @Nullable WebhookSigner signer;
    private Duration timeout = Duration.ofSeconds(30);
    /** Longer than a node waits for a shard, so that one stalled shard does not void a whole batch's answers. */
    private Duration attemptTimeout = Duration.ofSeconds(4);
    private int connections = 16;
    private int maxPending = 100_000;

    ClientBuilder(List<URI> urls, String apiKey) {
        this.urls = urls;
        this.apiKey = apiKey.strip();
        if (!PRINTABLE.matcher(this.apiKey).matches()) {
            throw new IllegalArgumentException("an API key is printable ASCII without spaces");
        }
    }

    /** Trusts only the authority in this PEM file. By default the JVM's authorities are trusted. */
    public ClientBuilder trust(Path caFile) {
        tls = Tls.trusting(caFile);
        return this;
    }

    /** The secret that signs {@linkplain LedgerClient#report notifications}. */
    public ClientBuilder webhookSecret(String secret) {
        signer = new WebhookSigner(secret);
        return this;
    }

    /** How long a call may take, retries included. The default is 30 seconds. */
    public ClientBuilder timeout(Duration timeout) {
        this.timeout = positive(timeout);
        return this;
    }

    /**
     * How long one attempt may take. The default is 4 seconds; retries get up to 4x. If a node answers nothing for a
     * sixteenth of this, and for at least 250 ms, its reads and writes are sent to another node too.
     */
    public ClientBuilder attemptTimeout(Duration attemptTimeout) {
        this.attemptTimeout = positive(attemptTimeout);
        return this;
    }

    /** How many batches of writes may be on their way at once, while no stream is open. The default is 16. */
    public ClientBuilder connections(int connections) {
        if (connections < 1) throw new IllegalArgumentException("connections must be at least 1");
        this.connections = connections;
        return this;
    }

    /**
     * How many writes may be pending, and likewise notifications and look-ups. Further ones are unsent, and unknown at once.
     * The default is 100,000. While calls keep coming beyond it, only as many may be pending as end in a second, or 5,000.
     */
    public ClientBuilder maxPending(int maxPending) {
        if (maxPending < 1) throw new IllegalArgumentException("maxPending must be at least 1");
        this.maxPending = maxPending;
        return this;
    }

    public LedgerClient build() {
        return build(new RealSurroundings(urls.stream().anyMatch(url -> "https".equals(url.getScheme())), tls,
                attemptTimeout));
    }

    LedgerClient build(Surroundings surroundings) {
        Transport transport = new Transport(urls, surroundings, attemptTimeout);
        return new LedgerClient(transport,
                new Dispatcher(transport, "Bearer " + apiKey, signer, connections, maxPending), timeout);
    }

    static Duration positive(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) throw new IllegalArgumentException("a timeout must be positive");
        return timeout.compareTo(ENDLESS) < 0 ? timeout : ENDLESS;
    }
}
