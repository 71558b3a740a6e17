package org.payledger.server.registers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Register;

/**
 * Changes the registers of one name by compare-and-set. A write carries the whole value, so edits that raced would each log
 * it again for every rival, and crowd out the shard's payments. So one write to a shard is under way at a time, and all the edits
 * that came meanwhile share the next. Any thread may use it.
 */
public final class SharedEdits<T> {
    private final class Edit {
        final UnaryOperator<T> change;
        final @Nullable Act act;
        final CompletableFuture<Register> done = new CompletableFuture<>();
        /** What the latest try threw. It counts only if the edits before it were written. */
        @Nullable
        RuntimeException refusal;

        Edit(@Nullable Act act, UnaryOperator<T> change) {
            this.act = act;
            this.change = change;
        }

        T tryOn(T value) {
            try {
                refusal = null;
                return change.apply(value);
            } catch (RuntimeException e) {
                refusal = e;
                return value;
            }
        }
    }

    private final Executor loop;
    private final Gateway gateway;
    private final String name;
    private final Function<Register, T> decode;
    private final Function<T, byte[]> encode;
    /** For each shard that has a write under way, the edits that wait for the next. Only on the loop. */
    private final Map<Integer, List<Edit>> waiting = new HashMap<>();

    /** @param gateway belongs to the loop */
    public SharedEdits(Executor loop, Gateway gateway, String name, Function<Register, T> decode,
            Function<T, byte[]> encode) {
        this.loop = loop;
        this.gateway = gateway;
        this.name = name;
        this.decode = decode;
        this.encode = encode;
    }

    /**
     * Completes on the loop with a register that has the change and was asked for after this call, or fails with what the change
     * threw. The change must be idempotent, since a write that seems to have lost a race may have been delivered twice.
     */
    public CompletableFuture<Register> apply(int shard, UnaryOperator<T> change) {
        return apply(shard, null, change);
    }

    /** @param act is logged by the write that has the change, unless that makes no difference */
    public CompletableFuture<Register> apply(int shard, @Nullable Act act, UnaryOperator<T> change) {
        Edit edit = new Edit(act, change);
        loop.execute(() -> {
            boolean idle = !waiting.containsKey(shard);
            waiting.computeIfAbsent(shard, _ -> new ArrayList<>()).add(edit);
            if (idle) writeNext(shard);
        });
        return edit.done;
    }

    private void writeNext(int shard) {
        List<Edit> edits = Objects.requireNonNull(waiting.remove(shard));
        if (edits.isEmpty()) return;
        waiting.put(shard, new ArrayList<>());
        gateway.register(shard, name).thenCompose(read -> write(shard, read, edits))
                .whenComplete((written, failure) -> {
                    if (failure != null) edits.forEach(edit -> edit.done.completeExceptionally(failure));
                    else if (written.isEmpty()) Objects.requireNonNull(waiting.get(shard)).addAll(0, edits);
                    else
                        edits.forEach(edit -> end(edit, written.get()));
                    writeNext(shard);
                });
    }

    /** Empty if another node has changed the register. */
    private CompletableFuture<Optional<Register>> write(int shard, Register read, List<Edit> edits) {
        T before = decode.apply(read);
        T after = before;
        List<Act> acts = new ArrayList<>();
        for (Edit edit : edits) {
            T edited = edit.tryOn(after);
            if (edit.act != null && !edited.equals(after)) acts.add(edit.act);
            after = edited;
        }
        return after.equals(before) && acts.isEmpty()
                ? completedFuture(Optional.of(read))
                : gateway.compareAndSet(shard, name, read.version(), encode.apply(after), acts);
    }

    private void end(Edit edit, Register written) {
        if (edit.refusal == null) edit.done.complete(written);
        else
            edit.done.completeExceptionally(edit.refusal);
    }
}
