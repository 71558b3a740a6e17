package org.payledger.consensus.replica;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Invariant;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;

/**
 * Gives committed entries to the state machine, a few milliseconds' worth in a turn so that catching up never starves
 * the loop. It gives every attachment back exactly once.
 */
final class Applier<A> {
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    /** Less than this is not worth a packet of its own beforehand. */
    private static final long LONG_NANOS = TimeUnit.MICROSECONDS.toNanos(150);
    private static final int LOAD_BYTES = 1 << 20;
    private static final int EXPECTED_ENTRIES = 8;

    private record Proposed<A>(Position position, A attachment) {}

    private final Loop loop;
    private final Jobs jobs;
    private final RaftLog log;
    private final Log disk;
    private final StateMachine<A> machine;
    private final Runnable wake;
    private final ArrayDeque<Proposed<A>> proposed = new ArrayDeque<>();
    private final ArrayDeque<Entry> loaded = new ArrayDeque<>();
    private long applied;
    private long expected;
    private long applyingNanos;
    /** The size of what has lately been applied, and how long that took. Both fade. */
    private double recentBytes = 1;
    private double recentNanos;
    private boolean waiting;
    private @Nullable Consumer<RuntimeException> onStall;
    private boolean stalled;

    /** {@code wake} asks for another call of {@link #applySome}. */
    Applier(Loop loop, Jobs jobs, RaftLog log, Log disk, StateMachine<A> machine, long applied, Runnable wake) {
        this.loop = loop;
        this.jobs = jobs;
        this.log = log;
        this.disk = disk;
        this.machine = machine;
        this.wake = wake;
        this.applied = applied;
    }

    long applied() {
        return applied;
    }

    /** How long the state machine has spent on entries, which is about what it would take to replay them. */
    long applyingNanos() {
        return applyingNanos + machine.readingNanos();
    }

    boolean hasWork() {
        return applied < log.secured() && !waiting && !stalled;
    }

    /** Whether the entries that are due will probably take a while. */
    boolean isLong() {
        return hasWork() && log.bytesBetween(applied, log.secured()) * recentNanos >= LONG_NANOS * recentBytes;
    }

    /** From now on, an entry that meets damage stops only the applying of entries, and not the whole replica. */
    void stallAtDamage(Consumer<RuntimeException> then) {
        onStall = then;
    }

    /** If so, the state machine may hold half of an entry, and nothing may read or save its state. */
    boolean isStalled() {
        return stalled;
    }

    void proposed(Position position, A attachment) {
        proposed.add(new Proposed<>(position, attachment));
    }

    /** Gives up the attachments of the entries after an index. */
    void abandonAfter(long index) {
        while (!proposed.isEmpty() && proposed.getLast().position.index() > index)
            machine.abandon(proposed.removeLast().attachment);
    }

    /** Shows the state machine each of the next few entries once. */
    void lookAhead() {
        long last = Math.min(log.last().index(), applied + EXPECTED_ENTRIES);
        for (long index = Math.max(Math.max(applied, expected), log.evicted()) + 1; index <= last
                && !stalled; index++) {
            Entry entry = log.cached(index);
            if (entry != null && entry.kind() == Entry.Kind.DATA) machine.expect(index, ByteBuffer.wrap(entry.data()));
        }
        expected = last;
    }

    void applySome() {
        long start = loop.nanoTime();
        long spent = 0;
        long before = applied;
        while (hasWork() && spent < TURN_NANOS && !jobs.hasEnded()) {
            Entry next = loaded.isEmpty() ? log.cached(applied + 1) : loaded.getFirst();
            if (next == null) {
                load();
            } else if (next.kind() != Entry.Kind.DATA || apply(next)) {
                loaded.poll();
                applied++;
            }
            spent = loop.nanoTime() - start;
        }
        applyingNanos += spent;
        if (applied == before) return;
        recentBytes += log.bytesBetween(before, applied) - recentBytes / 8;
        recentNanos += spent - recentNanos / 8;
        try {
            if (!stalled && !jobs.hasEnded()) machine.reached(applied);
        } catch (RuntimeException e) {
            throw Halt.ofStateMachine(e);
        }
    }

    private boolean apply(Entry entry) {
        Invariant.check(entry.position().equals(log.at(applied + 1)), "entries apply in order", entry.index(), applied);
        boolean own = !proposed.isEmpty() && proposed.getFirst().position.equals(entry.position());
        try {
            waiting = !machine.isReadyFor(entry.index(), ByteBuffer.wrap(entry.data()), this::resumeSoon);
            if (waiting) return false;
            machine.apply(entry.index(), ByteBuffer.wrap(entry.data()), own ? proposed.removeFirst().attachment : null);
            return true;
        } catch (RuntimeException e) {
            // Its proposer also reads what the answers need, so a replay of the entry may well get past the damage.
            if (onStall == null || own || !Damage.explains(e)) throw Halt.ofStateMachine(e);
            stalled = true;
            abandonAfter(0);
            onStall.accept(e);
            return false;
        }
    }

    private void load() {
        long from = applied + 1;
        long to = Math.min(Math.min(log.secured(), log.evicted()), log.endOfRun(from, LOAD_BYTES));
        waiting = true;
        jobs.offload(Loop.Workers.URGENT, () -> disk.read(from, to), entries -> {
            Invariant.check(!entries.isEmpty(), "the log keeps what is not applied", from, to);
            loaded.addAll(entries);
            resume();
        });
    }

    private void resumeSoon() {
        loop.execute(() -> jobs.guard(this::resume));
    }

    private void resume() {
        waiting = false;
        wake.run();
    }
}
