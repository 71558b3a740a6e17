package org.payledger.ledger.gateway.history;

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
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Cursors;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Merge;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** The change feed, and cases. */
public final class Listings {
    private record FeedCursor(int shard, long position, long time) {}

    private enum Status {
        OPEN, CLOSED;

        static Status of(boolean open) {
            return open ? OPEN : CLOSED;
        }
    }

    /** The rank of the last case that has been given, and which of the two lists it was in. */
    private record CaseCursor(long created, Digest digest,
            @Since(value = 5, ignorable = true) @Nullable Status list) {
        static String after(Case.Listed last) {
            Case.Rank rank = last.rank();
            return Cursors.format(CaseCursor.class,
                    new CaseCursor(rank.created(), rank.digest(), Status.of(last.raised().note() == null)));
        }

        static Case.Rank rank(String text, boolean open) {
            CaseCursor cursor = Cursors.parse(CaseCursor.class, text);
            Cursors.check(cursor.created >= 0 && (cursor.list == null || cursor.list == Status.of(open)));
            return new Case.Rank(cursor.created, cursor.digest);
        }
    }

    private final Calls calls;

    public Listings(Calls calls) {
        this.calls = calls;
    }

    public CompletableFuture<Page<Recorded>> feed(int shard, @Nullable Long from, @Nullable String cursor, int limit,
            boolean withActs) {
        FeedCursor start = cursor == null
                ? new FeedCursor(shard, 0, from == null ? 0 : from)
                : Cursors.parse(FeedCursor.class, cursor);
        Cursors.check(start.shard == shard && start.position >= 0 && (from == null || start.time >= from));
        return calls.read(shard, new Query.Records(start.position, start.time, limit, withActs ? true : null))
                .thenApply(reply -> {
                    if (!(reply instanceof Reply.Transactions(List<Recorded> found, _))) {
                        throw new Invalid("cursor follows a transaction that was lost in a restore or a forced quorum");
                    }
                    FeedCursor next = found.isEmpty()
                            ? start
                            : new FeedCursor(shard, found.getLast().position(), found.getLast().time());
                    return new Page<>(found, Cursors.format(FeedCursor.class, next));
                });
    }

    public CompletableFuture<Page<Case.Listed>> cases(boolean open, @Nullable String cursor, int limit,
            @Nullable IntConsumer skipped) {
        Case.Rank start = cursor == null ? Case.Rank.BEFORE_ALL : CaseCursor.rank(cursor, open);
        var merge = new Merge<Case.Listed>(
                (shard, last, count) -> cases(shard,
                        new Query.Cases(open, last == null ? start : last.rank(), count), skipped),
                Comparator.comparing(Case.Listed::rank, Case.Rank.ORDER), _ -> true,
                CaseCursor::after, limit);
        return answeringShards(skipped).thenCompose(merge::page).thenApply(Listings::shortened);
    }

    public CompletableFuture<Optional<Case.Listed>> close(String id, String note, @Nullable Act act) {
        if (!id.matches(Case.Listed.PREFIX + "[0-9a-f]{36}")) return completedFuture(Optional.empty());
        ByteBuffer place = ByteBuffer.wrap(HexFormat.of().parseHex(id, Case.Listed.PREFIX.length(), id.length()));
        int shard = place.getChar();
        var close = new Command.CloseCase(new Digest(place.getLong(), place.getLong()), note);
        return EveryShard.includes(calls, shard).thenCompose(exists -> exists
                ? calls.write(shard, act == null ? close : new Command.CloseAndLog(act, close))
                        .thenApply(reply -> ((Reply.Cases) reply).cases().stream().findFirst())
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
    private static Page<Case.Listed> shortened(Page<Case.Listed> page) {
        int characters = 0;
        for (int rows = 1; rows < page.data().size(); rows++) {
            Case.Listed last = page.data().get(rows - 1);
            characters += last.raised().characters();
            if (characters >= Frames.FULL_PAGE_BYTES) {
                return new Page<>(page.data().subList(0, rows), CaseCursor.after(last));
            }
        }
        return page;
    }

    private CompletableFuture<Merge.Slice<Case.Listed>> cases(int shard, Query.Cases query,
            @Nullable IntConsumer skipped) {
        return orSkip(shard, calls.read(shard, query).thenApply(Reply.CasePage.class::cast)
                .thenApply(page -> new Merge.Slice<>(shard, page.cases(), page.full())), skipped,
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
