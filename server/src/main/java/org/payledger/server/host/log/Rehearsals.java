package org.payledger.server.host.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.consensus.Replica;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.storage.ViewTakenBack;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader from using its {@link WrongRows}. While it has any, each entry and each query first runs on a copy of <b>the very state
 * that it will run on</b>, and is refused if it reads one there. On any other state it might read other rows. It belongs to the replica's loop.
 */
public final class Rehearsals {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsals.class);
    /** Each holds a view. */
    private static final int MOST_AT_ONCE = 64;

    private final ShardState state;
    private final Replica<?> replica;
    private final Supplier<WrongRows> wrongRows;
    private final UnvouchedWrites unvouched;
    private int running;

    public Rehearsals(ShardState state, Replica<?> replica, Supplier<WrongRows> wrongRows,
            UnvouchedWrites unvouched) {
        this.unvouched = unvouched;
        this.state = state;
        this.replica = replica;
        this.wrongRows = wrongRows;
    }

    public boolean areNeeded() {
        return !wrongRows.get().isEmpty();
    }

    /** Whether a wrong row may have been used already. Nothing tells what has come of that, so no answer may be given. */
    public boolean comeTooLate() {
        return areNeeded() && unvouched.exist();
    }

    /** A rehearsal knows only the rows that were found before it. If another is found by the time of the answer, the frame must come again. */
    public Caller untilNextFinding(Caller caller) {
        int known = findings();
        return new Caller() {
            @Override
            public void reply(byte[] frame) {
                if (findings() == known && !comeTooLate()) caller.reply(frame);
                else
                    caller.refuse(Refusal.NOT_LEADER);
            }

            @Override
            public void refuse(Refusal why) {
                caller.refuse(why);
            }
        };
    }

    int findings() {
        return wrongRows.get().findings();
    }

    /** Answers frames of queries as of the present state. For each, it gives the reason to refuse it, or null. */
    public CompletableFuture<List<@Nullable Refusal>> ofQueries(List<byte[]> frames) {
        return onCopies(frames.size(), copies -> {
            List<@Nullable RuntimeException> failures = new ArrayList<>();
            for (byte[] frame : frames) {
                failures.add(failureOf(() -> {
                    if (!onlyListsTies(frame)) copies.get().read(frame);
                }));
            }
            return failures;
        });
    }

    /** The same for the frames of an entry. If any is to be refused, the rest have not run as they would without it. */
    CompletableFuture<List<@Nullable Refusal>> ofEntry(Batch batch) {
        return onCopies(batch.frames().size(), copies -> failuresOf(batch, copies));
    }

    /** Applies an entry's frames in turn, and gives what each throws, or null. Those after one that throws get a new copy. */
    static List<@Nullable RuntimeException> failuresOf(Batch batch, Supplier<Shard> copies) {
        List<@Nullable RuntimeException> failures = new ArrayList<>();
        Shard copy = null;
        for (Decoder frame : batch.calls()) {
            try {
                if (copy == null) {
                    copy = copies.get();
                    batch.beginOn(copy);
                }
                copy.apply(frame, true, Resends.NO_ID);
                if (failures.size() == batch.frames().size() - 1) copy.end();
                failures.add(null);
            } catch (RuntimeException e) {
                failures.add(e);
                copy = null;
            }
        }
        return failures;
    }

    private static @Nullable RuntimeException failureOf(Runnable rehearsal) {
        try {
            rehearsal.run();
            return null;
        } catch (RuntimeException e) {
            return e;
        }
    }

    /** A mending walks all the accounts, and the whole shard waits for it. What it then does with each is rehearsed. */
    private static boolean onlyListsTies(byte[] frame) {
        Decoder in = new Decoder(frame);
        Frames.open(in);
        while (in.hasMore()) {
            if (!(Frames.QUERIES.read(in) instanceof Query.Ties)) return false;
        }
        return true;
    }

    private CompletableFuture<List<@Nullable Refusal>> onCopies(int frames,
            Function<Supplier<Shard>, List<@Nullable RuntimeException>> rehearsal) {
        if (running == MOST_AT_ONCE)
            return CompletableFuture.completedFuture(Collections.nCopies(frames, Refusal.OVERLOADED));
        WrongRows wrong = wrongRows.get();
        Function<StoreReader, Shard> copies = state.get().shard().copies();
        var rehearsed = state.onView(Loop.Workers.URGENT,
                view -> rehearsal.apply(() -> copies.apply(wrong.guard(view))));
        running++;
        return rehearsed.handle((failures, failure) -> {
            running--;
            if (failure != null) return Collections.nCopies(frames, Refusal.NOT_LEADER);
            List<@Nullable Refusal> refusals = new ArrayList<>();
            failures.forEach(each -> refusals.add(each == null ? null : refusalFor(each)));
            return refusals;
        });
    }

    /** A rehearsal that did not end, for whatever reason, has cleared nothing. */
    private Refusal refusalFor(RuntimeException failure) {
        if (failure instanceof ViewTakenBack) return Refusal.OVERLOADED;
        if (failure instanceof WrongRows.Met || replica.reportFault(failure)) return Refusal.NOT_LEADER;
        LOG.error("A frame failed in its rehearsal, so it is refused", failure);
        return Refusal.OVERLOADED;
    }
}
