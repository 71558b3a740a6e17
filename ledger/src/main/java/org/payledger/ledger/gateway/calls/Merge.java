package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes one page from the ordered rows of several shards. It asks each for twice its share of the page, takes what
 * comes before the first point where a shard may have more, and repeats. It looks one row beyond the page, to tell
 * whether this is the last.
 *
 * @param wanted the rows that belong on the page; the others are passed over
 * @param cursorAfter the cursor that goes on after a row
 * @param bytes a row's size
 */
public record Merge<T>(Source<T> source, Comparator<T> order, Predicate<T> wanted, Function<T, String> cursorAfter,
        int limit, ToIntFunction<T> bytes) {
    /** A page ends early after this many rounds, so that its cost and size are bounded. */
    private static final int MAX_ROUNDS = 16;
    /** It also ends once it has this size, or a few times as much has been read for it. */
    private static final int FULL_BYTES = 1 << 20;
    private static final int FULL_READ_BYTES = 4 * FULL_BYTES;

    /** For rows that are all small. */
    public Merge(Source<T> source, Comparator<T> order, Predicate<T> wanted, Function<T, String> cursorAfter,
            int limit) {
        this(source, order, wanted, cursorAfter, limit, _ -> 0);
    }

    /** A page so far. */
    private static final class Draft<T> {
        final List<T> rows = new ArrayList<>();
        long bytes;
        long readBytes;
    }

    /** @param full whether the shard may have more; if so, there is at least one row */
    public record Slice<T>(int shard, List<T> rows, boolean full) {}

    @FunctionalInterface
    public interface Source<T> {
        /** Reads up to {@code count} of a shard's rows that follow a row, or else the start of the page. */
        CompletableFuture<Slice<T>> read(int shard, @Nullable T after, int count);
    }

    public CompletableFuture<Page<T>> page(List<Integer> shards) {
        return fill(shards, null, new Draft<>(), 1);
    }

    private CompletableFuture<Page<T>> fill(List<Integer> shards, @Nullable T after, Draft<T> draft, int round) {
        List<T> page = draft.rows;
        int each = Math.min(limit + 1, 2 * round * (limit + 1 - page.size()) / Math.max(1, shards.size()) + 1);
        return Futures.all(shards, shard -> source.read(shard, after, each)).thenCompose(slices -> {
            Optional<T> horizon = slices.stream().filter(Slice::full).map(slice -> slice.rows().getLast()).min(order);
            List<T> merged = slices.stream().flatMap(slice -> slice.rows().stream())
                    .filter(row -> horizon.isEmpty() || order.compare(row, horizon.get()) <= 0).filter(wanted)
                    .sorted(order).toList();
            for (T row : merged) {
                if (page.size() == limit || draft.bytes >= FULL_BYTES) {
                    return completedFuture(new Page<>(page, cursorAfter.apply(page.getLast())));
                }
                draft.bytes += bytes.applyAsInt(row);
                page.add(row);
            }
            draft.readBytes += slices.stream().flatMap(slice -> slice.rows().stream()).mapToInt(bytes).sum();
            if (horizon.isEmpty() || round == MAX_ROUNDS || draft.readBytes >= FULL_READ_BYTES) {
                return completedFuture(new Page<>(page, horizon.map(cursorAfter).orElse(null)));
            }
            T last = horizon.get();
            List<Integer> unfinished = slices.stream()
                    .filter(slice -> !slice.rows().isEmpty() && order.compare(slice.rows().getLast(), last) >= 0)
                    .map(Slice::shard).toList();
            return fill(unfinished, last, draft, round + 1);
        });
    }
}
