package org.payledger.tools.verify;

import org.payledger.client.Json;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code payledger heads}. */
@Command(name = "heads", description = {"Print the head of each shard's hash chain, as JSON.",
        "Keep it where the ledger's operators cannot change it, and give it to verify --against later."})
public final class HeadsCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        var heads = new KeptHeads(cluster.client().heads());
        output.print(heads,
                () -> output.out().println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(heads)));
    }
}
