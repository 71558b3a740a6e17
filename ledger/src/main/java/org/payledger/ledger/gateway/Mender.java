package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * After a shard's quorum has been forced, walks the accounts of every shard, and has each part and its home tell
 * each other what they remember. After a failure it goes on from where it was.
 */
final class Mender {
    /** On the forced shard: how many forced quorums have been mended. */
    private static final String REGISTER = "mended";

    private final Calls calls;
    private final SpanReads spans;
    private final int shard;
    private final int forcedQuorums;
    /** Every move that began before this time is over. */
    private long settled;
    private int other;
    private byte[] cursor = new byte[0];
    private boolean done;

    Mender(Calls calls, SpanReads spans, int shard, int forcedQuorums) {
        this.calls = calls;
        this.spans = spans;
        this.shard = shard;
        this.forcedQuorums = forcedQuorums;
    }

    /** The counts are compared for equality, as a restored ledger keeps its register and counts from zero again. */
    CompletableFuture<Boolean> run() {
        if (done) return completedFuture(true);
        return calls.read(shard, new Query.GetRegister(REGISTER)).thenCompose(reply -> {
            Register mended = ((Reply.Value) reply).register();
            done = forcedQuorums == (mended.version() == 0 ? 0 : ByteBuffer.wrap(mended.value()).getInt());
            if (done) return completedFuture(true);
            byte[] count = ByteBuffer.allocate(Integer.BYTES).putInt(forcedQuorums).array();
            return awaitHomes().thenCompose(_ -> Futures.loop(true, _ -> page()))
                    .thenCompose(_ -> calls.write(shard, new Command.SetRegister(REGISTER, mended.version(), count)))
                    .thenApply(_ -> true);
        });
    }

    /** Fails until lost moves of slots have been done again. */
    private CompletableFuture<Boolean> awaitHomes() {
        settled = calls.clock();
        return new LostMoves(calls, shard, null).areHomesSettled()
                .thenApply(areSettled -> {
                    if (!areSettled) throw new Unavailable("a move of slots is unfinished", false);
                    return true;
                });
    }

    private CompletableFuture<Optional<Boolean>> page() {
        if (other >= calls.shards()) return completedFuture(Optional.empty());
        return calls.read(other, new Query.Ties(shard, cursor)).thenCompose(reply -> {
            Reply.Ties page = (Reply.Ties) reply;
            return Futures.all(page.ties(), this::mend).thenApply(_ -> {
                cursor = page.cursor();
                if (cursor.length == 0) other++;
                return Optional.of(true);
            });
        });
    }

    private CompletableFuture<Reply> mend(Reply.Ties.Tie tie) {
        String id = tie.account();
        long since = calls.clock();
        return spans.home(id, 0)
                .thenApply(found -> found.flatMap(home -> home.links().stream()
                        .filter(link -> link.shard() == tie.shard()).findFirst()
                        .map(link -> new Command.Remind.Memory(home.kind(), home.currency(), link))))
                .thenCompose(memory -> calls.write(tie.shard(),
                        new Command.Dated(since, new Command.Remind(id, memory.orElse(null)))))
                .thenApply(Unavailable::unlessOutdated)
                .thenCompose(reply -> reply instanceof Reply.Standing part
                        ? calls.writeHome(id, new Command.Dated(since, new Command.Rejoin(id, part)))
                                .thenApply(Unavailable::unlessOutdated)
                        : disown(tie));
    }

    /** A shard that shows no part may take itself for the home. */
    private CompletableFuture<Reply> disown(Reply.Ties.Tie tie) {
        return calls.write(tie.shard(), new Command.Disown(tie.account(), settled))
                .thenCompose(reply -> reply instanceof Reply.Ok ? mend(tie) : completedFuture(reply));
    }
}
