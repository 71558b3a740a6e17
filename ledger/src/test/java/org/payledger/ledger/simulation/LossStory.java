package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.AccountView;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** One seed's ledger, whose shards lose the ends of their logs, and the checks of what the mendings leave. */
abstract class LossStory {
    static final long SECOND = 1_000_000;
    static final long DAY = 86_400 * SECOND;
    static final int SLOTS_PER_MOVE = SlotMap.SLOTS / 8;
    static final String USD = BusyLedger.USD;

    final World world;
    final int shards;
    final SplittableRandom random;
    final List<Recorded> payments = new ArrayList<>();
    final Map<String, Operation> sent = new LinkedHashMap<>();
    /** What else was sent under some of those keys. */
    final Map<String, Operation> otherBodies = new TreeMap<>();
    World.Node node;
    Gateway gateway;
    List<Janitor> janitors;
    /** Whether some requests are refunds, and some keys have a tag, which may be none of their accounts. */
    boolean refunding;

    LossStory(World world) {
        this.world = world;
        shards = world.shards.size();
        random = world.random;
        startNode();
    }

    final void startNode() {
        node = world.new Node();
        gateway = node.gateway;
        janitors = IntStream.range(0, shards).mapToObj(shard -> new Janitor(gateway, shard)).toList();
    }

    /** An account whose creation was lost is opened again, even if it has come back with its other entries. */
    void openAccounts() {
        Stream.concat(
                BusyLedger.CUSTOMERS.stream().map(id -> new AccountDefinition(id, AccountKind.CUSTOMER, USD, 500, 0)),
                BusyLedger.MERCHANTS.stream().map(id -> new AccountDefinition(id, AccountKind.MERCHANT, USD, 0, 0)))
                .forEach(account -> assertThat(world.await(gateway.createAccount(account)))
                        .isInstanceOf(Outcome.Applied.class));
    }

    /** The backup is taken at any point of the mending, and nothing of the old cluster outlives it. */
    void restore(RuleVersion by) {
        for (int rounds = random.nextInt(3); rounds > 0; rounds--) {
            janitors.forEach(Janitor::run);
            world.pass(random.nextLong(60_000));
        }
        // A backup first writes to every shard, for its time.
        IntStream.range(0, shards).forEach(shard -> world.send(shard, new Command.Tick()));
        node.crashed = true;
        world.pass(SECOND);
        world.shards.forEach(SimulatedShard::restore);
        world.follow(by);
        startNode();
    }

    void sweep(int rounds) {
        for (int round = 0; round < rounds; round++) {
            IntStream.range(0, shards).forEach(shard -> world.shards.get(shard).inform(janitors.get(shard)));
            janitors.forEach(Janitor::run);
            world.pass(SECOND);
        }
    }

    void check() {
        for (int slot = 0; slot < SlotMap.SLOTS; slot += SLOTS_PER_MOVE / 2) {
            assertThat(ownersOf(slot)).as("the owners of slot " + slot).isOne();
        }
        Map<String, Long> balances = balances();
        balances.forEach((id, balance) -> assertThat(account(id).balance().longValueExact()).as(id)
                .isEqualTo(balance));
        balances.keySet().stream().filter(id -> !id.contains(":"))
                .forEach(id -> assertThat(account(id).owed().longValueExact()).as("the debt of " + id)
                        .isEqualTo(-balances.getOrDefault("owed:" + id, 0L)));
        balances.keySet().stream().filter(id -> !id.startsWith("funding:") && !id.startsWith("owed:"))
                .forEach(id -> {
                    assertThat(balances.get(id)).as(id).isGreaterThanOrEqualTo(-account(id).definition().creditLimit());
                    long available = account(id).available().longValueExact();
                    assertThat(payOut(id, Math.max(1, available + 1))).as(id).isInstanceOf(Outcome.Refused.class);
                    if (available > 0 && !BusyLedger.CUSTOMERS.contains(id)) {
                        assertThat(payOut(id, available)).as(id).isInstanceOf(Outcome.Applied.class);
                    }
                });
    }

    /** Once every request has been sent again, each payment and transfer is the result of a key of its own. */
    void checkKeys() {
        Set<Recorded> results = new HashSet<>();
        sent.forEach((key, operation) -> {
            List<Recorded> made = Stream.concat(Stream.of(operation), Stream.ofNullable(otherBodies.get(key)))
                    .map(body -> decided(key, body)).filter(Outcome.Applied.class::isInstance)
                    .map(applied -> ((Outcome.Applied<Recorded>) applied).value()).toList();
            assertThat(made).as(key).hasSizeLessThan(2);
            results.addAll(made);
        });
        assertThat(transactions().filter(LossStory::isKeyed).map(Transaction::cause))
                .containsExactlyInAnyOrderElementsOf(results.stream().map(Recorded::cause).toList());
    }

    void checkOpenings(List<String> others) {
        assertThat(transactions().filter(made -> made.cause() instanceof Cause.Opening)
                .map(opening -> opening.entries().getLast().account())).doesNotHaveDuplicates()
                .containsAll(Stream.concat(BusyLedger.CUSTOMERS.stream(), others.stream()).toList());
    }

    Stream<Transaction> transactions() {
        return world.shards.stream().flatMap(shard -> LongStream.rangeClosed(1, shard.store.lastPosition())
                .mapToObj(position -> ShortRecords.read(shard.store::read, position)));
    }

    Map<String, Long> balances() {
        Map<String, Long> balances = new TreeMap<>();
        transactions().flatMap(made -> made.entries().stream())
                .forEach(entry -> balances.merge(entry.account(), entry.amount(), Long::sum));
        return balances;
    }

    static boolean isKeyed(Transaction made) {
        return made.cause() instanceof Cause.Payment || made.cause() instanceof Cause.Transfer
                || made.cause() instanceof Cause.Refund || made.cause() instanceof Cause.Legs
                || made.cause() instanceof Cause.Hold;
    }

    boolean isListed(String text) {
        return IntStream.range(0, shards).anyMatch(shard -> world
                .ask(shard, new Query.Cases(true, Case.Rank.BEFORE_ALL, 1000)).toString().contains(text));
    }

    long ownersOf(int slot) {
        return IntStream.range(0, shards).filter(shard -> !(world.ask(shard,
                new Query.Homes(slot, "", slot + 1, 0, 1)) instanceof Reply.Moved)).count();
    }

    AccountView account(String id) {
        return world.await(gateway.account(id)).orElseThrow();
    }

    Outcome<Recorded> payOut(String id, long amount) {
        return submit(new Operation.Transfer(id, "funding:USD", amount, USD, label()));
    }

    /** If the answer asks for the end of the resending, the operator ends it. The next answer must be final. */
    Outcome<Recorded> decided(String key, Operation operation) {
        try {
            return world.await(gateway.submit(key, operation));
        } catch (Unavailable putOff) {
            assertThat(putOff).hasMessageContaining("cluster end-resending");
            assertThat(world.await(gateway.endResending())).isTrue();
            Outcome<Recorded> outcome = world.await(gateway.submit(key, operation));
            assertThat(outcome).as("only a refusal is put off").isInstanceOf(Outcome.Refused.class);
            return outcome;
        }
    }

    Outcome<Recorded> submit(Operation operation) {
        return decided(remember(operation), operation);
    }

    String remember(Operation operation) {
        String tag = refunding
                ? pick(List.of("", "{" + pick(BusyLedger.MERCHANTS) + "}", "{b" + sent.size() + "}"))
                : "";
        String key = tag + "key-" + sent.size();
        sent.put(key, operation);
        return key;
    }

    /** Sets the next operation apart from all others. */
    Metadata label() {
        return new Metadata(List.of(new Metadata.Label("order", "" + sent.size())));
    }

    <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
