package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.util.JRaftSignalHandler;

/**
 * Keeps the library from taking SIGUSR2, which the JVM uses to sample threads. With the library's handler, a flight
 * recording has no samples and fills the working directory with dumps. The library has no setting for this, but it
 * gives up if one of its handlers cannot be made.
 */
public final class NoSignals implements JRaftSignalHandler {
    public NoSignals() {
        throw new UnsupportedOperationException("SIGUSR2 belongs to the JVM");
    }

    @Override
    public void handle(String signal) {}
}
