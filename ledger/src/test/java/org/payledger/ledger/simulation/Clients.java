package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;

/** Callers that resend a request, through any node, until it has an answer. */
final class Clients {
    private static final int NODES = 3;
    private static final long PATIENCE_MICROS = 3_000_000;

    final List<World.Node> nodes = new ArrayList<>();
    int outstanding;

    private final World world;

    Clients(World world) {
        this.world = world;
        for (int i = 0; i < NODES; i++) {
            nodes.add(world.new Node());
        }
    }

    World.Node anyNode() {
        return nodes.get(world.random.nextInt(NODES));
    }

    void crashNode() {
        nodes.set(world.random.nextInt(NODES), world.new Node()).crashed = true;
    }

    /** Every answer is passed on, including those to attempts that the caller had given up. */
    <T> void call(Function<Gateway, CompletableFuture<T>> request, Consumer<T> onAnswer) {
        outstanding++;
        new Call<>(request, onAnswer).attempt();
    }

    private final class Call<T> {
        final Function<Gateway, CompletableFuture<T>> request;
        final Consumer<T> onAnswer;
        boolean answered;
        int attempts;

        Call(Function<Gateway, CompletableFuture<T>> request, Consumer<T> onAnswer) {
            this.request = request;
            this.onAnswer = onAnswer;
        }

        void attempt() {
            int mine = ++attempts;
            Runnable again = () -> {
                if (!answered && attempts == mine) attempt();
            };
            // Through the scheduler, so that a failed check is not swallowed by a future.
            request.apply(anyNode().gateway).whenComplete((answer, failure) -> world.scheduler.after(0, () -> {
                if (failure instanceof Unavailable) {
                    world.scheduler.after(world.random.nextLong(50_000), again);
                } else if (failure != null) {
                    throw new AssertionError("a request failed", failure);
                } else {
                    onAnswer.accept(answer);
                    if (!answered) outstanding--;
                    answered = true;
                }
            }));
            world.scheduler.after(world.random.nextLong(PATIENCE_MICROS), again);
        }
    }
}
