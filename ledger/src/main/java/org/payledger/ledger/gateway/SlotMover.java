package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Drives a move of slots. Every step may be repeated, so anyone may take over a move from its start, at any time. */
final class SlotMover {
    private static final byte[] START = new byte[0];

    private final Calls calls;
    private int pausedRows;
    private long pausedMicros;

    SlotMover(Calls calls) {
        this.calls = calls;
    }

    CompletableFuture<Pause> move(int from, int to, int target) {
        return Futures.loop(from,
                slot -> calls.atOwner(slot, shard -> calls.write(shard, new Command.BeginMove(slot, to, target)))
                        .thenCompose(reply -> switch (reply) {
                            case Reply.Moving(Move move) -> finish(move).thenApply(_ -> Optional.of(slot));
                            default -> {
                                int ownedUpTo = ByteBuffer.wrap(((Reply.More) reply).cursor()).getChar();
                                yield completedFuture(ownedUpTo < to ? Optional.of(ownedUpTo) : Optional.empty());
                            }
                        }))
                .thenApply(_ -> new Pause(pausedRows, pausedMicros));
    }

    /** Once a source says that the move has ended, the target has taken everything, and ignores the rest of this. */
    CompletableFuture<Boolean> finish(Move move) {
        return copy(move, cursor -> new Query.Claims(move, cursor), false)
                .thenCompose(_ -> handOver(move))
                .thenCompose(_ -> repeat(move, _ -> new Command.EndMove(move)));
    }

    private CompletableFuture<Void> handOver(Move move) {
        long start = calls.clock();
        return repeat(move, cursor -> new Command.Pack(move, cursor))
                .thenCompose(_ -> copy(move, cursor -> new Query.Packed(move, cursor), true))
                .thenCompose(_ -> deliver(move, new Command.Own(move)))
                .thenRun(() -> pausedMicros += calls.clock() - start);
    }

    private CompletableFuture<Boolean> copy(Move move, Function<byte[], Query> query, boolean paused) {
        return Futures.loop(START, cursor -> calls.read(move.source(), query.apply(cursor))
                .thenCompose(reply -> reply instanceof Reply.Parcels(List<Parcel> parcels, byte[] next)
                        ? deliver(move, new Command.Unpack(move, parcels))
                                .thenApply(_ -> {
                                    if (paused) pausedRows += parcels.size();
                                    return next.length == 0 ? Optional.empty() : Optional.of(next);
                                })
                        : completedFuture(Optional.empty())));
    }

    private CompletableFuture<Reply> deliver(Move move, Command command) {
        return calls.write(move.target(), command).thenApply(reply -> {
            if (reply instanceof Reply.Later)
                throw new Unavailable("an earlier move of these slots is unfinished", false);
            return reply;
        });
    }

    private CompletableFuture<Boolean> repeat(Move move, Function<byte[], Command> command) {
        return Futures.loop(START, cursor -> calls.write(move.source(), command.apply(cursor))
                .thenApply(reply -> reply instanceof Reply.More(byte[] next) ? Optional.of(next) : Optional.empty()));
    }
}
