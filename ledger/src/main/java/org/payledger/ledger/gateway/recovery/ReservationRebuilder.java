package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.moves.LostTime;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;

/**
 * After a shard's quorum has been forced, gives it the reservations that every shard's results imply for the {@link LostTime},
 * so that it may make new ones. After a failure it goes on from where it was.
 */
public final class ReservationRebuilder {
    /**
     * The search starts again if any of this changes.
     *
     * @param wide the doubt as the other shards are searched for it
     * @param moves the shard's. Reservations that a move brings may take the place of those that were found
     * @param password the shard's. A request to force another changes it, and may bring results that were not there before
     */
    private record Scope(Doubt open, Doubt wide, MoveHistory moves, long password, boolean isOld) {}

    private static final int MOST_DOUBLINGS = 30;

    private final Gateway gateway;
    private final Calls calls;
    private final int shard;
    private final LostTime lostTime;
    private final ChargeAdapter adapter;
    private @Nullable Search search;
    private boolean neverForced;

    public ReservationRebuilder(Gateway gateway, int shard, ChargeAdapter adapter) {
        this.gateway = gateway;
        this.adapter = adapter;
        calls = gateway.calls;
        this.shard = shard;
        lostTime = new LostTime(calls, shard);
    }

    /** A restore sets the count of forced quorums back, and the shard may come into doubt after that. */
    public void lookAgain() {
        neverForced = false;
    }

    /** Costs nothing on a shard that has never been forced. Any other may take over a doubt with slots. */
    public CompletableFuture<?> run(int forcedQuorums, long soundMicros) {
        if (forcedQuorums == 0 && neverForced) return completedFuture(true);
        return calls.doubts(shard).thenCompose(state -> {
            Doubt first = state.doubt();
            neverForced = first == null && state.forcedQuorums() == 0;
            if (first == null) return completedFuture(Reply.OK);
            return OldLossRecovery.isDue(calls, shard).thenCompose(isOld -> isOld
                    ? OldLossRecovery.beforeSearch(calls, first, forcedQuorums, soundMicros)
                            .thenCompose(_ -> searchAsBefore(forcedQuorums, soundMicros))
                    : searchFor(first, false));
        });
    }

    private CompletableFuture<Reply> searchAsBefore(int forcedQuorums, long soundMicros) {
        return calls.doubts(shard).thenCompose(state -> {
            Doubt open = state.doubt();
            if (open == null) return completedFuture(Reply.OK);
            // A further loss may have taken the time that was kept, and the rest of the mending needs it.
            return lostTime.keep(soundMicros, forcedQuorums).thenCompose(_ -> searchFor(open, true));
        });
    }

    private CompletableFuture<Reply> searchFor(Doubt open, boolean isOld) {
        return lostTime.moves().thenCompose(moves -> lostTime.start().thenCompose(start -> {
            Doubt wide = LostTime.widen(open, start, moves);
            return fence(shard, wide).thenCompose(password -> {
                Scope scope = new Scope(open, wide, moves, password, isOld);
                if (search == null || !search.scope.equals(scope)) search = new Search(scope);
                return search.run();
            });
        }));
    }

    /** Gives the shard's password. One that has yet to leave cluster version 4 has none, and would let a paused node by. */
    private CompletableFuture<Long> fence(int other, Doubt wide) {
        return calls.write(other, new Command.Fence(wide)).thenCompose(_ -> calls.doubts(other)).thenApply(state -> {
            Long password = state.password();
            if (password == null) throw Unavailable.whileMending(shard);
            return password;
        });
    }

    private final class Search {
        final Scope scope;
        /** For each shard, the cursor of the next page. */
        private final Map<Integer, byte[]> cursors = new HashMap<>();
        private final BitSet searched = new BitSet();
        private final KeptTails tails = new KeptTails(gateway, shard);
        private final LostDepartures departures = new LostDepartures(gateway, shard, adapter);
        /** A page that skips old reservations may take too long. So each that fails is followed by ever more that do not. */
        private long plainPages;
        private int failures;

        Search(Scope scope) {
            this.scope = scope;
        }

        /** The shard's own results come first, so that any which it never confirmed gives way to another shard's. */
        CompletableFuture<Reply> run() {
            long since = calls.clock();
            return fetch(shard).thenCompose(_ -> calls.hasVersion6(shard))
                    .thenCompose(has -> has
                            ? spreadForcings(false).thenCompose(
                                    survey -> fetchAll(survey.shards()).thenCompose(_ -> requireTails(survey)))
                            : fetchAll(calls.shards()).thenApply(_ -> Reply.OK))
                    .thenCompose(
                            _ -> scope.isOld ? OldLossRecovery.afterSearch(calls, scope.wide) : completedFuture(true))
                    .thenCompose(_ -> departures.restore()).thenCompose(_ -> end(since));
        }

        /** Has every shard note the {@link KnownForcings}, and gives their answers. */
        private CompletableFuture<Survey> spreadForcings(boolean hasTold) {
            long since = calls.clock();
            return Survey.take(calls, shard).thenCompose(survey -> {
                KnownForcings known = KnownForcings.in(survey.answers());
                var unaware = survey.answers().stream().filter(known::areNewsTo).map(Milestones::shard).toList();
                if (unaware.isEmpty()) return requireMilestones(survey).thenApply(_ -> survey);
                if (hasTold) {
                    return requireMilestones(survey).thenCompose(_ -> requireForcings(survey))
                            .thenCompose(_ -> failedFuture(Unavailable.whileMending(shard)));
                }
                // A shard that has only now reached cluster version 6 may have named some more.
                return Futures
                        .all(unaware, each -> calls.relay(each, since, new Command.NoteForcings(known.dueTo(each)))
                                .thenApply(this::requireTaken))
                        .thenCompose(_ -> spreadForcings(true));
            }).exceptionallyCompose(
                    failure -> Unavailable.isOutdated(failure) ? spreadForcings(false) : failedFuture(failure));
        }

        /** A shard that answered the force request through a copy may since have got its lost replicas back, and remember more. */
        private CompletableFuture<?> requireMilestones(Survey survey) {
            if (scope.isOld) return completedFuture(Reply.OK);
            var others = survey.answers().stream().filter(other -> other.shard() != shard).toList();
            return calls.milestones(shard)
                    .thenCompose(own -> new Lacks(own).first(others).map(missing -> refuse("lost " + missing))
                            .orElseGet(() -> completedFuture(Reply.OK)));
        }

        /** They may also be from before a forced quorum of their own, of which they can never be told. */
        private CompletableFuture<Reply> requireForcings(Survey survey) {
            return survey.answers().stream().filter(other -> new Lacks(other).lacksAForcing(survey.answers()))
                    .findFirst()
                    .map(other -> refuse(
                            "cannot be mended, since shard " + other.shard() + " runs without an earlier one"))
                    .orElseGet(() -> completedFuture(Reply.OK));
        }

        /** Those replicas may also have decided what this shard's last entries did. */
        private CompletableFuture<Reply> requireTails(Survey survey) {
            return tails.stand(survey).thenCompose(stand -> stand
                    ? completedFuture(Reply.OK)
                    : refuse(
                            "kept an entry whose key or account is decided otherwise on nodes that were said to be gone"));
        }

        /** With a new password, the survey may be from before a further loss. A restore to a later time would be stranded too. */
        private CompletableFuture<Reply> refuse(String fault) {
            return calls.doubts(shard).thenCompose(now -> !Objects.equals(now.password(), scope.password)
                    ? completedFuture(Reply.LATER)
                    : calls.write(shard, new Command.Flag(Case.Kind.STRANDED_SLOTS, "the slots of shard " + shard,
                            "a forced quorum " + fault + "; restore a backup, or the archive, as of "
                                    + Case.time(Math.max(0, scope.open.after() - 1)) + " or earlier")))
                    .thenCompose(_ -> failedFuture(Unavailable.whileMending(shard)));
        }

        private CompletableFuture<Reply> end(long since) {
            return lostTime.moves().thenCompose(moves -> calls.doubts(shard)
                    .thenCompose(state -> moves.equals(scope.moves) && Objects.equals(state.password(), scope.password)
                            ? calls.relay(shard, since, new Command.RebuildReservations(scope.open, List.of(), true))
                            : completedFuture(Reply.LATER)));
        }

        private CompletableFuture<?> fetchAll(int shards) {
            return Futures.all(IntStream.range(0, shards).boxed().toList(), this::fetch);
        }

        /** A shard's clock is past the reservation of every result that it has, so that is where the search can end. */
        private CompletableFuture<Boolean> fetch(int other) {
            if (searched.get(other)) return completedFuture(true);
            return fence(other, scope.wide).thenCompose(_ -> {
                long until = calls.clock();
                return Futures.loop(cursors.getOrDefault(other, new byte[0]), cursor -> page(other, until, cursor));
            });
        }

        private CompletableFuture<Optional<byte[]>> page(int other, long until, byte[] cursor) {
            boolean skipsOld = plainPages == 0;
            if (!skipsOld) plainPages--;
            var query = new Query.ImpliedReservations(scope.wide, until, cursor, skipsOld ? true : null);
            return calls.read(other, query).whenComplete((_, failure) -> {
                if (failure != null && skipsOld) plainPages = 1L << Math.min(failures++, MOST_DOUBLINGS);
            }).thenCompose(reply -> {
                Reply.Parcels page = (Reply.Parcels) reply;
                CompletableFuture<Reply> delivered = page.parcels().isEmpty()
                        ? completedFuture(Reply.OK)
                        : calls.write(shard, new Command.RebuildReservations(scope.open, page.parcels(), false));
                return delivered.thenApply(this::requireTaken).thenApply(_ -> {
                    cursors.put(other, page.cursor());
                    searched.set(other, page.cursor().length == 0);
                    return Optional.of(page.cursor()).filter(next -> next.length > 0);
                });
            });
        }

        private Reply requireTaken(Reply reply) {
            if (!(reply instanceof Reply.Ok)) throw Unavailable.whileMending(shard);
            return reply;
        }
    }
}
