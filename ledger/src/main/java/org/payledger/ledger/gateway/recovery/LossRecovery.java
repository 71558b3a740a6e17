package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Soundness;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Reply;

/** Mends the accounts after a shard's quorum has been forced, once all homes have settled, and then makes the shard sound. */
public final class LossRecovery implements AccountWalk.Extras {
    private final Calls calls;
    private final AccountWalk walk;
    private final OldLossRecovery old;
    private final LostOpenings openings;
    private final int shard;
    private final int forcedQuorums;
    private List<Reply.MoveHistory> movesWalked = List.of();
    private long versionWalked;
    private @Nullable Long passwordWalked;
    private boolean done;

    public LossRecovery(Gateway gateway, int shard, int forcedQuorums) {
        calls = gateway.calls;
        walk = new AccountWalk(gateway, shard, this);
        openings = new LostOpenings(calls, shard);
        old = new OldLossRecovery(gateway, shard);
        this.shard = shard;
        this.forcedQuorums = forcedQuorums;
    }

    public void lookAgain() {
        done = false;
    }

    public CompletableFuture<Boolean> run() {
        if (done) return completedFuture(true);
        return Soundness.register(calls, shard).thenCompose(mended -> {
            done = forcedQuorums == Mended.count(mended);
            return done ? completedFuture(true) : calls.doubts(shard).thenCompose(state -> mend(mended, state));
        });
    }

    /** A new password may follow a further loss, which the walk so far knows nothing of. */
    private CompletableFuture<Boolean> mend(Register mended, Reply.Doubting state) {
        if (mended.version() != versionWalked || !Objects.equals(state.password(), passwordWalked)) startAgain();
        versionWalked = mended.version();
        passwordWalked = state.password();
        long since = calls.clock();
        return OldLossRecovery.isDue(calls, shard).thenCompose(isOld -> isOld ? old.mendAccounts() : mendAccounts())
                .thenCompose(areMended -> areMended
                        ? calls.relay(shard, since, Mended.set(mended, state.forcedQuorums())).thenApply(_ -> true)
                        : completedFuture(false));
    }

    /** A home that moved during the walk may have been missed on both sides, so the walk then starts again. */
    private CompletableFuture<Boolean> mendAccounts() {
        return Survey.take(calls, shard).thenCompose(before -> {
            if (!before.areHomesSettled()) return completedFuture(false);
            if (!before.moves().equals(movesWalked)) walk.startAgain();
            movesWalked = before.moves();
            openings.repeatChecksOf(before);
            return walk.over(before.shards()).thenCompose(_ -> Survey.take(calls, shard))
                    .thenApply(after -> after.moves().equals(before.moves()));
        });
    }

    @Override
    public CompletableFuture<Reply> check(HomeView home, long since) {
        return openings.check(home, since);
    }

    /** Release 0.3.0 kept no record of the homes that an unfinished move had brought, so no force request could be declined for them. */
    @Override
    public CompletableFuture<Reply> disown(Reply.Ties.Tie tie) {
        return calls.write(tie.shard(), new Command.Disown(tie.account(), 0));
    }

    private void startAgain() {
        walk.startAgain();
        old.startAgain();
    }
}
