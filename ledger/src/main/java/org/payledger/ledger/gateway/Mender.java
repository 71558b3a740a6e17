package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * After a shard's quorum has been forced, walks the accounts of every shard, and has each part and its home tell
 * each other what they remember. After a failure it goes on from where it was.
 */
final class Mender {
    /** How many shards are walked at once. */
    private static final int LANES = 8;

    private final Calls calls;
    private final SpanReads spans;
    private final LostOpenings openings;
    private final StrayResults strays;
    private final int shard;
    private final int forcedQuorums;
    /** Every move that began before this time is over. */
    private long settled;
    /** For each shard, the cursor of the next page. */
    private final Map<Integer, byte[]> cursors = new HashMap<>();
    private final BitSet walked = new BitSet();
    private List<OldMoves.Range> stranded = List.of();
    private List<Reply.MoveHistory> movesWalked = List.of();
    private long versionWalked;
    private boolean done;

    Mender(Gateway gateway, int shard, int forcedQuorums) {
        calls = gateway.calls;
        spans = gateway.spans;
        strays = new StrayResults(calls, shard, gateway.rules());
        openings = new LostOpenings(calls, shard);
        this.shard = shard;
        this.forcedQuorums = forcedQuorums;
    }

    static CompletableFuture<Boolean> hasMended(Calls calls, int shard) {
        return calls.doubts(shard).thenCombine(
                register(calls, shard),
                (state, mended) -> state.doubt() == null && Mended.count(mended) >= state.forcedQuorums());
    }

    /** @param skipsSilent whether to leave out a shard that does not answer. Otherwise that fails it */
    static CompletableFuture<List<Integer>> unmended(Calls calls, int shards, boolean skipsSilent) {
        List<Integer> all = IntStream.range(0, shards).boxed().toList();
        return Futures
                .all(all, shard -> skipsSilent
                        ? hasMended(calls, shard).exceptionally(_ -> true)
                        : hasMended(calls, shard))
                .thenApply(mended -> all.stream().filter(shard -> !mended.get(shard)).toList());
    }

    /** Has a shard hold its accounts back and mend them, as if it had been forced. */
    static CompletableFuture<Reply> makeDue(Calls calls, int shard) {
        return register(calls, shard).thenCompose(mended -> calls.write(shard, Mended.set(mended, Mended.DUE)))
                .thenApply(reply -> {
                    if (reply instanceof Reply.Absent) throw Unavailable.whileMending(shard);
                    return reply;
                });
    }

    private static CompletableFuture<Register> register(Calls calls, int shard) {
        return calls.read(shard, new Query.GetRegister(Mended.REGISTER))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }

    void lookAgain() {
        done = false;
    }

    CompletableFuture<Boolean> run() {
        if (done) return completedFuture(true);
        return register(calls, shard).thenCompose(mended -> {
            if (mended.version() != versionWalked) startAgain();
            versionWalked = mended.version();
            done = forcedQuorums == Mended.count(mended);
            if (done) return completedFuture(true);
            settled = calls.clock();
            LostMoves moves = new LostMoves(calls, shard, null);
            return moves.areHomesSettled().thenCompose(areSettled -> areSettled
                    ? walkAround(List.of(), List.of()).thenCompose(_ -> strays.adopt())
                            .thenCompose(_ -> calls.write(shard, Mended.set(mended, forcedQuorums)))
                            .thenApply(_ -> true)
                    : moves.stranded()
                            .thenCompose(slots -> slots.isEmpty()
                                    ? completedFuture(false)
                                    : moves.histories().thenCompose(histories -> walkAround(slots, histories))));
        });
    }

    /**
     * Stranded slots never settle, but other shards' homes must still stop counting what this one has lost.
     *
     * @param histories of the moves so far, if more may be done again. The walk starts again after each
     */
    private CompletableFuture<Boolean> walkAround(List<OldMoves.Range> slots, List<Reply.MoveHistory> histories) {
        if (!histories.equals(movesWalked)) startAgain();
        stranded = slots;
        movesWalked = histories;
        return openings.prepare().thenCompose(_ -> Futures.all(IntStream.range(0, LANES).boxed().toList(), this::walk))
                .thenApply(_ -> true);
    }

    private void startAgain() {
        cursors.clear();
        walked.clear();
        strays.startAgain();
    }

    private CompletableFuture<Boolean> walk(int lane) {
        return Futures.loop(lane, other -> {
            if (other >= calls.shards()) return completedFuture(Optional.empty());
            if (walked.get(other)) return completedFuture(Optional.of(other + LANES));
            return page(other).thenApply(_ -> Optional.of(other));
        });
    }

    private CompletableFuture<?> page(int other) {
        return calls.read(other, new Query.Ties(shard, cursors.getOrDefault(other, new byte[0]))).thenCompose(reply -> {
            Reply.Ties page = (Reply.Ties) reply;
            return Futures.all(page.ties(), this::mendAfresh).thenRun(() -> {
                cursors.put(other, page.cursor());
                walked.set(other, page.cursor().length == 0);
            });
        });
    }

    private CompletableFuture<Reply> mendAfresh(Reply.Ties.Tie tie) {
        int slot = SlotMap.slotOf(tie.account());
        if (stranded.stream().anyMatch(range -> range.from() <= slot && slot < range.to())) {
            return completedFuture(Reply.ABSENT);
        }
        return mend(tie).exceptionallyCompose(
                failure -> Unavailable.isOutdated(failure) ? mendAfresh(tie) : failedFuture(failure));
    }

    private CompletableFuture<Reply> mend(Reply.Ties.Tie tie) {
        String id = tie.account();
        long since = calls.clock();
        return spans.home(id, 0)
                .thenCompose(found -> found.isPresent()
                        ? openings.check(found.get(), since).thenApply(_ -> found)
                        : completedFuture(found))
                .thenApply(found -> found.flatMap(home -> home.links().stream()
                        .filter(link -> link.shard() == tie.shard()).findFirst()
                        .map(link -> new Command.Remind.Memory(home.kind(), home.currency(), link))))
                .thenCompose(memory -> mend(tie, since, memory.orElse(null)));
    }

    private CompletableFuture<Reply> mend(Reply.Ties.Tie tie, long since, Command.Remind.@Nullable Memory memory) {
        String id = tie.account();
        return calls.write(tie.shard(), new Command.Dated(since, new Command.Remind(id, memory)))
                .thenApply(Unavailable::unlessOutdated).thenCompose(reply -> {
                    if (!(reply instanceof Reply.Standing part)) return disown(tie);
                    // A part takes in nothing of an earlier era, so it is told again once its home has caught up.
                    boolean homeWasBehind = memory != null
                            && memory.link().counters().era() < part.part().counters().era();
                    return calls.writeHome(id, new Command.Dated(since, new Command.Rejoin(id, part)))
                            .thenApply(Unavailable::unlessOutdated)
                            .thenCompose(done -> homeWasBehind && done instanceof Reply.Ok
                                    ? mend(tie)
                                    : completedFuture(done));
                });
    }

    /** A shard that shows no part may take itself for the home. */
    private CompletableFuture<Reply> disown(Reply.Ties.Tie tie) {
        return calls.write(tie.shard(), new Command.Disown(tie.account(), settled))
                .thenCompose(reply -> reply instanceof Reply.Ok ? mend(tie) : completedFuture(reply));
    }
}
