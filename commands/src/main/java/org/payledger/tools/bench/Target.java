package org.payledger.tools.bench;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.payledger.client.ClientBuilder;
import org.payledger.client.LedgerClient;
import org.payledger.tools.load.LoadSettings;

/**
 * The cluster under load.
 *
 * @param servers its processes, if they are on this machine
 * @param midway the fault to cause halfway through a step
 * @param cleanUp stops and removes a cluster that the run started
 */
record Target(LoadSettings settings, String webhookSecret, List<ProcessHandle> servers, Runnable midway,
        Closeable cleanUp)
        implements
            Closeable {
    /** A new client. The steps bound what is outstanding, so it need not. */
    LedgerClient client() {
        ClientBuilder builder = LedgerClient.builder(settings.urls(), Objects.requireNonNull(settings.apiKey()))
                .webhookSecret(webhookSecret).timeout(Sender.PATIENCE).maxPending(Integer.MAX_VALUE);
        return (settings.trusted() == null ? builder : builder.trust(settings.trusted())).build();
    }

    @Override
    public void close() throws IOException {
        cleanUp.close();
    }
}
