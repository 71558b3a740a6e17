package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.moves.LostTime;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Milestones.Duty;
import org.payledger.ledger.protocol.Reply;

/**
 * Finishes the mending of a force request that a release before 0.6.0 obeyed. Such a survivor may lack moves and forced quorums,
 * which {@link LostMoves}, {@link LostOpenings} and {@link StrayResults} make up for. All of them are frozen.
 */
final class OldLossRecovery implements AccountWalk.Extras {
    private final Calls calls;
    private final int shard;
    private final LostOpenings openings;
    private final StrayResults strays;
    private final AccountWalk walk;
    /** Every move that began before this time is over. */
    private long settled;
    private List<OldMoves.Range> stranded = List.of();
    private List<Reply.MoveHistory> movesWalked = List.of();

    OldLossRecovery(Gateway gateway, int shard) {
        calls = gateway.calls;
        this.shard = shard;
        strays = new StrayResults(calls, shard, gateway.rules());
        openings = new LostOpenings(calls, shard);
        walk = new AccountWalk(gateway, shard, this);
    }

    /** Whether the mending that a shard has to do is such a one. */
    static CompletableFuture<Boolean> isDue(Calls calls, int shard) {
        return calls.hasVersion6(shard).thenCompose(has -> has
                ? calls.milestones(shard).thenApply(own -> own.recovery().duty() == Duty.OLD_MENDING)
                : completedFuture(true));
    }

    /** Keeps the start of the lost time, and does the lost moves again. See {@link LostTime#keep}. */
    static CompletableFuture<?> beforeSearch(Calls calls, Doubt doubt, int forcedQuorums, long soundMicros) {
        LostTime lostTime = new LostTime(calls, doubt.shard());
        return lostTime.keep(soundMicros, forcedQuorums).thenCompose(_ -> lostTime.widen(doubt))
                .thenCompose(wide -> new LostMoves(calls, doubt.shard(), wide).redo());
    }

    /** Until the fences were up, a step of a lost move could still arrive somewhere. */
    static CompletableFuture<Boolean> afterSearch(Calls calls, Doubt wide) {
        LostMoves moves = new LostMoves(calls, wide.shard(), wide);
        return moves.redo().thenCompose(_ -> moves.refuseIfStranded());
    }

    /** Gives whether the accounts are now mended. */
    CompletableFuture<Boolean> mendAccounts() {
        settled = calls.clock();
        LostMoves moves = new LostMoves(calls, shard, null);
        return moves.areHomesSettled().thenCompose(areSettled -> areSettled
                ? walkAround(List.of(), List.of()).thenCompose(_ -> strays.adopt())
                : moves.stranded()
                        .thenCompose(slots -> slots.isEmpty()
                                ? completedFuture(false)
                                : moves.histories().thenCompose(histories -> walkAround(slots, histories))
                                        .thenApply(_ -> false)));
    }

    void startAgain() {
        walk.startAgain();
        strays.startAgain();
    }

    @Override
    public boolean skips(String account) {
        int slot = SlotMap.slotOf(account);
        return stranded.stream().anyMatch(range -> range.from() <= slot && slot < range.to());
    }

    @Override
    public CompletableFuture<Reply> check(HomeView home, long since) {
        return openings.check(home, since);
    }

    @Override
    public CompletableFuture<Reply> disown(Reply.Ties.Tie tie) {
        return calls.write(tie.shard(), new Command.Disown(tie.account(), settled));
    }

    /**
     * Stranded slots never settle, but other shards' homes must still stop counting what this one has lost.
     *
     * @param histories of the moves so far, if more may be done again. The walk starts again after each
     */
    private CompletableFuture<?> walkAround(List<OldMoves.Range> slots, List<Reply.MoveHistory> histories) {
        if (!histories.equals(movesWalked)) startAgain();
        stranded = slots;
        movesWalked = histories;
        return openings.prepare().thenCompose(_ -> walk.over(calls.shards()));
    }
}
