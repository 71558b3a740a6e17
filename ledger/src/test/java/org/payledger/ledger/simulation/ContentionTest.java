package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;

/** A backlog of debits on nearly empty, split accounts, whose callers keep retrying, must drain. */
@Tag("slow")
final class ContentionTest {
    private static final int PAYMENTS = 1500;

    @ParameterizedTest
    @CsvSource({"1, 15, 100", "2, 3, 100", "3, 15, 800"})
    void aStarvedClusterClearsItsBacklogThoughCallersKeepGivingUp(long seed, int gateways, long delayMillis) {
        World world = new World(seed, LedgerRules.defaults(seed), 8, 0);
        StarvedCluster cluster = new StarvedCluster(world, gateways, 100, delayMillis * 1000);
        Bazaar bazaar = new Bazaar(world, cluster);
        for (int i = 0; i < 1500; i++) {
            world.scheduler.after(world.random.nextLong(10_000_000), bazaar::story);
        }
        world.pass(10_000_000);
        assertDrains(world, cluster, 90, 30);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 15"})
    void refundsDoNotEachKeepOneOfTheirTwoAccountsFromTheOthers(long seed, int gateways) {
        World world = new World(seed, LedgerRules.defaults(seed), 8, 0);
        StarvedCluster cluster = new StarvedCluster(world, gateways, 100, 100_000);
        new Bazaar(world, cluster).refundRush(world, 2000);
        assertDrains(world, cluster, 15, 15);
    }

    @Test
    void refundsOfPaidOutCartsDoNotTakeEachOthersLoans() {
        World world = new World(1, LedgerRules.defaults(1), 12, 0);
        StarvedCluster cluster = new StarvedCluster(world, 1, 20, 20_000);
        new Bazaar(world, cluster).cartRush(world, 500, 2000);
        assertDrains(world, cluster, 15, 1000);
    }

    @Test
    void transactionsThatEachDebitThreeContendedAccountsAllFinish() {
        World world = new World(1, LedgerRules.defaults(1), 8, 0);
        StarvedCluster cluster = new StarvedCluster(world, 3, 100, 100_000);
        new Bazaar(world, cluster).legsRush(world, 1000);
        assertDrains(world, cluster, 90, 100);
    }

    /** The limits are those that hold without terms. */
    @ParameterizedTest
    @ValueSource(ints = {200, 1000})
    void transactionsThatEachDebitThreeMerchantsWithTermsNeedFewCalls(int count) {
        assertDrainsUnderTerms(1, 3, count);
    }

    @Test
    void merchantsWithTermsThatRunOutNeedFewCallsFromSixGatewaysToo() {
        assertDrainsUnderTerms(3, 6, 1000);
    }

    private static void assertDrainsUnderTerms(long seed, int gateways, int count) {
        World world = new World(seed, LedgerRules.defaults(seed), 8, 0);
        StarvedCluster cluster = new StarvedCluster(world, gateways, 100, 100_000);
        Bazaar bazaar = new Bazaar(world, cluster);
        bazaar.setTerms(world, new PayoutTerms(0, 1, 9));
        bazaar.legsRush(world, count);
        assertDrains(world, cluster, 90, 100);
    }

    /** Without turns, the last rights of these accounts go round their shards for minutes. */
    @ParameterizedTest
    @CsvSource({"1, 32, 100, 20", "2, 32, 100, 20", "3, 32, 100, 20", "1, 8, 400, 30", "2, 8, 400, 30"})
    void theLastRightsOfSeveralAccountsReachOneTransaction(long seed, int shards, long delayMillis, int seconds) {
        World world = new World(seed, LedgerRules.defaults(seed), shards, 0);
        StarvedCluster cluster = new StarvedCluster(world, 15, 100, delayMillis * 1000);
        new Bazaar(world, cluster).legsRush(world, 1000);
        assertDrains(world, cluster, seconds, 100);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void transactionsThatEachDebitTwentyAccountsAllFinish(long seed) {
        World world = new World(seed, LedgerRules.defaults(seed), 6, 0);
        StarvedCluster cluster = new StarvedCluster(world, 6, 20, 100_000);
        new Bazaar(world, cluster).wideRush(world, 30, 20);
        assertDrains(world, cluster, 30, 2000);
    }

    private static void assertDrains(World world, StarvedCluster cluster, int seconds, int callsPerRequest) {
        world.scheduler.runUntil(() -> cluster.unanswered == 0, seconds * 1_000_000L);
        assertThat(cluster.unanswered).as("unanswered after %d s", seconds).isZero();
        assertThat(cluster.totalCalls()).as("%s", cluster.calls).isLessThan(callsPerRequest * cluster.requests);
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void refundsThatEachNeedRightsFromTwoAccountsAllFinish(long seed) {
        World world = new World(seed, LedgerRules.defaults(seed), 8, 0);
        Gateway gateway = world.newGateway();
        world.await(gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
        List<TransactionId> payments = new ArrayList<>();
        for (int i = 0; i < PAYMENTS; i++) {
            world.await(gateway.createAccount(new AccountDefinition("c" + i, AccountKind.CUSTOMER, "USD", 100, 0)));
            Outcome<Recorded> paid = world
                    .await(gateway.submit("pay" + i,
                            new Operation.Payment("c" + i, "shop", 100, 10, "USD", Metadata.NONE)));
            payments.add(((Outcome.Applied<Recorded>) paid).value().id());
        }
        world.await(
                gateway.submit("out",
                        new Operation.Transfer("shop", "funding:USD", 90L * PAYMENTS, "USD", Metadata.NONE)));
        world.await(gateway.submit("fees",
                new Operation.Transfer("fees:USD", "funding:USD", 10L * PAYMENTS, "USD", Metadata.NONE)));

        world.weather = new Weather(0, 0, 0, 20_000);
        Clients clients = new Clients(world);
        for (int i = 0; i < PAYMENTS; i++) {
            TransactionId payment = payments.get(i);
            String key = "refund" + i;
            Fact fact = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", world.random.nextLong(10, 101));
            boolean keyed = i % 3 == 0;
            world.scheduler.after(world.random.nextLong(1_000_000), () -> clients.call(any -> keyed
                    ? any.submit(key, new Operation.Refund(payment, "r", fact.amount(), Metadata.NONE))
                            .thenApply(_ -> true)
                    : any.notify(payment, fact).thenApply(_ -> true), _ -> {}));
        }
        world.pass(1_000_000);
        world.scheduler.runUntil(() -> clients.outstanding == 0, 20_000_000);
        assertThat(clients.outstanding).as("unanswered after 20 s").isZero();
    }
}
