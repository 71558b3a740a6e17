package org.payledger.tools.simulation;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.simulator.Machine;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Transaction;

/** States that the seeds must reach, since a check proves nothing about what never happens. */
enum Rare {
    LOAN, REPAYMENT, REFUSAL_FOR_FUNDS, EXPIRED_HOLD, PARKED_FACT, KEY_REUSED, REPLAY_OF_AN_UNKNOWN, HALT, REJOINING,
    MEMBERS_CHANGED, STATES_COMPARED,
    LOAN_DURING_A_DEBIT, SLOTS_MOVED, FACT_PARKED_DURING_A_MOVE, TWO_LEADERS, DAMAGE_FOUND, NODE_GIVEN_UP, NODE_REMOVED,
    QUORUM_FORCED, KEY_EXPIRED;

    /** The others are demanded of a thousand seeds. */
    static final Set<Rare> IN_A_FEW_SEEDS = EnumSet.range(LOAN, STATES_COMPARED);

    /** Notes the states that show in the end. The others are noted as they occur. */
    static void findIn(History history, Cluster cluster) {
        List<Transaction> feed = history.feed().stream().flatMap(List::stream).toList();
        List<Transaction> loans = feed.stream().filter(row -> row.type().equals("shortfall")).toList();
        List<Exchange> answered = history.exchanges().stream().filter(exchange -> !exchange.reply().unknown()).toList();
        Set<String> codes = answered.stream().map(exchange -> exchange.reply().code()).collect(Collectors.toSet());
        ClusterMap map = cluster.map();
        BiConsumer<Rare, Boolean> note = (state, reached) -> {
            if (reached) cluster.diary.reached.add(state);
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
        note.accept(SLOTS_MOVED, map.slots().shards() > cluster.plan.shards());
        note.accept(NODE_REMOVED, map.present().size() < map.members().size());
    }

    private static boolean racesWith(Transaction loan, Exchange exchange) {
        String borrower = loan.entries().getLast().account();
        return exchange.operation() instanceof Operation.MultiLeg debit
                && debit.legs().stream().anyMatch(leg -> leg.amount() < 0 && leg.account().equals(borrower))
                && loan.time().isAfter(Machine.START.plusNanos(exchange.sent()))
                && loan.time().isBefore(Machine.START.plusNanos(exchange.answered()));
    }
}
