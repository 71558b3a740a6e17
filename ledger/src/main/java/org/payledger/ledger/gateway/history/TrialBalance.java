package org.payledger.ledger.gateway.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * What the accounts of each kind and currency held, were debited and were credited, over a range of time that ends at {@code asOf}.
 *
 * @param rows in order of currency and kind. Internal accounts share one row, whether or not they may be negative
 * @param pendingFees by currency, what processors had yet to confirm of the fees at the end. Null if that is before the upgrade to
 *        cluster version 8
 */
public record TrialBalance(long asOf, List<Row> rows, @Nullable Map<String, BigInteger> pendingFees) {
    /** With a page for each, a shard that is further behind than this has yet to sum the journal from before its upgrade. */
    private static final int MAX_PAGES = 64;

    private record OfShard(List<Row> rows, @Nullable List<Total> pendingFees) {}

    public record Row(AccountKind kind, String currency, BigInteger opening, BigInteger debits, BigInteger credits) {
        public BigInteger closing() {
            return opening.add(credits).subtract(debits);
        }

        private Row plus(Row other) {
            return new Row(kind, currency, opening.add(other.opening), debits.add(other.debits),
                    credits.add(other.credits));
        }
    }

    /** After {@code from}, up to and including {@code to} or else the present. Neither may be in the future. */
    public static CompletableFuture<TrialBalance> take(Calls calls, Snapshots snapshots, @Nullable Long from,
            @Nullable Long to) {
        if (from != null && to != null && from > to) throw new Invalid("from is later than to");
        return EveryShard.statuses(calls, snapshots::tick).thenCompose(statuses -> {
            snapshots.requireReached("from", from);
            snapshots.requireReached("to", to);
            long asOf = Math.max(1, to == null ? calls.clock() : to);
            long after = from == null ? 0 : Math.clamp(from, 0, asOf);
            // A shard that was founded meanwhile may have records from before that time, until every clock has reached it.
            return snapshots.tickAll().thenCompose(all -> Futures.all(IntStream.range(0, all.size()).boxed().toList(),
                    shard -> sum(calls, shard, after, null, 1).thenCombine(sum(calls, shard, asOf, null, 1),
                            (start, end) -> new OfShard(between(start, end), end.pendingFees()))))
                    .thenApply(shards -> new TrialBalance(asOf, merged(shards), pendingFees(shards)));
        });
    }

    private static CompletableFuture<Turnover> sum(Calls calls, int shard, long asOf, @Nullable Turnover from,
            int pages) {
        if (asOf == 0) return completedFuture(Turnover.NONE);
        return Patience.read(calls, shard, new Query.Summing(asOf, from)).thenApply(Unavailable::unlessOutdated)
                .thenCompose(reply -> {
                    Reply.Summed summed = (Reply.Summed) reply;
                    if (summed.whole()) return completedFuture(summed.turnover());
                    if (pages == MAX_PAGES)
                        throw new Unavailable("shard " + shard + " is still summing its journal", false);
                    return sum(calls, shard, asOf, summed.turnover(), pages + 1);
                });
    }

    private static List<Row> between(Turnover start, Turnover end) {
        return Stream.concat(
                start.rows().stream()
                        .map(row -> row(row, row.credits().subtract(row.debits()), row.debits().negate(),
                                row.credits().negate())),
                end.rows().stream().map(row -> row(row, Exact.ZERO, row.debits(), row.credits()))).toList();
    }

    private static Row row(Turnover.Row of, Exact opening, Exact debits, Exact credits) {
        return new Row(of.kind().isInternal() ? AccountKind.INTERNAL : of.kind(), of.currency(), opening.toBigInteger(),
                debits.toBigInteger(), credits.toBigInteger());
    }

    private static @Nullable Map<String, BigInteger> pendingFees(List<OfShard> shards) {
        Map<String, BigInteger> sums = new TreeMap<>();
        for (OfShard shard : shards) {
            if (shard.pendingFees == null) return null;
            shard.pendingFees.forEach(fees -> sums.merge(fees.currency(), fees.net().toBigInteger(), BigInteger::add));
        }
        return sums;
    }

    private static List<Row> merged(List<OfShard> shards) {
        Map<Row, Row> rows = new TreeMap<>(Comparator.comparing(Row::currency).thenComparing(Row::kind));
        shards.forEach(shard -> shard.rows.forEach(row -> rows.merge(row, row, Row::plus)));
        return List.copyOf(rows.values());
    }
}
