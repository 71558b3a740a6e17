package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.gateway.recovery.Dependants;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.runtime.Loop;
import org.payledger.server.api.Times;
import org.payledger.server.archive.LastState;
import org.payledger.server.archive.ReplayBudget;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.ShardHost;
import org.payledger.storage.files.Disk;

/**
 * Builds states from an archive for one {@link CopyRequest}. Each method that does says whether the replica has taken the result.
 *
 * @param news for the operator
 */
record Fetch(Loop loop, Maps maps, ReplayBudget budget, ShardHost host, Dependants dependants, CopyRequest request,
        Path work,
        List<String> news) {
    private interface Work<T> {
        T in(LastState.Site site) throws IOException;
    }

    CompletableFuture<Boolean> fromOwnState(LastState state) {
        Path files = work.resolve("own");
        return loop.offload(Loop.Workers.URGENT, () -> {
            Disk.deleteTree(work);
            return true;
        }).thenCompose(_ -> host.export(files))
                .thenComposeAsync(own -> own.map(mark -> loop.offload(Loop.Workers.URGENT, () -> state.goesOnFrom(mark))
                        .thenCompose(goesOn -> goesOn
                                ? from(state, new LastState.Export(mark, files))
                                : completedFuture(false)))
                        .orElse(completedFuture(false)), loop);
    }

    CompletableFuture<Boolean> from(LastState state, LastState.@Nullable Export own) {
        return take(site -> state.rebuild(own, site), host.replica().appliedLog()::adopt);
    }

    /** @param goesBack whether the replica is to give up what it has beyond that entry */
    CompletableFuture<Boolean> upTo(LastState state, long index, boolean goesBack) {
        var log = host.replica().appliedLog();
        return take(site -> state.rebuildUpTo(index, site), goesBack ? log::goBackTo : log::adopt);
    }

    /** See {@link LastState#limitOf}. */
    CompletableFuture<LastState.Limit> limitOf(LastState state, Predicate<Milestones> test) {
        return perform(site -> state.limitOf(test, site));
    }

    private CompletableFuture<Boolean> take(Work<LastState.Rebuilt> rebuild,
            BiFunction<LogMark, Path, CompletableFuture<Boolean>> adopt) {
        return perform(site -> requireFit(rebuild.in(site)))
                .thenCompose(rebuilt -> adopt.apply(rebuilt.mark(), checkpoint()).thenApplyAsync(taken -> {
                    if (taken) {
                        news.add("The replica of shard " + host.number() + " now has what the archive holds, up to "
                                + Times.format(rebuilt.timeMicros()) + ".");
                    }
                    return taken;
                }, loop));
    }

    /** If damage has kept a {@link Refit} from finding a state that fits, it would keep the replica from going back too. */
    private LastState.Rebuilt requireFit(LastState.Rebuilt rebuilt) throws IOException {
        Optional<String> misfit = dependants.misfitOf(rebuilt.milestones());
        if (misfit.isPresent())
            throw new IOException("its log cannot be read up to just before a move, and " + misfit.get());
        return rebuilt;
    }

    private <T> CompletableFuture<T> perform(Work<T> task) {
        ClusterMap map = maps.current();
        var random = new SplittableRandom(loop.random().nextLong());
        return loop.offload(Loop.Workers.URGENT, () -> {
            // The command stays patient while the node fetches, and so also while this waits for its turn.
            request.answer(new CopyRequest.Answer(CopyRequest.Stage.FETCHING, List.of()));
            Disk.deleteTree(checkpoint());
            try (var turn = budget.awaitTurn()) {
                return task.in(new LastState.Site(checkpoint(), map.rules(), map.genesis(), random, turn,
                        warning -> news.add(warning + ".")));
            }
        });
    }

    private Path checkpoint() {
        return work.resolve("state");
    }
}
