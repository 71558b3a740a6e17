package org.payledger.consensus.replica;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.log.Device;
import org.payledger.net.Network;

/** What stays the same from one run of a replica to the next. */
record Setting(int group, ConsensusOptions options, Network network, Device device, Executor workers,
        Neighbours neighbours) {
    Home home() {
        return new Home(options.directory(), group);
    }

    Path witness() {
        return options.witnessDirectory().resolve("group-" + group);
    }
}
