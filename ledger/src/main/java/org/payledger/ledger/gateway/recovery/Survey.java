package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Reply.MoveHistory;

/** The milestones of every shard that the gateway's map or any answer names, in order. They are not read at one instant. */
record Survey(List<Milestones> answers) {
    static CompletableFuture<Survey> take(Calls calls, int asker) {
        return new Survey(List.of()).extendTo(Math.max(calls.shards(), asker + 1), calls);
    }

    int shards() {
        return answers.size();
    }

    List<MoveHistory> moves() {
        return answers.stream().map(Milestones::moves).toList();
    }

    /** Whether no shard is in doubt or moving slots, so that each account has one home, and a walk over all shards meets it. */
    boolean areHomesSettled() {
        return answers.stream().noneMatch(answer -> answer.recovery().inDoubt() || answer.moves().leaving() != null);
    }

    /** The earliest of the shards' {@link Milestones.Older#oldLossMicros}. */
    long oldLossMicros() {
        return answers.stream().flatMap(answer -> Stream.ofNullable(answer.older().oldLossMicros()))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private CompletableFuture<Survey> extendTo(int shards, Calls calls) {
        if (shards <= shards()) return completedFuture(this);
        return Futures.all(IntStream.range(shards(), shards).boxed().toList(), calls::milestones)
                .thenCompose(more -> new Survey(Stream.concat(answers.stream(), more.stream()).toList())
                        .extendTo(more.stream().mapToInt(Milestones::shardsNamed).max().orElseThrow(), calls));
    }
}
