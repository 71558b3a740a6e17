package org.payledger.ledger.gateway.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.accounts.SubAccountReads;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Cursors;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** The ledger as of a time T: each shard's records up to T, read once that shard's clock has reached T. */
public final class Snapshots {
    /** A page of balances ends early once it has cost this much, where visiting a sub-account costs 1. */
    private static final int PAGE_COST = 20_000;
    private static final int QUERY_COST = 100;
    /** More for a query that stopped within its range, and so may have looked at thousands of rows. */
    private static final int SCAN_COST = 2000;
    /** For each record that comes from the archive meanwhile. Other requests' count too, so pages shrink while it is busy. */
    private static final int RECALL_COST = 20;
    /** With the pauses of {@link Calls#pause}, about ten seconds. */
    private static final int MAX_RECOUNT_TRIES = 200;

    /** Where a listing of balances goes on, and its {@linkplain Traces trace}. */
    private record Cursor(long asOf, int slot, String id, int endSlot,
            @Since(value = 5, ignorable = true) @Nullable Long trace,
            @Since(value = 7, ignorable = true) @Nullable Integer firstSlot) {}

    private final Calls calls;
    private final SubAccountReads spans;
    private final Traces traces;

    public Snapshots(Calls calls, SubAccountReads spans) {
        this.calls = calls;
        this.spans = spans;
        traces = new Traces(calls);
    }

    public CompletableFuture<Snapshot> take() {
        return now().thenCompose(asOf -> tickAll().thenCompose(statuses -> Futures
                .all(IntStream.range(0, statuses.size()).boxed().toList(), shard -> recount(shard, asOf, 0))
                .thenApply(recounts -> {
                    Map<String, Exact> totals = new TreeMap<>();
                    // The running totals are zero, but name a currency that is newer than a slow count.
                    Stream.concat(statuses.stream().map(ShardStatus::totals),
                            recounts.stream().map(Reply.Totals::totals)).flatMap(List::stream)
                            .forEach(total -> totals.merge(total.currency(), total.net(), Exact::add));
                    return new Snapshot(asOf,
                            totals.entrySet().stream().map(total -> new Total(total.getKey(), total.getValue()))
                                    .toList(),
                            statuses.size(), recounts.stream().map(Reply.Totals::countedAt).filter(Objects::nonNull)
                                    .min(Long::compare).orElse(null));
                })));
    }

    /** Takes every shard's clock to a time at least. Nothing can take them back. */
    public CompletableFuture<Long> advanceTime(long time) {
        calls.saw(time);
        return tickAll().thenApply(_ -> calls.clock());
    }

    private CompletableFuture<Reply.Totals> recount(int shard, long after, int tries) {
        if (tries == MAX_RECOUNT_TRIES) throw new Unavailable("shard " + shard + " is counting its balances", false);
        return calls.read(shard, new Query.Recount(after)).thenCompose(
                reply -> reply instanceof Reply.Totals totals
                        ? completedFuture(totals)
                        : calls.pause(tries).thenCompose(_ -> recount(shard, after, tries + 1)));
    }

    /** Fails unless some shard has reached the time, so that no caller can push the ledger's clock ahead. */
    public CompletableFuture<Long> past(long time) {
        long asOf = Math.max(time, 1);
        if (asOf <= calls.clock()) return completedFuture(asOf);
        return tickAll().thenApply(_ -> {
            requireReached("as_of", asOf);
            return asOf;
        });
    }

    /** The caller has brought the clock up to the present. */
    void requireReached(String name, @Nullable Long time) {
        if (time != null && time > calls.clock()) throw new Invalid(name + " is in the future");
    }

    /**
     * Lists the accounts whose slots lie in one of so many equal ranges.
     *
     * @param partitions 0 for the cursor's range, or with no cursor for all
     */
    public CompletableFuture<Page<Balance>> balances(@Nullable Long asOf, int partition, int partitions,
            @Nullable String cursor,
            int limit) {
        int firstSlot = bound(partition, Math.max(1, partitions));
        int endSlot = bound(partition + 1, Math.max(1, partitions));
        if (cursor == null) {
            return (asOf == null ? now() : past(asOf)).thenCompose(time -> traces.ofLedger(time)
                    .thenCompose(
                            ledger -> fill(new Cursor(time, firstSlot, "", endSlot, ledger.trace(), firstSlot), limit,
                                    List.of(), 0)));
        }
        Cursor from = Cursors.parse(Cursor.class, cursor);
        Cursors.check(from.asOf > 0 && from.slot >= 0 && from.slot < from.endSlot && from.endSlot <= SlotMap.SLOTS
                && (asOf == null || asOf == from.asOf));
        Cursors.check(partitions == 0 || (from.slot >= firstSlot && from.endSlot == endSlot
                && (from.firstSlot == null || from.firstSlot == firstSlot)));
        return past(from.asOf).thenCompose(_ -> fill(from, limit, List.of(), 0))
                .thenCompose(page -> traces.checkLedger(from.trace, from.asOf).thenApply(_ -> page));
    }

    private CompletableFuture<Page<Balance>> fill(Cursor from, int limit, List<Balance> before, long cost) {
        if (from.slot >= from.endSlot) return completedFuture(new Page<>(before, null));
        if (before.size() == limit || cost >= PAGE_COST) {
            return completedFuture(new Page<>(before, Cursors.format(Cursor.class, from)));
        }
        Query query = new Query.Homes(from.slot, from.id, from.endSlot, from.asOf, limit - before.size());
        long recalled = calls.recalled();
        return calls.atOwner(from.slot, shard -> calls.read(shard, query)).thenCompose(reply -> {
            Reply.Homes homes = (Reply.Homes) reply;
            long spent = cost + QUERY_COST + (homes.nextId().isEmpty() ? 0 : SCAN_COST)
                    + homes.homes().stream().mapToInt(home -> home.links().size()).sum();
            return Futures.all(homes.homes(), home -> spans.balanceAt(home, from.asOf)
                    .thenApply(balance -> new Balance(home.id(), home.currency(), balance.toBigInteger())))
                    .thenCompose(found -> fill(
                            new Cursor(from.asOf, homes.nextSlot(), homes.nextId(), from.endSlot, from.trace,
                                    from.firstSlot),
                            limit, Stream.concat(before.stream(), found.stream()).toList(),
                            spent + RECALL_COST * (calls.recalled() - recalled)));
        });
    }

    /** The highest clock of all shards, which is not below the time of anything acknowledged. */
    private CompletableFuture<Long> now() {
        return EveryShard.statuses(calls)
                .thenCompose(_ -> past(calls.clock()));
    }

    public CompletableFuture<List<ShardStatus>> tickAll() {
        return EveryShard.statuses(calls, this::tick);
    }

    public CompletableFuture<Reply> tick(int shard) {
        return calls.write(shard, new Command.Tick());
    }

    private static int bound(int partition, int partitions) {
        return (int) ((long) partition * SlotMap.SLOTS / partitions);
    }
}
