package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Since;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** The change feed, and anomalies. */
final class Listings {
    private record FeedCursor(int shard, long position, long time) {}

    private enum Status {
        OPEN, CLOSED;

        static Status of(boolean open) {
            return open ? OPEN : CLOSED;
        }
    }

    /** The rank of the last anomaly that has been given, and which of the two lists it was in. */
    private record AnomalyCursor(long created, Digest digest,
            @Since(value = 5, ignorable = true) @Nullable Status list) {
        static String after(Anomaly.Listed last) {
            Anomaly.Rank rank = last.rank();
            return Cursors.format(AnomalyCursor.class,
                    new AnomalyCursor(rank.created(), rank.digest(), Status.of(last.anomaly().note() == null)));
        }

        static Anomaly.Rank rank(String text, boolean open) {
            AnomalyCursor cursor = Cursors.parse(AnomalyCursor.class, text);
            Cursors.check(cursor.created >= 0 && (cursor.list == null || cursor.list == Status.of(open)));
            return new Anomaly.Rank(cursor.created, cursor.digest);
        }
    }

    private final Calls calls;

    Listings(Calls calls) {
        this.calls = calls;
    }

    CompletableFuture<Page<Recorded>> feed(int shard, @Nullable Long from, @Nullable String cursor, int limit) {
        FeedCursor start = cursor == null
                ? new FeedCursor(shard, 0, from == null ? 0 : from)
                : Cursors.parse(FeedCursor.class, cursor);
        Cursors.check(start.shard == shard && start.position >= 0);
        return calls.read(shard, new Query.Records(start.position, start.time, limit)).thenApply(reply -> {
            if (!(reply instanceof Reply.Transactions(List<Recorded> found, _))) {
                throw new Invalid("cursor follows a transaction that was lost in a restore or a forced quorum");
            }
            FeedCursor next = found.isEmpty()
                    ? start
                    : new FeedCursor(shard, found.getLast().position(), found.getLast().time());
            return new Page<>(found, Cursors.format(FeedCursor.class, next));
        });
    }

    CompletableFuture<Page<Anomaly.Listed>> anomalies(boolean open, @Nullable String cursor, int limit,
            @Nullable IntConsumer skipped) {
        Anomaly.Rank start = cursor == null ? Anomaly.Rank.BEFORE_ALL : AnomalyCursor.rank(cursor, open);
        var merge = new Merge<Anomaly.Listed>(
                (shard, last, count) -> anomalies(shard,
                        new Query.Anomalies(open, last == null ? start : last.rank(), count), skipped),
                Comparator.comparing(Anomaly.Listed::rank, Anomaly.Rank.ORDER), _ -> true,
                AnomalyCursor::after, limit);
        return answeringShards(skipped).thenCompose(merge::page).thenApply(Listings::shortened);
    }

    CompletableFuture<Optional<Anomaly.Listed>> close(String id, String note) {
        if (!id.matches(Anomaly.Listed.PREFIX + "[0-9a-f]{36}")) return completedFuture(Optional.empty());
        ByteBuffer place = ByteBuffer.wrap(HexFormat.of().parseHex(id, Anomaly.Listed.PREFIX.length(), id.length()));
        int shard = place.getChar();
        var close = new Command.CloseAnomaly(new Digest(place.getLong(), place.getLong()), note);
        return EveryShard.includes(calls, shard).thenCompose(exists -> exists
                ? calls.write(shard, close)
                        .thenApply(reply -> ((Reply.Anomalies) reply).anomalies().stream().findFirst())
                : completedFuture(Optional.empty()));
    }

    private CompletableFuture<List<Integer>> answeringShards(@Nullable IntConsumer skipped) {
        return new EveryShard<Integer>(shard -> orSkip(shard, calls.read(shard, new Query.Status())
                .thenApply(reply -> ((Reply.Status) reply).status().shardsKnown()), skipped, 0), known -> known)
                .ask(calls)
                .thenApply(known -> IntStream.range(0, known.size()).filter(shard -> known.get(shard) > 0).boxed()
                        .toList());
    }

    /** Ends a page of long texts early. */
    private static Page<Anomaly.Listed> shortened(Page<Anomaly.Listed> page) {
        int characters = 0;
        for (int rows = 1; rows < page.data().size(); rows++) {
            Anomaly.Listed last = page.data().get(rows - 1);
            characters += last.anomaly().characters();
            if (characters >= Frames.FULL_PAGE_BYTES) {
                return new Page<>(page.data().subList(0, rows), AnomalyCursor.after(last));
            }
        }
        return page;
    }

    private CompletableFuture<Merge.Slice<Anomaly.Listed>> anomalies(int shard, Query.Anomalies query,
            @Nullable IntConsumer skipped) {
        return orSkip(shard, calls.read(shard, query).thenApply(Reply.AnomalyPage.class::cast)
                .thenApply(page -> new Merge.Slice<>(shard, page.anomalies(), page.full())), skipped,
                new Merge.Slice<>(shard, List.of(), false));
    }

    private static <T> CompletableFuture<T> orSkip(int shard, CompletableFuture<T> answer,
            @Nullable IntConsumer skipped,
            T nothing) {
        return answer.exceptionallyCompose(failure -> {
            if (skipped == null || !(failure instanceof Unavailable)) return CompletableFuture.failedFuture(failure);
            skipped.accept(shard);
            return completedFuture(nothing);
        });
    }
}
