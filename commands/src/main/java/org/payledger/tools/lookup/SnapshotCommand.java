package org.payledger.tools.lookup;

import java.util.LinkedHashMap;
import java.util.Map;
import org.payledger.client.model.Snapshot;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code payledger snapshot}. */
@Command(name = "snapshot", description = "Fix a time at which the whole ledger can be read, and show its totals.")
public final class SnapshotCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        Snapshot snapshot = cluster.client().snapshot();
        output.print(snapshot, () -> {
            var fields = new LinkedHashMap<String, Object>(Map.of("as of", snapshot.asOf()));
            snapshot.totals().forEach((code, total) -> fields.put("total " + code, Money.format(total, code)));
            output.fields(fields);
        });
    }
}
