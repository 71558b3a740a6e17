package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Outline;

/**
 * Reads an account's totals: first its home's outline, and then its active parts. Alone, a <b>wide</b> account's read
 * would cost a frame to each of many shards, so it goes to one of a few <b>sweepers</b>, where reads share their frames.
 * A gateway that remembers an account as wide leaves the home to the sweeper as well, or the home of a popular one would
 * get a frame for every read.
 */
final class BalanceReads {
    private static final int REMEMBERED = 256;
    /**
     * The parts that a sweeper's reads may have between them, if each is on every shard: about half a second of work.
     * With more it would answer each read only after its caller had given up and asked again.
     */
    static final int MAX_SWEPT_PARTS = 300_000;
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    /** @param outline null if the sweeper is to read it */
    private record Request(String account, @Nullable Outline outline) {}

    /** @param completed null if the account must be read again */
    private record Answer(long clock, @Nullable Outline completed) {}

    private final ShardPort port;
    private final Calls calls;
    private final SpanReads spans;
    private final Sweeps sweeps;
    /** The wide accounts that were last read here, the latest last. */
    private final SequencedSet<String> wide = new LinkedHashSet<>();
    /** The accounts of which {@link #sharedOutline} has a read under way. */
    private final Set<String> outlining = new HashSet<>();
    private final Map<String, CompletableFuture<Optional<Outline>>> nextOutlines = new HashMap<>();
    private int serving;

    BalanceReads(ShardPort port, Calls calls, SpanReads spans) {
        this.port = port;
        this.calls = calls;
        this.spans = spans;
        sweeps = new Sweeps(calls);
    }

    CompletableFuture<Optional<AccountView>> account(String id) {
        return wide.contains(id) ? view(id, delegate(id, null), 1) : fromHome(id, 1);
    }

    /** Acts as the sweeper for another gateway's read. */
    CompletableFuture<byte[]> serve(byte[] bytes) {
        if (serving >= MAX_SWEPT_PARTS / calls.shards()) {
            return CompletableFuture.failedFuture(new Unavailable("too many reads of busy accounts are waiting", true));
        }
        Request request = REQUESTS.decode(bytes);
        serving++;
        String id = request.account;
        return (request.outline == null ? sharedOutline(id) : completedFuture(Optional.of(request.outline)))
                .thenCompose(outline -> outline.isEmpty() || outline.get().active() == 0
                        ? completedFuture(outline)
                        : complete(id, outline.get(), sweeps.collect(id, outline.get())))
                .thenApply(completed -> ANSWERS.encode(new Answer(calls.clock(), completed.orElse(null))))
                .whenComplete((_, _) -> serving--);
    }

    private CompletableFuture<Optional<AccountView>> fromHome(String id, int reads) {
        return spans.outline(id).thenCompose(found -> {
            if (found.isEmpty() || found.get().active() == 0) {
                return completedFuture(found.map(outline -> AccountView.of(id, outline)));
            }
            return view(id, isWide(found.get()) ? delegate(id, found.get()) : visit(id, found.get()), reads);
        });
    }

    private CompletableFuture<Optional<AccountView>> view(String id, CompletableFuture<Optional<Outline>> completing,
            int reads) {
        return completing.whenComplete((completed, failure) -> remember(id,
                failure == null && completed.isPresent() && isWide(completed.get())))
                .thenCompose(completed -> completed.isPresent()
                        ? completedFuture(Optional.of(AccountView.of(id, completed.get())))
                        : spans.beforeRereading(reads).thenCompose(_ -> fromHome(id, reads + 1)));
    }

    private boolean isWide(Outline outline) {
        return outline.active() >= port.wideParts(calls.shards());
    }

    private void remember(String id, boolean isWide) {
        wide.remove(id);
        if (isWide) wide.add(id);
        if (wide.size() > REMEMBERED) wide.removeFirst();
    }

    private CompletableFuture<Optional<Outline>> visit(String id, Outline outline) {
        Tally tally = new Tally(id, outline);
        tally.stops.forEach(stop -> Tally.read(calls, stop.shard(), List.of(tally)));
        return complete(id, outline, tally.collected);
    }

    /**
     * If the home gave rights after it was read, it is usually enough to read it alone again. A busy merchant's home
     * does so too often for a whole sweep each time.
     */
    private CompletableFuture<Optional<Outline>> complete(String id, Outline first, CompletableFuture<Tally> parts) {
        return parts.thenCompose(tally -> {
            Optional<Outline> completed = tally.complete(first);
            return completed.isPresent()
                    ? completedFuture(completed)
                    : sharedOutline(id).thenApply(second -> second.flatMap(tally::complete));
        });
    }

    private CompletableFuture<Optional<Outline>> delegate(String id, @Nullable Outline outline) {
        return port.delegate(SlotMap.slotOf(id), REQUESTS.encode(new Request(id, outline))).thenApply(bytes -> {
            Answer answer = ANSWERS.decode(bytes);
            calls.saw(answer.clock);
            return Optional.ofNullable(answer.completed);
        });
    }

    /** A read of the home that is under way began too early for this request, so it shares the next. */
    private CompletableFuture<Optional<Outline>> sharedOutline(String id) {
        CompletableFuture<Optional<Outline>> next = nextOutlines.computeIfAbsent(id, _ -> new CompletableFuture<>());
        if (outlining.add(id)) readNextOutline(id);
        return next;
    }

    private void readNextOutline(String id) {
        CompletableFuture<Optional<Outline>> next = nextOutlines.remove(id);
        if (next == null) {
            outlining.remove(id);
            return;
        }
        spans.outline(id).whenComplete((outline, failure) -> {
            if (failure == null) {
                next.complete(outline);
            } else {
                next.completeExceptionally(failure);
            }
            readNextOutline(id);
        });
    }
}
