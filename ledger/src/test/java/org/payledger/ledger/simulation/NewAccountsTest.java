package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;

/** Accounts are created while their slots move. */
final class NewAccountsTest {
    private static final int SHARDS = 4;
    private static final long SPREAD_MICROS = 100_000;

    @Test
    void eachIsCreatedOnceAndFundedWhereItsFundingAccountLooks() {
        LongStream.range(0, 200).forEach(NewAccountsTest::run);
    }

    private static void run(long seed) {
        World world = new World(seed, LedgerRules.defaults(seed), SHARDS, 0);
        SplittableRandom random = world.random;
        Clients clients = new Clients(world);
        world.weather = Weather.random(random);
        Map<String, Long> expected = new TreeMap<>();
        for (int i = 0; i < 20; i++) {
            var account = new AccountDefinition("account" + i, AccountKind.CUSTOMER, "C" + i / 2, i + 1, 0);
            expected.put(account.id(), account.openingBalance());
            expected.merge("funding:" + account.currency(), -account.openingBalance(), Long::sum);
            world.scheduler.after(random.nextLong(SPREAD_MICROS),
                    () -> clients.call(gateway -> gateway.createAccount(account),
                            outcome -> assertThat(outcome).isInstanceOf(Outcome.Applied.class)));
        }
        for (int i = 0; i < 3; i++) {
            int from = random.nextInt(SlotMap.SLOTS);
            int to = random.nextInt(from + 1, SlotMap.SLOTS + 1);
            int target = random.nextInt(SHARDS);
            world.scheduler.after(random.nextLong(SPREAD_MICROS),
                    () -> clients.call(gateway -> gateway.moveSlots(from, to, target), _ -> {}));
        }
        world.pass(10 * SPREAD_MICROS);
        world.weather = Weather.CALM;
        assertThat(world.scheduler.runUntil(() -> clients.outstanding == 0, 60_000_000)).as("seed %d", seed).isTrue();

        Gateway gateway = world.newGateway();
        // A late message may begin another move, which is a janitor's to finish.
        world.pass(5_000_000);
        world.shards.forEach(shard -> new Janitor(gateway, world.shards.indexOf(shard)).run());
        world.pass(1_000_000);
        Map<String, Long> listed = new TreeMap<>();
        world.await(gateway.balances(null, null, 100)).data()
                .forEach(row -> listed.merge(row.id(), row.balance().longValueExact(), Long::sum));
        assertThat(listed).as("seed %d", seed).isEqualTo(expected);
    }
}
