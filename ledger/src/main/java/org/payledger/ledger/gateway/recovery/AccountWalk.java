package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.SubAccountReads;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Walks the accounts of every shard for one that was forced, and has each part and its home tell each other what they
 * remember. After a failure it goes on from where it was.
 */
final class AccountWalk {
    /** How many shards are walked at once. */
    private static final int LANES = 8;

    /** What the force requests and moves of older releases add. */
    interface Extras {
        default boolean skips(String account) {
            return false;
        }

        /** @param since when the gateway began to read the home */
        CompletableFuture<Reply> check(HomeView home, long since);

        /** A shard that shows no part may take itself for the home. Gives {@link Reply#OK} if it has one now. */
        CompletableFuture<Reply> disown(Reply.Ties.Tie tie);
    }

    private final Calls calls;
    private final SubAccountReads spans;
    private final int shard;
    private final Extras extras;
    /** For each shard, the cursor of the next page. */
    private final Map<Integer, byte[]> cursors = new HashMap<>();
    private final BitSet walked = new BitSet();

    AccountWalk(Gateway gateway, int shard, Extras extras) {
        calls = gateway.calls;
        spans = gateway.spans;
        this.shard = shard;
        this.extras = extras;
    }

    void startAgain() {
        cursors.clear();
        walked.clear();
    }

    CompletableFuture<?> over(int shards) {
        return Futures.all(IntStream.range(0, LANES).boxed().toList(), lane -> walk(lane, shards));
    }

    private CompletableFuture<Boolean> walk(int lane, int shards) {
        return Futures.loop(lane, other -> {
            if (other >= shards) return completedFuture(Optional.empty());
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
        if (extras.skips(tie.account())) return completedFuture(Reply.ABSENT);
        return mend(tie).exceptionallyCompose(
                failure -> Unavailable.isOutdated(failure) ? mendAfresh(tie) : failedFuture(failure));
    }

    private CompletableFuture<Reply> mend(Reply.Ties.Tie tie) {
        String id = tie.account();
        long since = calls.clock();
        return spans.home(id, 0)
                .thenCompose(found -> found.isPresent()
                        ? extras.check(found.get(), since).thenApply(_ -> found)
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

    private CompletableFuture<Reply> disown(Reply.Ties.Tie tie) {
        return extras.disown(tie)
                .thenCompose(reply -> reply instanceof Reply.Ok ? mend(tie) : completedFuture(reply));
    }
}
