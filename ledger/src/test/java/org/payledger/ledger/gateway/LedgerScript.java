package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.accounts.AccountView;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.simulation.World;

/** A calm ledger of four shards, for tests that tell a story. */
abstract class LedgerScript {
    static final long DAY = 86_400_000_000L;
    static final String USD = "USD";

    final World world = new World(1, LedgerRules.defaults(1), 4, 0);
    final Gateway gateway = world.newGateway();
    private int keys;

    /** A name that starts with a prefix and whose home is the given shard. */
    static String on(int shard, String prefix) {
        return first(prefix, name -> SlotMap.even(4).shardOf(SlotMap.slotOf(name)) == shard);
    }

    static String keyOn(int shard) {
        return first("key", key -> SlotMap.even(4).shardOf(KeyHash.of(Hashes.sha256(), key).slot()) == shard);
    }

    String customer(int shard, long balance) {
        return create(on(shard, "customer"), AccountKind.CUSTOMER, USD, balance, 0);
    }

    String merchant(int shard) {
        return create(on(shard, "merchant"), AccountKind.MERCHANT, USD, 0, 0);
    }

    String create(String id, AccountKind kind, String currency, long balance, long limit) {
        world.await(gateway.createAccount(new AccountDefinition(id, kind, currency, balance, limit)));
        return id;
    }

    static Operation payment(String customer, String merchant, long amount, long fee) {
        return new Operation.Payment(customer, merchant, amount, fee, USD, Metadata.NONE);
    }

    static Operation transfer(String from, String to, long amount) {
        return new Operation.Transfer(from, to, amount, USD, Metadata.NONE);
    }

    Outcome<Recorded> submit(String key, Operation operation) {
        return world.linked(world.await(gateway.submit(key, operation)));
    }

    Outcome<Recorded> submit(Operation operation) {
        return submit("new-" + keys++, operation);
    }

    Recorded applied(Operation operation) {
        return value(submit(operation));
    }

    static Recorded value(Outcome<Recorded> outcome) {
        assertThat(outcome).isInstanceOf(Outcome.Applied.class);
        return ((Outcome.Applied<Recorded>) outcome).value();
    }

    static Refusal.Reason reason(Outcome<?> outcome) {
        assertThat(outcome).isInstanceOf(Outcome.Refused.class);
        return ((Outcome.Refused<?>) outcome).refusal().reason();
    }

    Delivery notify(Recorded payment, Fact.Type type, String id, long amount) {
        return world.await(gateway.notify(payment.id(), new Fact(type, id, amount)));
    }

    AccountView account(String id) {
        return world.await(gateway.account(id)).orElseThrow();
    }

    long balance(String id) {
        return account(id).balance().longValueExact();
    }

    List<Case.Kind> openCases() {
        return world.await(gateway.cases(true, null, 100)).data().stream().map(listed -> listed.raised().kind())
                .toList();
    }

    /** Every row of a listing. */
    <T> List<T> all(Function<@Nullable String, CompletableFuture<Page<T>>> listing) {
        List<T> rows = new ArrayList<>();
        String cursor = null;
        do {
            Page<T> page = world.await(listing.apply(cursor));
            rows.addAll(page.data());
            cursor = page.nextCursor();
        } while (cursor != null);
        return rows;
    }

    /** Lets time pass, then runs every janitor often enough to go round. */
    void sweepAfter(long micros) {
        if (micros > DAY) world.startShards();
        world.pass(micros);
        List<Janitor> janitors = IntStream.range(0, 4).mapToObj(shard -> new Janitor(gateway, shard)).toList();
        for (int round = 0; round < 6; round++) {
            janitors.forEach(Janitor::run);
            if (round == 1) Janitor.forgetKeys(gateway);
            world.pass(1_000_000);
        }
    }

    private static String first(String prefix, Predicate<String> wanted) {
        return IntStream.range(0, 1000).mapToObj(i -> prefix + i).filter(wanted).findFirst().orElseThrow();
    }
}
