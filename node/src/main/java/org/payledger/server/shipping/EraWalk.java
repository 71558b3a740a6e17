package org.payledger.server.shipping;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.shard.state.FrozenSubjects;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.runtime.Loop;
import org.payledger.server.audit.ClosingSums;
import org.payledger.server.host.ShardHost;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreView;

/**
 * Goes through a frozen era on this node's replica, on workers. It audits the records on the way, and holds no view while it
 * waits for the archive. It belongs to the cluster's loop.
 */
final class EraWalk {
    /** What is done with the transactions. */
    interface Visitor {
        /** Takes the next few, and does not fail. */
        void take(List<Subject> subjects);

        /** Follows each {@link #take}, and is repeated if it fails. */
        void settle() throws IOException;
    }

    private static final int POSITIONS_PER_STEP = 8192;
    /** An era can take hours, which an election or a failed request should not undo. */
    private static final int TRIES = 5;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Loop loop;
    private final ShardHost host;
    private final Era era;
    private final ClosingSums sums;

    EraWalk(Loop loop, ShardHost host, LedgerRules rules, Era era) {
        this.loop = loop;
        this.host = host;
        this.era = era;
        sums = new ClosingSums(host.number(), rules, era);
    }

    /** Completes with the era's closing sums. */
    CompletableFuture<byte[]> run(Visitor visitor) {
        return Futures.loop(era.first(), first -> patiently(() -> read(first, visitor))
                .thenCompose(last -> onWorker(() -> {
                    visitor.settle();
                    return last == era.last() ? Optional.empty() : Optional.of(last + 1);
                }))).thenCompose(_ -> onWorker(sums::finish));
    }

    /** Runs work that may be repeated. */
    <T> CompletableFuture<T> onWorker(Callable<T> work) {
        return patiently(() -> loop.offload(Loop.Workers.BACKGROUND, work));
    }

    private CompletableFuture<Long> read(long first, Visitor visitor) {
        return host.locally((_, store) -> store.view()).handleAsync((view, _) -> Optional.ofNullable(view), loop)
                .thenCompose(taken -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                    try (StoreView view = taken.orElseThrow(() -> new IOException("its replica is behind"))) {
                        var hot = new HotReader(view);
                        if (!era.equals(hot.catalogue.frozen()))
                            throw new IOException("its replica has another era frozen, or none");
                        List<Subject> subjects = FrozenSubjects.read(view, first,
                                Math.min(era.last(), first + POSITIONS_PER_STEP - 1));
                        sums.readTo(hot, subjects.getLast().position());
                        visitor.take(subjects);
                        return subjects.getLast().position();
                    } catch (DamagedStore | UncheckedIOException e) {
                        host.replica().reportFault(e);
                        throw e;
                    }
                }));
    }

    private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> result = step.get();
        for (int tries = 1; tries < TRIES; tries++)
            result = result.exceptionallyCompose(_ -> loop.after(PAUSE_NANOS).thenCompose(_ -> step.get()));
        return result;
    }
}
