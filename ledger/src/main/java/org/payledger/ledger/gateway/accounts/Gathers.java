package org.payledger.ledger.gateway.accounts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.Reply;

/**
 * Collects rights from an account's span for its home, and bounds what the account has if they fall short. An account
 * has one gather at a time here, and all the debits that came before it began share it. So a backlog of debits visits
 * the span no more often than one debit does. A part that is down holds up only the debits that need it, though nothing
 * can be refused without it. Debits that payout terms limit need every part, so they share gathers only with each other.
 */
final class Gathers {
    private static final int LONGEST_REST_LOG2 = 11;
    /** After this long, a first gather that has enough for one of its debits goes on without the parts that are silent. */
    private static final long PATIENCE_MILLIS = 250;

    /**
     * @param doubted what the parts' holds have set aside although the clocks say that they have expired
     * @param swept the account as it was found, if the gather was a sweep and left no rights behind
     */
    record Gathered(List<Evidence> evidence, Exact doubted, @Nullable SubAccountsView swept) {
        Gathered(List<Evidence> evidence) {
            this(evidence, Exact.ZERO, null);
        }

        /** Whether a bound would refuse a debit that those holds, and some more, would pay. */
        boolean wouldRefuseInDoubt(long debit, @Nullable Exact more) {
            Exact inDoubt = more == null ? doubted : doubted.add(more);
            return evidence.stream().filter(Evidence.Bound.class::isInstance)
                    .map(bound -> Exact.valueOf(debit).subtract(((Evidence.Bound) bound).atMost()))
                    .anyMatch(missing -> missing.signum() > 0 && missing.compareTo(inDoubt) <= 0);
        }
    }

    /** The debits that may share a gather. */
    private record Key(String account, boolean underTerms) {
        static Key of(Need need, HomeView home) {
            return new Key(home.id(), home.home().terms() != null && need.isVoluntary());
        }
    }

    /** One gather, and what its debits need together. */
    private static final class Round {
        final CompletableFuture<Gathered> gathered = new CompletableFuture<>();
        final boolean underTerms;
        HomeView home;
        int debits;
        /** The links as they were a gather ago. A grant in them that is still on its way counts as lost. */
        List<Link> overdue = List.of();
        /** Those links were learned at this time or later. */
        long since = Long.MAX_VALUE;
        Exact missing = Exact.ZERO;
        Exact leastMissing;
        /** The first among its debits, or null if one of them ignores turns. */
        @Nullable
        Rank rank = Rank.LAST;
        /** Whether one of its debits has the turn on its shard, which would lapse during a long rest. */
        boolean urgent;
        boolean forDebit;
        boolean repeated;
        boolean sweeps;

        Round(Key key, HomeView home, Exact missing) {
            underTerms = key.underTerms;
            leastMissing = missing;
            this.home = home;
        }

        /** A part takes in these counters before it gives, so newer ones would take a rival's grant from under it. */
        Counters countersFor(int shard) {
            return overdue.stream().filter(link -> link.shard() == shard).findAny().map(Link::counters)
                    .orElse(Counters.ZERO);
        }
    }

    /** The gathers for one account, for as long as they follow one another. */
    private static final class Series {
        private Exact spent = Exact.ZERO;
        /** Gathers repeated since anything was last spent from the account. */
        private int futile;
        private CompletableFuture<Boolean> rested = completedFuture(true);

        void saw(SubAccountsView span, boolean repeated) {
            Exact now = span.debited();
            if (!now.equals(spent)) futile = 0;
            else if (repeated) futile++;
            spent = now;
        }

        /** Rivals on other gateways may be taking the same rights back and forth, so each rests for a random time. */
        long restMillis(long clock) {
            return futile < 2 ? 0 : Math.floorMod(Hashes.mix(clock), 1L << Math.min(futile, LONGEST_REST_LOG2));
        }
    }

    private final Calls calls;
    private final SubAccountReads spans;
    private final Payables payables;
    private final Map<Key, Round> waiting = new HashMap<>();
    private final Map<Key, Series> busy = new HashMap<>();

    Gathers(Calls calls, SubAccountReads spans) {
        this.calls = calls;
        this.spans = spans;
        payables = new Payables(calls, spans);
    }

    /** @param before the home as this request saw it at its last gather, if it has had one */
    CompletableFuture<Gathered> gather(Need need, HomeView home, @Nullable HomeView before, long since) {
        Key key = Key.of(need, home);
        Round round = waiting.computeIfAbsent(key, _ -> new Round(key, home, need.missing()));
        round.debits++;
        round.home = home;
        round.missing = round.missing.add(need.missing());
        round.leastMissing = round.leastMissing.min(need.missing());
        Rank rank = need.rank();
        if (rank == null || (round.rank != null && rank.compareTo(round.rank) < 0)) round.rank = rank;
        round.urgent |= rank != null && !rank.equals(Rank.LAST);
        round.forDebit |= need.debit() > 0;
        round.repeated |= before != null;
        round.since = Math.min(round.since, since);
        // A repayment gathers only once, so it cannot wait to see whether a grant arrives.
        if (need.debit() == 0) round.overdue = home.links();
        else if (before != null) round.overdue = before.links();
        Series series = busy.putIfAbsent(key, new Series());
        if (series == null) calls.soon(() -> startNext(key));
        else if (round.urgent) series.rested.complete(true);
        return round.gathered;
    }

    /**
     * A gather for a debit that takes whatever there is. It shares none, since it must take back every grant that the home
     * had given when the debit came, and must reach every part unless fewer have the whole amount.
     */
    CompletableFuture<Gathered> sweep(Need need, long upTo, HomeView home, long since) {
        Round round = new Round(Key.of(need, home), home, need.missing());
        round.missing = need.missing().max(Exact.valueOf(upTo).add(home.home().debt()));
        round.overdue = home.links();
        round.since = since;
        round.rank = null;
        round.forDebit = true;
        round.repeated = true;
        round.sweeps = true;
        return collect(round, new Series());
    }

    private void startNext(Key key) {
        Round round = waiting.remove(key);
        if (round == null) {
            busy.remove(key);
            return;
        }
        Series series = Objects.requireNonNull(busy.get(key));
        Futures.attempt(() -> collect(round, series)).whenComplete((gathered, failure) -> {
            if (failure == null) round.gathered.complete(gathered);
            else
                round.gathered.completeExceptionally(failure);
            long rest = series.restMillis(calls.clock());
            Round next = waiting.get(key);
            if (rest == 0 || (next != null && next.urgent)) {
                startNext(key);
                return;
            }
            CompletableFuture<Boolean> rested = new CompletableFuture<>();
            series.rested = rested;
            rested.thenRun(() -> calls.soon(() -> startNext(key)));
            calls.after(rest, () -> rested.complete(true));
        });
    }

    /** One debit's view of the home may be from before another began, and lack a part that has sales. */
    private CompletableFuture<Gathered> collectUnderTerms(Round round, Series series) {
        return (round.debits > 1 ? payables.home(round.home.id()) : completedFuture(round.home))
                .thenCompose(home -> payables.sweep(home, round::countersFor, round.rank, round.since))
                .thenApply(sweep -> {
                    series.saw(sweep.found(), round.repeated);
                    return new Gathered(sweep.evidence(), Exact.ZERO, round.sweeps ? sweep.found() : null);
                });
    }

    private CompletableFuture<Gathered> collect(Round round, Series series) {
        if (round.underTerms) return collectUnderTerms(round, series);
        Yields yields = new Yields(round);
        if (!round.repeated || round.sweeps) calls.after(PATIENCE_MILLIS, yields::losePatience);
        Futures.all(round.home.activeLinks(), yields::ask).whenComplete(yields::end);
        return yields.whole.thenCompose(parts -> {
            List<Evidence> evidence = new ArrayList<>(yields.evidence);
            if (parts.isEmpty()) return completedFuture(new Gathered(evidence));
            SubAccountsView first = SubAccountsView.of(round.home, parts.get());
            series.saw(first, round.repeated);
            // What seemed enough before may have come from the very part that is asking.
            boolean enough = !round.repeated && yields.collected.compareTo(round.missing) >= 0;
            // A debit that takes turns needs the bound to get one.
            if ((enough && round.rank == null) || !round.forDebit)
                return completedFuture(new Gathered(evidence));
            // Parts that gave all that was asked may have more, which is needed if a rival spends this first.
            boolean swept = round.sweeps && yields.collected.compareTo(round.missing) < 0;
            return spans.readToFinish(round.home.id()).thenApply(second -> {
                evidence.add(new Evidence.Bound(round.home.id(), second.orElseThrow().spendableAtMost(first)));
                return new Gathered(evidence, parts.get().stream().map(Reply.Part::doubted).filter(Objects::nonNull)
                        .reduce(Exact.ZERO, Exact::add), swept ? first : null);
            });
        });
    }

    /** What the parts have given in one gather so far. */
    private final class Yields {
        /** Every active part, or empty if the gather goes on without some. */
        final CompletableFuture<Optional<List<Reply.Part>>> whole = new CompletableFuture<>();
        final List<Evidence> evidence = new ArrayList<>();
        Exact collected = Exact.ZERO;
        private final Round round;
        private boolean impatient;

        Yields(Round round) {
            this.round = round;
        }

        CompletableFuture<Reply.Part> ask(Link link) {
            String id = round.home.id();
            Command gather = new Command.Dated(round.since,
                    new Command.Gather(id, round.countersFor(link.shard()), round.missing, round.rank));
            return calls.writeUntilDone(link.shard(), gather).thenApply(Unavailable::unlessOutdated)
                    .thenApply(reply -> {
                        Reply.Part part = (Reply.Part) reply;
                        evidence.add(new Evidence.Yield(id, link.shard(), part.counters()));
                        collected = collected.add(link.counters().dueFrom(part.counters()));
                        if (impatient && fundsADebit()) whole.complete(Optional.empty());
                        return part;
                    });
        }

        void losePatience() {
            impatient = true;
            if (fundsADebit()) whole.complete(Optional.empty());
        }

        /**
         * A first gather always has a second, since only that takes back the grants that were lost. A part
         * that calls the gather outdated would do so every time, so its debits must start again.
         */
        void end(List<Reply.Part> parts, @Nullable Throwable failure) {
            if (failure == null) {
                whole.complete(Optional.of(parts));
            } else if (!Unavailable.isOutdated(failure) && (fundsADebit() || !round.repeated)) {
                whole.complete(Optional.empty());
            } else {
                whole.completeExceptionally(failure);
            }
        }

        private boolean fundsADebit() {
            return collected.compareTo(round.leastMissing) >= 0;
        }
    }
}
