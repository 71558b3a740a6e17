package org.payledger.ledger.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;

/** A port that keeps one chosen frame back, so that a test can decide what happens before it arrives. */
final class HoldingPort extends ForwardingPort {
    /** How many frames each shard has been sent. */
    final int[] frames = new int[4];
    /** The last request for a sweeper. */
    byte[] delegated = {};
    /** How many accounts shard 2 has been asked about in sweeps. */
    int swept;
    /** A shard that fails every frame, as one that has had no leader for a while does. */
    int silent = -1;
    boolean sweepsAlone;

    private Predicate<Object> wanted = _ -> false;
    private int wantedShard;
    private boolean onlyReply;
    private boolean refuses;
    private CompletableFuture<Runnable> held = new CompletableFuture<>();

    HoldingPort(ShardPort port) {
        super(port);
    }

    /** Holds the next frame to a shard whose first message matches. The future gives what lets it go. */
    CompletableFuture<Runnable> hold(int shard, Predicate<Object> message) {
        onlyReply = false;
        refuses = false;
        wantedShard = shard;
        wanted = message;
        held = new CompletableFuture<>();
        return held;
    }

    /** Like {@link #hold}, but the shard answers at once, and its reply is held. */
    CompletableFuture<Runnable> holdReply(int shard, Predicate<Object> message) {
        hold(shard, message);
        onlyReply = true;
        return held;
    }

    /** Like {@link #hold}, but the frame is refused, as by a shard that lags. */
    CompletableFuture<Runnable> refuse(int shard, Predicate<Object> message) {
        hold(shard, message);
        refuses = true;
        return held;
    }

    @Override
    public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
        frames[shard]++;
        Decoder in = new Decoder(frame);
        Frames.open(in);
        Object first = access == Access.READ ? Frames.QUERIES.read(in) : Frames.COMMANDS.read(in);
        if (shard == 2 && first instanceof Query.SharesOf(var accounts)) swept += accounts.size();
        if (shard == silent) return CompletableFuture.failedFuture(Unavailable.ofSilent(shard));
        if (first instanceof Command.Dated dated) first = dated.command();
        if (held.isDone() || shard != wantedShard || !wanted.test(first)) return next.send(shard, access, frame);
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        CompletableFuture<Runnable> holder = held;
        // After a pause, so that the frames that were sent with it have arrived.
        next.after(20, () -> holder.complete(() -> released.complete(true)));
        wanted = _ -> false;
        if (refuses) return CompletableFuture.failedFuture(new Unavailable("the shard answers slowly", true));
        return onlyReply
                ? next.send(shard, access, frame).thenCombine(released, (reply, _) -> reply)
                : released.thenCompose(_ -> next.send(shard, access, frame));
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        delegated = request;
        return next.delegate(slot, request);
    }

    @Override
    public int sharedFromParts() {
        return sweepsAlone ? Integer.MAX_VALUE : next.sharedFromParts();
    }
}
