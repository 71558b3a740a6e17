package org.payledger.ledger.gateway.moves;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Soundness;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.LateReservations;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Drives a move of slots. Every step may be repeated, so anyone may take over a move from its start, at any time. */
public final class SlotMover {
    private static final byte[] START = new byte[0];
    private static final int PAGES_IN_FLIGHT = 4;
    /** How many pages of late reservations may be copied for each page before them. */
    private static final int CATCH_UP_FACTOR = 10;
    /** How often it bundles the notices that have come since it last did, at most. */
    private static final int MORE_PASSES = 8;
    /** A move of so few pages simply starts again after a failure. */
    private static final int FEW_PAGES = 4;
    private static final int MOST_TRIES = 30;
    private static final int RETRY_MILLIS = 200;

    /** The two shards as an attempt finds them, before it sends anything. */
    private record Sides(Reply.Doubting target, Reply.Doubting source, boolean isSourceMended, boolean countsPages,
            boolean ordersLate, boolean bundles) {}

    private final Calls calls;
    /** When the present attempt began. */
    private long since;
    /** The place of its next command to the target, or null if that is at cluster version 5, or has the slots already. */
    private @Nullable Consignment next;
    /** How many pages the present attempt has sent, and where those begin of the packed rows that it has not. */
    private int sentPages;
    private byte[] packedFrom = START;
    private int latePagesLeft;
    private int pausedRows;
    private long pausedMicros;

    public SlotMover(Calls calls) {
        this.calls = calls;
    }

    /** A mending waits for a moment with no move, so none begins meanwhile. It waits for a shard that is down anyway. */
    public CompletableFuture<Pause> move(int from, int to, int target) {
        return Soundness.unmended(calls, calls.shards(), true).thenCompose(due -> {
            if (!due.isEmpty()) throw Unavailable.whileMending(due.getFirst());
            return moveEach(from, to, target);
        });
    }

    private CompletableFuture<Pause> moveEach(int from, int to, int target) {
        return Futures.loop(from,
                slot -> calls.atOwner(slot, shard -> calls.write(shard, new Command.BeginMove(slot, to, target)))
                        .thenCompose(reply -> switch (reply) {
                            case Reply.Moving(Move move) -> clearWayFor(move).thenCompose(_ -> finish(move)).thenApply(
                                    hasEnded -> hasEnded && move.target() == target && move.covers(slot)
                                            ? move.to()
                                            : slot);
                            default -> completedFuture((int) ByteBuffer.wrap(((Reply.More) reply).cursor()).getChar());
                        }).thenApply(ownedUpTo -> ownedUpTo < to ? Optional.of(ownedUpTo) : Optional.empty()))
                .thenApply(_ -> new Pause(pausedRows, pausedMicros));
    }

    /**
     * Stops as soon as the source says that the move is not under way. Either another driver has finished it, or a forced
     * quorum has lost its beginning, and then the target must not be told that it has everything.
     */
    public CompletableFuture<Boolean> finish(Move move) {
        return attempt(move, (sides, accept) -> then(copyAhead(move, sides), () -> then(handOver(move, accept),
                () -> pages(_ -> relay(move.source(), new Command.EndMove(move))))));
    }

    /** Gives the target what it has lost of a move that has ended. The source only answers queries. */
    public CompletableFuture<Boolean> sendAgain(Move move) {
        return attempt(move, (_, accept) -> then(copy(move, cursor -> new Query.Reservations(move, cursor)),
                () -> then(copy(move, cursor -> new Query.FormerHomes(move, cursor)),
                        () -> conclude(accept, List.of()).thenApply(_ -> true))));
    }

    /** Starts again if either side puts up a fence meanwhile. */
    private CompletableFuture<Boolean> attempt(Move move,
            BiFunction<Sides, Command.Accept, CompletableFuture<Boolean>> steps) {
        since = calls.clock();
        sentPages = 0;
        packedFrom = START;
        return survey(move).thenCompose(sides -> acceptance(move, sides)
                .thenCompose(accept -> announce(move, sides).thenCompose(_ -> steps.apply(sides, accept))))
                .exceptionallyCompose(
                        failure -> Unavailable.isOutdated(failure) ? attempt(move, steps) : failedFuture(failure));
    }

    /** It takes one round trip. */
    private CompletableFuture<Sides> survey(Move move) {
        CompletableFuture<Reply.Doubting> target = calls.doubts(move.target());
        CompletableFuture<Reply.Doubting> source = calls.doubts(move.source());
        CompletableFuture<Boolean> isMended = Soundness.hasMended(calls, move.source());
        CompletableFuture<Boolean> countsPages = calls.hasVersion6(move.target());
        CompletableFuture<Boolean> ordersLate = calls.hasVersion(move.source(), Calls.VERSION_7);
        CompletableFuture<Boolean> bundles = calls.hasVersion(move.source(), Calls.VERSION_9);
        return CompletableFuture.allOf(target, source, isMended, countsPages, ordersLate, bundles)
                .thenApply(_ -> new Sides(target.join(), source.join(), isMended.join(), countsPages.join(),
                        ordersLate.join(), bundles.join()));
    }

    private CompletableFuture<Boolean> announce(Move move, Sides sides) {
        next = null;
        return sides.countsPages
                ? pages(_ -> calls.read(move.target(), new Query.NextToDiscard(move))
                        .thenCompose(page -> deliver(move, new Command.Expect(move, ((Reply.More) page).cursor())))
                        .thenApply(reply -> {
                            if (reply instanceof Reply.Expected(long attempt)) next = new Consignment(attempt, 0, null);
                            return reply;
                        }))
                : completedFuture(true);
    }

    private CompletableFuture<Command.Accept> acceptance(Move move, Sides sides) {
        Reply.Doubting target = sides.target;
        Reply.Doubting source = sides.source;
        Command.Accept accept = new Command.Accept(move, target.forcedQuorums(), source, null);
        // A target that has the slots already accepts even a count that it does not have.
        Command.Accept onlyIfDone = new Command.Accept(move, -1, source, null);
        // Rather now than after every reservation has been copied.
        if (calls.isOutdated(move.source(), since)) throw Unavailable.outdated();
        return sides.isSourceMended && source.doubt() == null
                ? completedFuture(accept)
                : calls.relay(move.target(), since, onlyIfDone).thenCompose(reply -> reply instanceof Reply.Ok
                        ? completedFuture(onlyIfDone)
                        : handOnMending(accept, target));
    }

    /**
     * The homes of a source that has yet to be mended may lack parts, so the target must mend them. One in doubt has too few
     * reservations as well. A target that has been forced takes that doubt over, and any other must wait for its end.
     */
    private CompletableFuture<Command.Accept> handOnMending(Command.Accept accept, Reply.Doubting target) {
        Move move = accept.move();
        Reply.Doubting source = accept.source();
        Doubt doubt = source.doubt();
        if (doubt != null && target.forcedQuorums() == 0 && target.doubt() == null) {
            throw Unavailable.whileMending(move.source());
        }
        return Soundness.makeDue(calls, move.target()).thenCompose(_ -> doubt == null
                ? completedFuture(accept)
                : new LostTime(calls, move.source()).widen(doubt).thenApply(wide -> new Command.Accept(move,
                        accept.forcedQuorums(), new Reply.Doubting(source.forcedQuorums(), wide, source.password()),
                        null)));
    }

    /** A source that was forced after the move's first page may have sent too few reservations, and have yet to say so. */
    private CompletableFuture<Reply> conclude(Command.Accept accept, List<CompletableFuture<Reply>> deliveries) {
        return Futures.all(deliveries, delivery -> delivery)
                .thenCombine(persistently(() -> calls.doubts(accept.move().source()), 1), (_, now) -> now)
                .thenCompose(now -> now.forcedQuorums() == accept.source().forcedQuorums()
                        ? deliver(accept.move(),
                                new Command.Accept(accept.move(), accept.forcedQuorums(), accept.source(), next))
                        : failedFuture(Unavailable.whileMending(accept.move().source())));
    }

    /** Slots cannot come back to a shard until the move that took them away has ended, and its driver may be gone. */
    private CompletableFuture<Boolean> clearWayFor(Move move) {
        return calls.read(move.target(), new Query.Leaving()).thenCompose(
                reply -> reply instanceof Reply.Moving(Move earlier) && earlier.overlaps(move)
                        ? finish(earlier)
                        : completedFuture(true));
    }

    /** Copies all that it can while the source still serves. */
    private CompletableFuture<Boolean> copyAhead(Move move, Sides sides) {
        CompletableFuture<Boolean> bundled = sides.bundles ? bundle(move) : completedFuture(true);
        return then(copy(move, cursor -> new Query.Reservations(move, cursor)).thenCombine(bundled, (isOn, _) -> isOn),
                () -> {
                    latePagesLeft = CATCH_UP_FACTOR * sentPages;
                    return sides.ordersLate ? catchUp(move, 0, sides.bundles ? MORE_PASSES : 0) : completedFuture(true);
                });
    }

    /** Has the source go once through the waiting notices. */
    private CompletableFuture<Boolean> bundle(Move move) {
        return pages(cursor -> relay(move.source(), new Command.Bundle(move, cursor)));
    }

    /** If many pages have been sent since the source last bundled its notices, many more may have come. */
    private CompletableFuture<Boolean> catchUp(Move move, int sentBefore, int passes) {
        return then(copyLate(move), () -> passes == 0 || sentPages - sentBefore <= FEW_PAGES
                ? completedFuture(true)
                : then(bundle(move), () -> catchUp(move, sentPages, passes - 1)));
    }

    /**
     * Copies the bundles, and the reservations that were made during the copy, until less than a page is left for the pause. If
     * reservations come about as fast as it copies them, it gives that up.
     */
    private CompletableFuture<Boolean> copyLate(Move move) {
        return pages(_ -> {
            byte[] cursor = packedFrom.length == 0 ? LateReservations.firstCursor() : packedFrom;
            return read(move, new Query.Reservations(move, cursor)).thenCompose(reply -> {
                if (!(reply instanceof Reply.Parcels page)) return completedFuture(reply);
                latePagesLeft += page.parcels().stream().anyMatch(SlotMover::hasNotices) ? CATCH_UP_FACTOR : -1;
                boolean isLast = LateReservations.hasReachedThePresent(page.cursor());
                if ((isLast && page.parcels().size() < LateReservations.PER_PAGE) || latePagesLeft < 0)
                    return completedFuture(Reply.OK);
                packedFrom = page.cursor();
                return send(move, page.parcels()).thenApply(_ -> isLast ? Reply.OK : progress(page.cursor()));
            });
        });
    }

    private static boolean hasNotices(Parcel parcel) {
        return parcel instanceof Parcel.OfBundle bundle && !bundle.isEmpty();
    }

    private CompletableFuture<Boolean> handOver(Move move, Command.Accept accept) {
        long start = calls.clock();
        List<CompletableFuture<Reply>> deliveries = new ArrayList<>();
        // The slots are paused from here on, so a few pages travel at once.
        Function<Reply, CompletableFuture<Reply>> forward = reply -> {
            if (!(reply instanceof Reply.Parcels(List<Parcel> parcels, byte[] cursor, Long handover)))
                return completedFuture(reply);
            if (next != null && handover != null) next = new Consignment(next.attempt(), next.number(), handover);
            pausedRows += parcels.size();
            if (!parcels.isEmpty()) deliveries.add(send(move, parcels));
            return (deliveries.size() < PAGES_IN_FLIGHT ? completedFuture(reply) : deliveries.removeFirst())
                    .thenApply(_ -> progress(cursor));
        };
        return then(pages(cursor -> relay(move.source(), new Command.Pack(move, cursor)).thenCompose(forward)),
                () -> then(
                        pages(cursor -> read(move, new Query.Packed(move, cursor.length == 0 ? packedFrom : cursor))
                                .thenCompose(forward)),
                        () -> conclude(accept, deliveries)
                                .thenApply(_ -> {
                                    pausedMicros += calls.clock() - start;
                                    return true;
                                })));
    }

    /** Each step gives whether the move was still under way at its end. */
    private static CompletableFuture<Boolean> then(CompletableFuture<Boolean> step,
            Supplier<CompletableFuture<Boolean>> next) {
        return step.thenCompose(underWay -> underWay ? next.get() : completedFuture(false));
    }

    /** The source reads each page while the target takes the one before. They are delivered in turn. */
    private CompletableFuture<Boolean> copy(Move move, Function<byte[], Query> query) {
        Deque<CompletableFuture<Reply>> ahead = new ArrayDeque<>();
        return pages(
                cursor -> (ahead.isEmpty() ? read(move, query.apply(cursor)) : ahead.remove()).thenCompose(reply -> {
                    if (!(reply instanceof Reply.Parcels page)) return completedFuture(reply);
                    if (page.cursor().length > 0) ahead.add(read(move, query.apply(page.cursor())));
                    return send(move, page.parcels()).thenApply(_ -> progress(page.cursor()));
                }));
    }

    private CompletableFuture<Reply> send(Move move, List<Parcel> parcels) {
        Consignment page = next;
        sentPages++;
        if (page != null) next = new Consignment(page.attempt(), page.number() + 1, page.handover());
        return deliver(move, new Command.Unpack(move, parcels, page));
    }

    private static Reply progress(byte[] next) {
        return next.length == 0 ? Reply.OK : new Reply.More(next);
    }

    private CompletableFuture<Reply> deliver(Move move, Command command) {
        return relay(move.target(), command).thenApply(SlotMover::unlessLater);
    }

    private CompletableFuture<Reply> relay(int shard, Command command) {
        long began = since;
        return persistently(() -> calls.relay(shard, began, command), 1);
    }

    private CompletableFuture<Reply> read(Move move, Query query) {
        return persistently(() -> calls.read(move.source(), query), 1);
    }

    /** Repeats a step that a busy shard has refused or left unanswered, so that a long move keeps its progress. */
    private <T> CompletableFuture<T> persistently(Supplier<CompletableFuture<T>> step, int tries) {
        return step.get().exceptionallyCompose(failure -> {
            if (!(failure instanceof Unavailable) || Unavailable.isOutdated(failure) || sentPages <= FEW_PAGES
                    || tries == MOST_TRIES) {
                return failedFuture(failure);
            }
            CompletableFuture<Boolean> waited = new CompletableFuture<>();
            calls.after(RETRY_MILLIS, () -> waited.complete(true));
            return waited.thenCompose(_ -> persistently(step, tries + 1));
        });
    }

    private static Reply unlessLater(Reply reply) {
        if (reply instanceof Reply.Later) {
            throw new Unavailable("the move waits for an earlier one, or for the mending of a forced quorum", false);
        }
        return reply;
    }

    private static CompletableFuture<Boolean> pages(Function<byte[], CompletableFuture<Reply>> page) {
        boolean[] underWay = {true};
        return Futures.loop(START, cursor -> page.apply(cursor).thenApply(SlotMover::unlessLater).thenApply(reply -> {
            underWay[0] = !(reply instanceof Reply.Absent);
            return reply instanceof Reply.More(byte[] next) ? Optional.of(next) : Optional.empty();
        })).thenApply(_ -> underWay[0]);
    }
}
