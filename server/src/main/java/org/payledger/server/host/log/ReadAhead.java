package org.payledger.server.host.log;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.StoreReader;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.storage.ViewTakenBack;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader read an entry's rows before it logs the entry. One that no replica can apply would stop the shard, and once
 * it is logged it cannot be left out. While it needs {@link Rehearsals}, it logs one entry at a time, and only as that was rehearsed.
 * It belongs to the replica's loop.
 */
public final class ReadAhead {
    /** Where entries go once their rows have been read. */
    public interface Log {
        /** Makes an entry as of now, or gives null if none may be logged. */
        @Nullable
        Batch batchOf(List<Frame> frames);

        /** Returns whether the log has taken the entry. */
        boolean replicate(byte[] entry, List<Caller> callers);

        /** Hears of an entry that was taken, and then not logged after all. */
        void abandon(List<Caller> callers);
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);
    /** No store has this count of layer changes. */
    private static final long NOT_FETCHED = -1;

    /** @param layerChanges the store's count before the entry's rows were read */
    private record Fetched(byte[] entry, long layerChanges) {}

    private record Proposal(List<Frame> frames, List<Caller> callers) {}

    private final ShardState state;
    private final Rehearsals rehearsals;
    private final Replica<List<Caller>> replica;
    private final Log log;
    /** The latest entries that it has logged, and that have yet to be applied. */
    private final ArrayDeque<Fetched> fetched = new ArrayDeque<>();
    /** The first is being rehearsed. */
    private final ArrayDeque<Proposal> unrehearsed = new ArrayDeque<>();
    private List<Caller> rehearsedCallers = List.of();
    private int rehearsedFindings;

    public ReadAhead(ShardState state, Replica<List<Caller>> replica, Rehearsals rehearsals, Log log) {
        this.state = state;
        this.rehearsals = rehearsals;
        this.replica = replica;
        this.log = log;
    }

    /** Returns whether it has taken the frames. If so, they end in the log or are {@linkplain Log#abandon abandoned}. */
    public boolean propose(List<Frame> frames, List<Caller> callers) {
        if (rehearsals.areNeeded()) {
            unrehearsed.add(new Proposal(frames, callers));
            if (unrehearsed.size() == 1) rehearse(unrehearsed.getFirst());
            return true;
        }
        Batch batch = log.batchOf(frames);
        if (batch == null) return false;
        long layerChanges;
        try {
            ShardState.Open open = state.get();
            layerChanges = open.store().layerChanges();
            Consumer<StoreReader> missing = open.shard().prefetcher().prefetch(batch.calls(), batch::beginOn);
            if (missing != null) {
                var failure = new AtomicReference<RuntimeException>();
                List<@Nullable RuntimeException> fatal = new ArrayList<>();
                Function<StoreReader, Shard> copies = open.shard().copies();
                state.fetch(view -> {
                    try {
                        missing.accept(view);
                    } catch (RuntimeException e) {
                        failure.set(e);
                        // A fetch rehearses only some commands, so its failure may not be the entry's.
                        if (!(e instanceof ViewTakenBack))
                            fatal.addAll(Rehearsals.failuresOf(batch, () -> copies.apply(view)));
                    }
                }, () -> afterFetch(frames, callers, layerChanges, failure.get(), fatal));
                return true;
            }
        } catch (RuntimeException e) {
            if (!replica.reportFault(e)) LOG.error("Could not tell what an entry will read, so it is not logged", e);
            return false;
        }
        return append(batch, callers, layerChanges);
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

    /** Waits until the whole log has been applied. */
    private void rehearse(Proposal proposal) {
        long index = replica.lastIndex();
        replica.read(() -> {
            Batch batch = log.batchOf(proposal.frames);
            if (batch == null) {
                endRehearsal(proposal, false);
                return;
            }
            int findings = rehearsals.findings();
            rehearsals.ofEntry(batch).thenAccept((List<@Nullable Refusal> refusals) -> {
                if (refusals.stream().anyMatch(Objects::nonNull)) rehearseTheRest(proposal, refusals);
                else if (replica.lastIndex() != index || rehearsals.findings() != findings) rehearse(proposal);
                else
                    logRehearsed(proposal, batch);
            });
        }, () -> endRehearsal(proposal, false));
    }

    private void logRehearsed(Proposal proposal, Batch batch) {
        rehearsedCallers = proposal.callers;
        rehearsedFindings = rehearsals.findings();
        endRehearsal(proposal, append(batch, proposal.callers, NOT_FETCHED));
    }

    /** Whether the entry that is being applied for these callers was rehearsed against all that is known now. Only one such is ever on its way. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasRehearsed(@Nullable List<Caller> callers) {
        return callers != null && callers == rehearsedCallers && rehearsals.findings() == rehearsedFindings;
    }

    private void rehearseTheRest(Proposal proposal, List<@Nullable Refusal> refusals) {
        Proposal rest = new Proposal(new ArrayList<>(), new ArrayList<>());
        for (int i = 0; i < proposal.frames.size(); i++) {
            Refusal why = refusals.get(i);
            if (why != null) {
                proposal.callers.get(i).refuse(why);
            } else {
                rest.frames.add(proposal.frames.get(i));
                rest.callers.add(proposal.callers.get(i));
            }
        }
        if (rest.frames.isEmpty() || rest.frames.size() == proposal.frames.size()) endRehearsal(rest, false);
        else
            rehearse(rest);
    }

    private void endRehearsal(Proposal proposal, boolean isLogged) {
        if (!isLogged) log.abandon(proposal.callers);
        unrehearsed.removeFirst();
        if (!unrehearsed.isEmpty()) rehearse(unrehearsed.getFirst());
    }

    /** After damage, all frames come again and go through {@link Trials} one by one. Otherwise only the fatal ones are refused. */
    private void afterFetch(List<Frame> frames, List<Caller> callers, long layerChanges,
            @Nullable RuntimeException failure, List<@Nullable RuntimeException> fatal) {
        boolean damaged = failure != null
                && (replica.reportFault(failure)
                        || fatal.stream().filter(Objects::nonNull).anyMatch(replica::reportFault));
        List<Frame> sound = new ArrayList<>();
        List<Caller> waiting = new ArrayList<>();
        for (int i = 0; i < frames.size(); i++) {
            RuntimeException thrown = fatal.isEmpty() ? null : fatal.get(i);
            if (!damaged && thrown != null) {

                LOG.error("A frame of commands failed in its rehearsal, so it is not logged", thrown);
                callers.get(i).refuse(Refusal.OVERLOADED);
            } else {
                sound.add(frames.get(i));
                waiting.add(callers.get(i));
            }
        }
        Batch batch = damaged || sound.isEmpty() || rehearsals.areNeeded() ? null : log.batchOf(sound);
        if (batch == null || !append(batch, waiting, layerChanges)) log.abandon(waiting);
    }

    private boolean append(Batch batch, List<Caller> callers, long layerChanges) {
        byte[] entry = batch.encode();
        if (fetched.size() == Proposals.MAX_IN_LONG_FLIGHT) fetched.removeFirst();
        fetched.add(new Fetched(entry, layerChanges));
        return log.replicate(entry, callers);
    }
}
