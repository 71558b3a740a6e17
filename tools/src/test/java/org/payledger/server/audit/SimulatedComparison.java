package org.payledger.server.audit;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import org.payledger.consensus.Origin;
import org.payledger.ledger.store.Table;
import org.payledger.simulator.disk.Crash;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreView;

/**
 * Frees a copy as a {@link RowComparison} does, which needs threads. It takes a view at the same ledger time as a replica of another
 * origin, or else as all the others, and counts in its own right if they have the same rows.
 */
public final class SimulatedComparison {
    private static final long LEAD_MICROS = 50_000;

    /** @param worker runs a task off the node's loops, unless the node has stopped */
    public record Holder(int node, Site site, Executor worker) {}

    private final int shard;
    private final List<Holder> holders = new ArrayList<>();
    private final Runnable whenAlike;
    private final Origins origins = new Origins();
    private final List<List<String>> hashes = new ArrayList<>();
    private long leadMicros = LEAD_MICROS;
    private boolean isOfAll;

    public SimulatedComparison(int shard, Runnable whenAlike) {
        this.shard = shard;
        this.whenAlike = whenAlike;
    }

    /** Names a time that has not passed by when the shard's answer has crossed a long way. */
    public SimulatedComparison across(Duration roundTrip) {
        leadMicros += 2 * roundTrip.toNanos() / 1000;
        return this;
    }

    /** One that meets a fault comes to nothing. */
    public void begin(Holder copy, List<Holder> inReach) {
        inReach.forEach(holder -> origins.note(holder.node, holder.site.origin(shard)));
        Optional<Integer> stranger = origins.strangerTo(copy.node, inReach.stream().map(Holder::node).toList());
        isOfAll = stranger.isEmpty();
        if (isOfAll && inReach.size() < copy.site.holders(shard).size()) return;
        inReach.stream().filter(each -> each.node == copy.node || each.node == stranger.orElse(each.node))
                .forEach(holders::add);
        copy.site.ask(gateway -> gateway.status(shard)).thenAccept(status -> holders.forEach(
                holder -> holder.worker.execute(() -> holder.site.viewAt(shard, status.clock() + leadMicros,
                        view -> holder.worker.execute(() -> take(holder, view))))));
    }

    private void take(Holder holder, StoreView view) {
        List<String> ranges = new ArrayList<>();
        try (view) {
            for (Table table : Table.values()) {
                for (byte[] from = {}; from != null;) {
                    var summary = new RowRange(table, from, null).summarize(view, holder.site.rules(), false, false);
                    ranges.add(HexFormat.of().formatHex(summary.hash()));
                    from = summary.next();
                }
            }
        } catch (DamagedStore | UncheckedIOException | CancellationException | Crash _) {
            return;
        }
        hashes.add(ranges);
        if (hashes.size() < holders.size() || !hashes.stream().allMatch(ranges::equals)) return;
        origins.steadyCopies().forEach((node, copy) -> holders.stream().filter(each -> each.node == node)
                .forEach(each -> each.worker.execute(() -> free(each.site, copy))));
        whenAlike.run();
    }

    private void free(Site site, Origin copy) {
        if (isOfAll) site.matchedAll(shard, copy);
        else
            site.compared(shard, copy);
    }
}
