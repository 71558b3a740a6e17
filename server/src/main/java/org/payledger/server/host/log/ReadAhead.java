package org.payledger.server.host.log;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.consensus.Replica;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.store.StoreReader;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.storage.NotFetched;
import org.payledger.storage.ViewTakenBack;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader read an entry's rows before it logs the entry. One that no replica can apply would stop the shard, and once
 * it is logged it cannot be left out. It belongs to the replica's loop.
 */
public final class ReadAhead implements Proposals.Log {
    private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);

    /** @param layerChanges the store's count before the entry's rows were read */
    private record Fetched(byte[] entry, long layerChanges) {}

    private final ShardState state;
    private final Replica<List<Caller>> replica;
    private final Function<List<Frame>, @Nullable Batch> batches;
    private final Consumer<byte[]> whenLogged;
    private final Runnable whenDropped;
    /** The latest entries that it has logged, and that have yet to be applied. */
    private final ArrayDeque<Fetched> fetched = new ArrayDeque<>();

    /**
     * @param batches makes an entry as of now, or gives null if none may be logged
     * @param whenDropped hears of an entry that was taken, and then not logged after all
     */
    public ReadAhead(ShardState state, Replica<List<Caller>> replica, Function<List<Frame>, @Nullable Batch> batches,
            Consumer<byte[]> whenLogged, Runnable whenDropped) {
        this.state = state;
        this.replica = replica;
        this.batches = batches;
        this.whenLogged = whenLogged;
        this.whenDropped = whenDropped;
    }

    @Override
    public boolean propose(List<Frame> frames, List<Caller> callers) {
        Batch batch = batches.apply(frames);
        if (batch == null) return false;
        long layerChanges;
        try {
            ShardState.Open open = state.get();
            layerChanges = open.store().layerChanges();
            Consumer<StoreReader> missing = open.shard().prefetcher().prefetch(batch.calls(), batch::beginOn);
            if (missing != null) {
                var failure = new AtomicReference<RuntimeException>();
                Map<Integer, RuntimeException> fatal = new ConcurrentHashMap<>();
                Function<StoreReader, Shard> copies = open.shard().copies();
                state.fetch(view -> {
                    try {
                        missing.accept(view);
                    } catch (RuntimeException e) {
                        failure.set(e);
                        if (!(e instanceof ViewTakenBack)) findFatal(batch, () -> copies.apply(view), fatal);
                    }
                }, () -> afterFetch(frames, callers, layerChanges, failure.get(), fatal));
                return true;
            }
        } catch (RuntimeException e) {
            if (!replica.reportFault(e)) LOG.error("Could not tell what an entry will read, so it is not logged", e);
            return false;
        }
        return log(batch, callers, layerChanges);
    }

    /** Whether this is one of its own entries, whose rows were read before it was logged and are still in memory. It says so only once. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasFetched(ByteBuffer entry) {
        long now = state.get().store().layerChanges();
        // Pages of filters and indexes that do not fit in memory may have been pushed out while the entry was committed.
        boolean isCrowded = state.get().store().isShortOfMemory();
        fetched.removeIf(each -> isCrowded || each.layerChanges != now);
        return entry.arrayOffset() == 0 && fetched.removeIf(each -> each.entry == entry.array());
    }

    /**
     * A fetch rehearses only some commands, so its failure may not be the entry's. This applies the whole frames in turn, and
     * notes each that throws under its index. Those after it get a new copy.
     */
    private static void findFatal(Batch batch, Supplier<Shard> copies, Map<Integer, RuntimeException> fatal) {
        List<Decoder> frames = batch.calls();
        Shard copy = null;
        for (int i = 0; i < frames.size(); i++) {
            try {
                if (copy == null) {
                    copy = copies.get();
                    batch.beginOn(copy);
                }
                copy.apply(frames.get(i), false, Resends.NO_ID);
                if (i == frames.size() - 1) copy.end();
            } catch (RuntimeException e) {
                fatal.put(i, e);
                copy = null;
            }
        }
    }

    /** After damage, all frames come again and go through {@link Trials} one by one. Otherwise only the fatal ones are refused. */
    private void afterFetch(List<Frame> frames, List<Caller> callers, long layerChanges,
            @Nullable RuntimeException failure, Map<Integer, RuntimeException> fatal) {
        boolean damaged = failure != null
                && (replica.reportFault(failure) || fatal.values().stream().anyMatch(replica::reportFault));
        List<Frame> sound = new ArrayList<>();
        List<Caller> waiting = new ArrayList<>();
        for (int i = 0; i < frames.size(); i++) {
            if (!damaged && fatal.containsKey(i)) {
                if (!(fatal.get(i) instanceof NotFetched))
                    LOG.error("A frame of commands failed in its rehearsal, so it is not logged", fatal.get(i));
                callers.get(i).refuse(Refusal.OVERLOADED);
            } else {
                sound.add(frames.get(i));
                waiting.add(callers.get(i));
            }
        }
        Batch batch = damaged || sound.isEmpty() ? null : batches.apply(sound);
        if (batch != null && log(batch, waiting, layerChanges)) return;
        waiting.forEach(caller -> caller.refuse(Refusal.NOT_LEADER));
        whenDropped.run();
    }

    private boolean log(Batch batch, List<Caller> callers, long layerChanges) {
        byte[] entry = batch.encode();
        if (fetched.size() == Proposals.MAX_IN_LONG_FLIGHT) fetched.removeFirst();
        fetched.add(new Fetched(entry, layerChanges));
        if (!replica.append(entry, callers)) return false;
        whenLogged.accept(entry);
        return true;
    }
}
