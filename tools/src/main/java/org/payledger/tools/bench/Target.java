package org.payledger.tools.bench;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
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
    @Override
    public void close() throws IOException {
        cleanUp.close();
    }
}
