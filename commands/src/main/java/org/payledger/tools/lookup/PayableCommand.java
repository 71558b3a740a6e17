package org.payledger.tools.lookup;

import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code payledger account payable}. */
@Command(name = "payable", description = "Show what a merchant may spend under its payout terms.")
public final class PayableCommand implements Runnable {
    @Parameters(paramLabel = "ID")
    private String merchant;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        new Views(output).payable(cluster.client().payable(merchant));
    }
}
