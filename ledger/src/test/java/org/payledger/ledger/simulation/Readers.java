package org.payledger.ledger.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Balance;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.Statement;
import org.payledger.ledger.model.Recorded;

/** Reads balances, snapshots and statements. What was read as of a time must still be true at the end. */
final class Readers {
    static final List<String> ACCOUNTS = Stream.of(Buyers.CUSTOMERS, Buyers.MERCHANTS,
            List.of("fees:USD", "funding:USD", "disputes:USD", "owed:shop", "owed:fees:USD")).flatMap(List::stream)
            .toList();

    private final World world;
    private final Clients clients;
    private final Truth truth;
    private final List<Runnable> finalChecks = new ArrayList<>();

    Readers(World world, Clients clients, Truth truth) {
        this.world = world;
        this.clients = clients;
        this.truth = truth;
    }

    void balance() {
        String account = anyAccount();
        int began = truth.now();
        clients.call(gateway -> gateway.account(account),
                view -> truth.checkRead(account, began, view.orElseThrow().balance().longValueExact()));
    }

    void snapshot() {
        int began = truth.now();
        int limit = world.random.nextInt(1, 20);
        clients.call(Gateway::snapshot, Clients.once(snapshot -> {
            assertThat(snapshot.totals()).allMatch(total -> total.net().signum() == 0);
            assertThat(truth.steps.subList(0, began)).allMatch(step -> step.recorded().time() <= snapshot.asOf()
                    || step.recorded().entries().isEmpty());
            clients.<Balance>pages((gateway, cursor) -> gateway.balances(snapshot.asOf(), cursor, limit), all -> {
                Map<String, Long> balances = new TreeMap<>(all.stream()
                        .collect(Collectors.toMap(Balance::id, balance -> balance.balance().longValueExact())));
                balances.forEach(truth::checkNotOverdrawn);
                assertThat(balances).containsKeys("ann", "bob", "cy", "di", "shop", "cafe");
                balances.values().removeIf(balance -> balance == 0);
                finalChecks.add(() -> assertThat(balances).isEqualTo(truth.balancesAt(snapshot.asOf())));
            });
        }));
    }

    void statement() {
        String account = anyAccount();
        int began = truth.now();
        long from = world.random.nextBoolean() ? 0 : truth.steps.get(world.random.nextInt(began)).recorded().time();
        int limit = world.random.nextInt(1, 12);
        clients.call(gateway -> gateway.statement(account, from, null, null, limit), Clients.once(found -> {
            Statement first = found.orElseThrow();
            truth.checkRead(account, began, first.closing().longValueExact());
            clients.<Recorded>pages((gateway, cursor) -> cursor == null
                    ? completedFuture(first.page())
                    : gateway.statement(account, null, null, cursor, limit)
                            .thenApply(next -> next.orElseThrow().page()),
                    all -> finalChecks.add(() -> checkStatement(account, Math.min(from, first.asOf()), first, all)));
        }));
    }

    void check() {
        finalChecks.forEach(Runnable::run);
    }

    private void checkStatement(String account, long from, Statement first, List<Recorded> all) {
        assertThat(all).as("statement of %s", account)
                .isEqualTo(truth.entries(account, first.asOf()).stream().filter(next -> next.time() > from).toList());
        assertThat(first.opening()).isEqualTo(truth.balancesAt(from).getOrDefault(account, 0L).longValue());
        assertThat(first.closing()).isEqualTo(truth.balancesAt(first.asOf()).getOrDefault(account, 0L).longValue());
    }

    private String anyAccount() {
        return ACCOUNTS.get(world.random.nextInt(ACCOUNTS.size()));
    }
}
