package org.payledger.tools.simulation;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Scheduler;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Write;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.load.Caller;
import org.payledger.tools.chaos.load.Recorder;

/**
 * Callers that do as the manual says: they send the same request again, to any node, until it has a final answer. They
 * reach every node, also one that is cut off from the rest, and some give up on an attempt that is about to succeed.
 */
final class Callers implements Caller {
    private static final Reply REFUSED = Reply.none("the connection was refused");
    private static final Reply TIMED_OUT = Reply.none("timed out");
    /** A seed with pages of four rows took 1,620 reads, of 110 ms on average. */
    private static final int MOST_READS = 4_000;
    private static final Duration MEAN_READ = Duration.ofMillis(150);
    private static final Duration LONGEST_READ = Duration.ofSeconds(10);
    private static final Duration LONGEST_LIST = Duration.ofMinutes(10);
    /** They take a few seconds. */
    private static final int ATTEMPTS_BEFORE_VOID = 16;
    static final int ATTEMPTS_BEFORE_THE_OPERATOR = 3;

    private final class Call {
        final Operation operation;
        final Consumer<Reply> done;
        final long due = recorder.now();
        int attempts;
        boolean single;
        String lastAnswer = "";

        Call(Operation operation, Consumer<Reply> done) {
            this.operation = operation;
            this.done = done;
            open.add(this);
        }
    }

    private final class Attempt {
        final Call call;
        final int node;
        final long sent = recorder.now();
        final Loop.Timer deadline;
        boolean abandoned;

        Attempt(Call call, int node) {
            this.call = call;
            this.node = node;
            // A single attempt gets no longer by being repeated, so it must have time to cross the regions.
            long firstMillis = call.single && ledger.isStretched() ? 1_600 : 200;
            long patienceMillis = random.nextInt(8) == 0
                    ? random.nextLong(20)
                    : firstMillis << Math.min(call.attempts, 5);
            deadline = scheduler.after(Duration.ofMillis(patienceMillis), () -> end(TIMED_OUT));
            call.attempts++;
        }

        void serve(Gateway gateway) {
            var api = new GatewayApi(gateway, () -> !abandoned);
            ledger.admit(gateway, call.operation, () -> !abandoned, () -> api.answer(call.operation))
                    .whenComplete((reply, failure) -> {
                        if (failure != null)
                            ledger.diary().fail("Every request is answered or refused", "" + call.operation, failure);
                        else
                            scheduler.after(travelNanos(), () -> end(reply));
                    });
        }

        /** An answer that comes too late for its caller is evidence all the same. */
        void end(Reply reply) {
            recorder.exchanges().add(new Exchange(call.operation, node, call.due, sent, recorder.now(), reply));
            scheduler.record(Arrays.hashCode(reply.body()));
            boolean listsNoAccount = reply.equals(GatewayApi.LISTS_NO_ACCOUNT);
            ledger.diary().require(!listsNoAccount || ledger.hasLostWrites(), "Only a loss takes an account",
                    call.operation::toString);
            if (abandoned) return;
            abandoned = true;
            deadline.cancel();
            if (listsNoAccount || (ledger.hasLostWrites() && reply.equals(GatewayApi.NAMES_LOST_ID))) {
                open.remove(call);
                return;
            }
            if (reply.unknown() && !call.single) {
                call.lastAnswer = new String(reply.body(), StandardCharsets.UTF_8);
                voidIfInDoubt(call, reply);
                if (call.attempts >= ATTEMPTS_BEFORE_THE_OPERATOR) callOperatorIfAsked(reply);
                long ceilingMillis = Math.min(1000, 20L << Math.min(call.attempts, 10));
                scheduler.after(Duration.ofMillis(random.nextLong(ceilingMillis)), () -> attempt(List.of(call)));
                return;
            }
            if (reply.replayed() && call.attempts > 1) ledger.diary().reached.add(Rare.REPLAY_OF_AN_UNKNOWN);
            if (reply.status() == 202 && ledger.isMovingSlots())
                ledger.diary().reached.add(Rare.FACT_PARKED_DURING_A_MOVE);
            open.remove(call);
            call.done.accept(reply);
        }
    }

    final Recorder recorder;

    private final SimulatedLedger ledger;
    private final Scheduler scheduler;

    private final RandomGenerator random;
    private final Set<Call> open = new LinkedHashSet<>();
    private int stepsToCome;

    Callers(SimulatedLedger ledger, Recorder recorder) {
        this.ledger = ledger;
        this.recorder = recorder;
        scheduler = ledger.scheduler();
        random = scheduler.random().split();
    }

    @Override
    public void send(Operation operation, Consumer<Reply> done) {
        attempt(List.of(new Call(operation, done)));
    }

    @Override
    public void sendBatch(List<? extends Write> writes, Consumer<Reply> eachDone) {
        attempt(writes.stream().map(write -> new Call(write, eachDone)).toList());
    }

    @Override
    public void later(long millis, Runnable step) {
        Runnable done = begin();
        scheduler.after(Duration.ofMillis(millis), () -> {
            done.run();
            step.run();
        });
    }

    /** Notes work that {@link #awaitAnswers} must wait for, and returns what ends it. */
    Runnable begin() {
        stepsToCome++;
        return () -> stepsToCome--;
    }

    /** One attempt, for a caller that has its own retries. */
    CompletableFuture<Reply> once(int node, Operation operation) {
        var reply = new CompletableFuture<Reply>();
        var call = new Call(operation, reply::complete);
        call.single = true;
        attempt(node, List.of(call));
        return reply;
    }

    /** Runs the simulation until this and every other request has its answer. */
    Reply await(Operation operation) {
        CompletableFuture<Reply> reply = ask(operation);
        awaitAnswers();
        return reply.join();
    }

    void awaitAnswers() {
        try {
            if (ledger.isStretched()) awaitEachPage();
            ledger.demand("every answer", () -> open.isEmpty() && stepsToCome == 0);
        } catch (AssertionError e) {
            open.stream().limit(3)
                    .forEach(call -> e.addSuppressed(
                            new AssertionError("unanswered: " + call.operation + ", after " + call.lastAnswer)));
            throw e;
        }
    }

    /** Across regions, reads that follow one another take minutes in all. So their number, their mean and each one are bounded instead. */
    void awaitChain(String what, BooleanSupplier done) {
        long beganNanos = scheduler.nowNanos();
        int before = recorder.exchanges().size();
        while (ledger.isStretched() && !done.getAsBoolean()) {
            List<Call> waiting = List.copyOf(open);
            scheduler.runUntil(done, LONGEST_READ);
            int reads = recorder.exchanges().size() - before;
            Duration took = Duration.ofNanos(scheduler.nowNanos() - beganNanos);
            if (waiting.stream().anyMatch(open::contains) || reads > MOST_READS
                    || took.compareTo(Duration.ofMinutes(2).plus(MEAN_READ.multipliedBy(reads))) > 0)
                throw new AssertionError("Progress is broken: " + what + " has taken " + reads + " reads and " + took);
        }
        ledger.demand(what, done);
    }

    /** Across regions, a list that is read a row at a time takes minutes. Each of its requests still has the usual time. */
    private void awaitEachPage() {
        long end = scheduler.nowNanos() + LONGEST_LIST.toNanos();
        while (scheduler.nowNanos() < end
                && open.stream().anyMatch(call -> call.operation instanceof Operation.ReadPage)) {
            List<Call> waiting = List.copyOf(open);
            ledger.demand("the answers so far", () -> waiting.stream().noneMatch(open::contains));
        }
    }

    private void attempt(List<Call> calls) {
        List<Integer> ids = ledger.nodes();
        attempt(ids.get(random.nextInt(ids.size())), calls);
    }

    private void attempt(int id, List<Call> calls) {
        List<Attempt> attempts = calls.stream().map(call -> new Attempt(call, id)).toList();
        scheduler.after(travelNanos(), () -> {
            if (!ledger.enter(id, random, gateway -> attempts.forEach(attempt -> attempt.serve(gateway))))
                attempts.forEach(attempt -> attempt.end(REFUSED));
        });
    }

    /** Now and then a request is held up for so long that its retries overtake it. */
    private long travelNanos() {
        return 1 + random.nextLong(random.nextInt(200) == 0 ? 1_000_000_000 : 300_000);
    }

    /** Has the operator take the step that an answer names, after a loss or a stop. It is asked for again if it fails. */
    void callOperatorIfAsked(Reply reply) {
        String why = new String(reply.body(), StandardCharsets.UTF_8);
        if (why.contains("cluster end-resending")) {
            ledger.diary().require(ledger.wasRecovered(), "Only a recovery waits for resent requests", () -> why);
            asOperator(Gateway::endResending);
        }
        if (why.contains("the date is unconfirmed")) {
            ledger.diary().require(ledger.mayHaveLeapt(),
                    "Only a long stop or clocks that were set far ahead leave the date unconfirmed", () -> why);
        } else if (why.contains("cluster advance-time")) {
            ledger.diary().require(ledger.mayLackMonotonicClocks(), "Only reboots need a check of the clocks",
                    () -> why);
        }
        // A debit's answer names no command, but the status does.
        if ((why.contains("cluster advance-time") || why.contains("the time is in doubt"))
                && ledger.mayLackMonotonicClocks() && ledger.wouldClocksPassACheck()) {
            asOperator(Gateway::confirmClocks);
        }
    }

    private void asOperator(Consumer<Gateway> step) {
        List<Integer> ids = ledger.nodes();
        ledger.enter(ids.get(random.nextInt(ids.size())), random, step);
    }

    /** Does as the manual says once a capture has long been told that its hold may be past its time. */
    private void voidIfInDoubt(Call call, Reply reply) {
        if (call.attempts >= ATTEMPTS_BEFORE_VOID && call.operation instanceof Operation.Capture capture
                && new String(reply.body(), StandardCharsets.UTF_8).contains("the hold's expiry time"))
            send(new Operation.VoidHold("void-" + capture.key(), capture.hold()));
    }
}
