package org.payledger.tools.simulation;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.protocol.Command;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.simulator.Machine;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.ListedException;
import org.payledger.tools.chaos.history.Views.Transaction;

/** States that the seeds must reach, since a check proves nothing about what never happens. */
enum Rare {
    // Only whole nodes reach these. A few seeds reach the first four.
    HALT, REJOINING, MEMBERS_CHANGED, STATES_COMPARED, TWO_LEADERS, DAMAGE_FOUND, NODE_GIVEN_UP, NODE_REMOVED,
    QUORUM_FORCED, VOTER_AWAY, REJOINED_BESIDE_A_VOTER_AWAY, NOT_ADMITTED, AUDITED, COPY_COMPARED, BACKUP_RESTORED,
    KEYS_SEALED,
    SUMMARY_IN_A_CHECKPOINT, ARCHIVE_RESTORED, ARCHIVE_HAS_A_GAP, DAMAGED_OBJECT_NAMED,
    // Both kinds of run reach these, and a few seeds the first six.
    LOAN, REPAYMENT, REFUSAL_FOR_FUNDS, PARKED_FACT, KEY_REUSED, REPLAY_OF_AN_UNKNOWN, EXPIRED_HOLD,
    LOAN_DURING_A_DEBIT,
    SLOTS_MOVED, FACT_PARKED_DURING_A_MOVE, KEY_EXPIRED, SECOND_CHARGE, CLOSED_BY_ANOTHER, ORDER_LEFT_UNKNOWN,
    EXCESS_AFTER_A_CLOSED_ONE,
    // Only bare shards are sure to reach these.
    HOARD, REVOKED_DURING_A_PARTITION, LOST_ID_NAMED, WINDOW_ENDED, FACT_GIVEN_UP, OVERDUE, PART_JOINED, PART_INVITED,
    PART_OPENED_ALONE,
    PART_RETIRED, RESERVATION_RENEWED, RESERVATION_REDIRECTED, NOTICES_HANDED_OVER, EXCEPTION_REFERRED, MENDED,
    // Whole nodes reach these in a forced quorum that loses an acknowledged write.
    WRITES_LOST, LOSS_ON_A_DEPOSED_LEADER, LOSS_WITH_AN_OLD_MAP, LOSS_BESIDE_A_PAUSED_NODE,
    LOSS_DURING_A_MENDING, LOSS_AFTER_A_MENDING, FORCED_AGAIN, FORCED_ON_A_RIVAL, ABANDONED_COPY_RETURNED,
    ANOTHER_SHARD_FORCED_LATER,
    LOSS_AFTER_GROWTH, LOSS_DURING_GROWTH, GROWTH_AFTER_A_LOSS, LOSS_WITH_CLOCKS_AHEAD, LOSS_WITH_CLOCKS_BEHIND,
    SECOND_LOSS, LOSS_WITH_GROWTH, LOSS_WITH_WRONG_CLOCKS, SECOND_LOSS_WITH_GROWTH_AND_WRONG_CLOCKS,
    RESTORED_WHILE_MENDING,
    // About one seed of losses in a thousand ends in this.
    STRANDED,
    // Only a seed of losses that has an archive can reach these.
    COPY_FROM_THE_ARCHIVE, STALE_ARCHIVE_ACCEPTED, ARCHIVE_ASKED_BESIDE_A_RIVAL, RESTORED_IN_PLACE_OF_A_FORCE_REQUEST,
    // This takes a survivor that was forced more often than the one for which it was given up.
    POWER_LOST_BESIDE_AN_EARLIER_SURVIVOR,
    // Few seeds should reach this.
    READ_ON_A_LOOP,
    // Only the seeds with Eras reach this.
    HISTORY_EVICTED,
    // Only the seeds that have HTTP and a midnight reach these.
    PAYOUT_AT_MIDNIGHT, REVOCATION_DURING_A_BATCH, STOP_DURING_A_BATCH, SALES_AFTER_FINALIZING;

    /** What a thousand seeds must reach. */
    static final Set<Rare> OF_WHOLE_NODES = EnumSet.range(HALT, EXCESS_AFTER_A_CLOSED_ONE);
    static final Set<Rare> OF_BARE_SHARDS = EnumSet.range(LOAN, MENDED);
    /** What a few hundred seeds that lose writes must reach. */
    static final Set<Rare> OF_LOSSES = EnumSet.range(WRITES_LOST, RESTORED_WHILE_MENDING);
    static final List<Rare> IN_A_FEW_SEEDS = Stream
            .concat(EnumSet.range(HALT, STATES_COMPARED).stream(), EnumSet.range(LOAN, REPLAY_OF_AN_UNKNOWN).stream())
            .toList();

    private static final Map<Rare, Set<Rare>> CROSSINGS = Map.of(
            SECOND_LOSS, EnumSet.range(LOSS_DURING_A_MENDING, ANOTHER_SHARD_FORCED_LATER),
            LOSS_WITH_GROWTH, EnumSet.range(LOSS_AFTER_GROWTH, GROWTH_AFTER_A_LOSS),
            LOSS_WITH_WRONG_CLOCKS, EnumSet.of(LOSS_WITH_CLOCKS_AHEAD, LOSS_WITH_CLOCKS_BEHIND));
    private static final Map<Class<? extends Command>, Rare> BY_COMMAND = Map.of(Command.Join.class, PART_JOINED,
            Command.Invite.class, PART_INVITED, Command.Open.class, PART_OPENED_ALONE, Command.Rest.class, PART_RETIRED,
            Command.Renew.class, RESERVATION_RENEWED, Command.Redirect.class, RESERVATION_REDIRECTED,
            Command.Park.class,
            NOTICES_HANDED_OVER, Command.Refer.class, EXCEPTION_REFERRED, Command.Rejoin.class, MENDED);

    static void findIn(Stream<Command> log, Diary diary) {
        log.map(command -> command instanceof Command.Dated dated ? dated.command() : command)
                .map(command -> BY_COMMAND.get(command.getClass())).filter(Objects::nonNull)
                .forEach(diary.reached::add);
    }

    /** What a forced quorum met counts only if an acknowledged write was lost. */
    static void sumUpLosses(Set<Rare> reached) {
        if (!reached.contains(WRITES_LOST)) reached.removeAll(OF_LOSSES);
        CROSSINGS.forEach((crossing, ways) -> {
            if (!Collections.disjoint(ways, reached)) reached.add(crossing);
        });
        if (reached.containsAll(CROSSINGS.keySet())) reached.add(SECOND_LOSS_WITH_GROWTH_AND_WRONG_CLOCKS);
    }

    static void findIn(Cluster cluster) {
        ClusterMap map = cluster.map();
        if (map.slots().shards() > cluster.plan.shards()) cluster.diary.reached.add(SLOTS_MOVED);
        if (map.present().size() < map.members().size()) cluster.diary.reached.add(NODE_REMOVED);
    }

    /** Notes the states that show in the end. The others are noted as they occur. */
    static void findIn(History history, Diary diary) {
        List<Transaction> feed = history.feed().stream().flatMap(List::stream).toList();
        List<Transaction> loans = feed.stream().filter(row -> row.type().equals("shortfall")).toList();
        List<Exchange> answered = history.exchanges().stream().filter(exchange -> !exchange.reply().unknown()).toList();
        Set<String> codes = answered.stream().map(exchange -> exchange.reply().code()).collect(Collectors.toSet());
        List<ListedException> exceptions = history.listings().stream()
                .flatMap(listing -> listing instanceof Listing.Exceptions all ? all.rows().stream() : Stream.empty())
                .toList();
        BiConsumer<Rare, Boolean> note = (state, reached) -> {
            if (reached) diary.reached.add(state);
        };
        note.accept(LOAN, !loans.isEmpty());
        note.accept(LOAN_DURING_A_DEBIT,
                loans.stream().anyMatch(loan -> answered.stream().anyMatch(exchange -> racesWith(loan, exchange))));
        note.accept(REPAYMENT, feed.stream().anyMatch(row -> row.type().equals("repayment")));
        note.accept(REFUSAL_FOR_FUNDS, codes.contains("insufficient_funds"));
        note.accept(KEY_REUSED, codes.contains("idempotency_key_reused"));
        note.accept(PARKED_FACT, answered.stream().anyMatch(exchange -> exchange.reply().status() == 202));
        note.accept(EXPIRED_HOLD,
                answered.stream().anyMatch(exchange -> exchange.operation() instanceof Operation.ReadHold
                        && exchange.reply().as(Views.Hold.class).status().equals("expired")));
        note.accept(WINDOW_ENDED, codes.contains("idempotency_key_expired"));
        note.accept(SECOND_CHARGE, exceptions.stream().anyMatch(row -> row.kind().equals("second_charge")));
        note.accept(OVERDUE, exceptions.stream().anyMatch(row -> row.kind().equals("pending_too_long")));
        note.accept(CLOSED_BY_ANOTHER,
                answered.stream().anyMatch(exchange -> exchange.operation() instanceof Operation.CloseException
                        && exchange.reply().succeeded() && exchange.reply().as(ListedException.class).alreadyClosed()));
        List<String> exceeded = exceptions.stream().filter(row -> row.kind().equals("excess"))
                .map(ListedException::subject).toList();
        note.accept(EXCESS_AFTER_A_CLOSED_ONE, Set.copyOf(exceeded).size() < exceeded.size());
        Set<String> unmatched = exceptions.stream().filter(row -> row.kind().equals("unmatched"))
                .map(ListedException::subject).collect(Collectors.toSet());
        note.accept(FACT_GIVEN_UP, answered.stream().anyMatch(exchange -> exchange.reply().succeeded()
                && exchange.operation() instanceof Operation.Pay pay && unmatched.contains(pay.key())));
    }

    private static boolean racesWith(Transaction loan, Exchange exchange) {
        String borrower = loan.entries().getLast().account();
        return exchange.operation() instanceof Operation.MultiLeg debit
                && debit.legs().stream().anyMatch(leg -> leg.amount() < 0 && leg.account().equals(borrower))
                && loan.time().isAfter(Machine.START.plusNanos(exchange.sent()))
                && loan.time().isBefore(Machine.START.plusNanos(exchange.answered()));
    }
}
