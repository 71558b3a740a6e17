package org.payledger.ledger.gateway.accounts;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.Reply;

/** Sends a command until its shard can decide it, fetching whatever the shard says that it lacks. */
public final class PrerequisiteFetcher {
    /** For work that no caller can abandon. */
    public static final BooleanSupplier ALWAYS = () -> true;

    private static final int MAX_TRIES = 30;
    /**
     * A request whose caller has gone gets the fetches that it needs when it has no rival, or a caller less patient than
     * a slow cluster would never get an answer. Beyond those it would only compete with its own retries.
     */
    private static final int MAX_UNWANTED_TRIES = 2;

    private final Calls calls;
    private final Gathers gathers;
    private final Invitations invitations;
    private final IntSupplier clusterVersion;

    public PrerequisiteFetcher(Calls calls, SubAccountReads spans, Invitations invitations,
            IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.calls = calls;
        this.invitations = invitations;
        gathers = new Gathers(calls, spans);
    }

    public CompletableFuture<Reply> run(Function<List<Evidence>, CompletableFuture<Reply>> send) {
        return run(send, ALWAYS);
    }

    /**
     * @param send sends the command with some aids
     * @param wanted whether the caller still waits
     */
    public CompletableFuture<Reply> run(Function<List<Evidence>, CompletableFuture<Reply>> send,
            BooleanSupplier wanted) {
        return finish(calls.clock(), send.apply(List.of()), send, wanted);
    }

    /**
     * Like {@link #run}, for a command that has been sent once. If what it learns is outdated, it starts again.
     *
     * @param since a time that the gateway had seen before it sent the command
     */
    public CompletableFuture<Reply> finish(long since, CompletableFuture<Reply> first,
            Function<List<Evidence>, CompletableFuture<Reply>> send, BooleanSupplier wanted) {
        return first.thenCompose(reply -> isObstacle(reply)
                ? Futures.attempt(() -> new Errand(since, wanted).overcome(reply, send, List.of(), 0))
                        .exceptionallyCompose(
                                failure -> Unavailable.isOutdated(failure) ? run(send, wanted) : failedFuture(failure))
                : completedFuture(reply));
    }

    private static boolean isObstacle(Reply reply) {
        return reply instanceof Reply.Unopened || reply instanceof Reply.Lacking || reply instanceof Reply.Later
                || reply instanceof Reply.Outdated || reply instanceof Reply.Undefined;
    }

    private static List<Evidence> evidence(Reply reply) {
        return reply instanceof Reply.Provided(Evidence item) ? List.of(item) : List.of();
    }

    /** A home grants rights for a debit that is not forced only while the account has no debt. */
    private static List<Evidence> vouch(Reply.Lacking.Shortage lack, List<Evidence> evidence) {
        if (lack.need().forced() || evidence.isEmpty() || !(evidence.getFirst() instanceof Evidence.Grant grant))
            return evidence;
        return List.of(grant, new Evidence.Solvency(grant.account(), grant.counters().era(),
                Objects.requireNonNullElse(grant.earned(), lack.earned()).add(grant.counters().given())));
    }

    /** What debits had taken from an account, and the gateway's time afterwards. */
    private record FirstSweep(Exact debited, long time) {}

    /** One request that has met an obstacle, and what it has learned of each account. */
    private final class Errand {
        private final long since;
        private final BooleanSupplier wanted;
        private final Map<String, HomeView> gatheredFor = new HashMap<>();
        private final Set<String> exhausted = new HashSet<>();
        private final Map<String, FirstSweep> firstSweeps = new HashMap<>();

        Errand(long since, BooleanSupplier wanted) {
            this.since = since;
            this.wanted = wanted;
        }

        CompletableFuture<Reply> overcome(Reply reply, Function<List<Evidence>, CompletableFuture<Reply>> send,
                List<Evidence> evidence, int tries) {
            if (!isObstacle(Unavailable.unlessOutdated(reply))) return completedFuture(reply);
            if (tries == MAX_TRIES || (tries >= MAX_UNWANTED_TRIES && !wanted.getAsBoolean())) {
                throw new Unavailable("the account is too contended to decide this now", false);
            }
            return calls.pause(tries).thenCompose(_ -> fetch(reply)).thenCompose(fetched -> {
                // The shard has applied the counters and openings that it was sent; what is known stays true.
                List<Evidence> next = new ArrayList<>(evidence);
                next.removeIf(item -> item instanceof Evidence.Yield || item instanceof Evidence.Opening);
                fetched.stream().flatMap(List::stream).forEach(item -> {
                    if (item instanceof Evidence.Sold)
                        next.removeIf(old -> old instanceof Evidence.Sold && old.account().equals(item.account()));
                    next.add(item);
                });
                if (evidence.isEmpty() && !next.isEmpty()) next.addFirst(new Evidence.Dated(since));
                return send.apply(next).thenCompose(again -> overcome(again, send, next, tries + 1));
            });
        }

        private CompletableFuture<List<List<Evidence>>> fetch(Reply obstacle) {
            return switch (obstacle) {
                case Reply.Unopened(int shard, List<String> accounts) -> Futures.all(accounts,
                        account -> join(account, shard));
                case Reply.Lacking(int shard, List<Reply.Lacking.Shortage> lacks) -> Futures.all(lacks, lack -> {
                    Need need = lack.need();
                    HomeView home = need.home();
                    return home != null
                            ? gather(need, home, lack.doubted())
                            : ask(shard, need).thenApply(evidence -> vouch(lack, evidence));
                });
                case Reply.Undefined(HomeView home) ->
                    new OldOpenings(calls).searchFor(home).thenApply(found -> List.of(List.of(found)));
                default -> completedFuture(List.of());
            };
        }

        private CompletableFuture<List<Evidence>> join(String account, int shard) {
            return calls.writeHome(account, new Command.Join(account, shard)).thenApply(reply -> {
                if (reply instanceof Reply.Provided(Evidence.Opening _)) invitations.wasClosed(account);
                return evidence(reply);
            });
        }

        /** For a part that is not the home: asks the home, which may itself need a gather. */
        private CompletableFuture<List<Evidence>> ask(int shard, Need need) {
            // The part may have retired or become the home since, so only the command itself is worth repeating.
            Function<List<Evidence>, CompletableFuture<Reply>> send = evidence -> calls.writeHome(need.account(),
                    new Command.Ask(shard, need, evidence))
                    .thenApply(reply -> reply instanceof Reply.Later ? Reply.ABSENT : reply);
            List<Evidence> known = Stream.concat(Stream.of(new Evidence.Dated(since)), leaveToBorrow(need).stream())
                    .toList();
            return send.apply(known)
                    .thenCompose(reply -> reply instanceof Reply.Lacking && Rank.LAST.equals(need.rank())
                            ? askOnceMore(reply, send, known)
                            : overcome(reply, send, known, 0).thenApply(PrerequisiteFetcher::evidence));
        }

        /**
         * A transaction with no turn would have to win each of its accounts by chance. So it takes back only the bound,
         * which shows that it has reached the account, and with that it can get the turn.
         */
        private CompletableFuture<List<Evidence>> askOnceMore(Reply lacking,
                Function<List<Evidence>, CompletableFuture<Reply>> send, List<Evidence> known) {
            return fetch(lacking).thenCompose(fetched -> {
                List<Evidence> next = Stream.concat(known.stream(), fetched.stream().flatMap(List::stream)).toList();
                return send.apply(next).thenCompose(again -> again instanceof Reply.Lacking
                        ? completedFuture(next.stream().filter(Evidence.Bound.class::isInstance).toList())
                        : overcome(again, send, next, 1).thenApply(PrerequisiteFetcher::evidence));
            });
        }

        private CompletableFuture<List<Evidence>> gather(Need need, HomeView home, @Nullable Exact doubtedAtHome) {
            HomeView before = gatheredFor.put(home.id(), home);
            // In a debtor, a gather would mostly take back what has been lent for rivals. Any other rights go to repay the debt.
            boolean isDebtor = need.forced() && home.home().debt().signum() > 0;
            if (before != null || isDebtor) exhausted.add(home.id());
            if (isDebtor) return completedFuture(leaveToBorrow(need));
            Long upTo = need.upTo();
            return (upTo == null ? gathers.gather(need, home, before, since) : gathers.sweep(need, upTo, home, since))
                    .thenApply(gathered -> {
                        if (!need.forced() && gathered.wouldRefuseInDoubt(need.debit(), doubtedAtHome))
                            throw new Unavailable(
                                    need.account() + " has enough only if a hold has expired, and the time is in doubt",
                                    false);
                        return Stream.of(gathered.evidence(), leaveToTakeLess(gathered.swept()), leaveToBorrow(need))
                                .flatMap(List::stream).toList();
                    });
        }

        /**
         * What the home grants after a sweep may go to an attempt at a debit that has had its answer, and then nobody spends it. So
         * such a grant calls for another sweep. That ends once a rival has really spent something, or the home has granted rights to one
         * that was undecided after the first sweep. Otherwise steady refunds, or debits that are refused, would starve this one.
         */
        private List<Evidence> leaveToTakeLess(@Nullable SubAccountsView swept) {
            if (swept == null) return List.of();
            HomeView home = swept.home();
            FirstSweep first = firstSweeps.putIfAbsent(home.id(), new FirstSweep(swept.debited(), calls.clock()));
            boolean isAlone = first == null || first.debited.equals(swept.debited());
            Long since = first != null && isAlone && clusterVersion.getAsInt() >= Calls.VERSION_9 ? first.time : null;
            boolean isKnown = home.home().terms() != null || clusterVersion.getAsInt() >= Calls.VERSION_8;
            return List.of(new Evidence.Swept(home.id(),
                    isAlone && isKnown ? Evidence.Swept.Granted.by(home.shard(), home.counters()) : null, since));
        }

        /**
         * Only a refusal needs proof. Refunds debit two accounts, and if each had to win its rights from both, rivals
         * could keep one each for ever.
         */
        private List<Evidence> leaveToBorrow(Need need) {
            return need.forced() && exhausted.contains(need.account())
                    ? List.of(new Evidence.Exhausted(need.account()))
                    : List.of();
        }
    }
}
