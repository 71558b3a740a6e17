package org.payledger.tools.bench;

import java.io.IOException;
import java.util.List;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.load.LoadSettings;
import picocli.CommandLine.Mixin;

/** The options that name the cluster to load, or describe the one to start. */
final class TargetOptions {
    @Mixin
    private ClusterOptions named;

    Target open() throws IOException {
        return new Target(LoadSettings.of(named.urls(), named.apiKey()).trusting(named.ca().orElse(null)),
                named.webhookSecret(),
                List.of(), () -> {}, () -> {});
    }
}
