package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;

/** Keys of every age move to added shards, and on from there. Each is sent again every day. */
final class AddedShardsKeysTest {
    private static final int PAYERS = 6;
    private static final long DAY_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofDays(1));
    private static final int KEPT_DAYS = 31;
    private static final int FORGOTTEN_DAYS = 33;

    private record Use(int day, TransactionId id) {}

    private final World world = new World(1, LedgerRules.defaults(1), 2, 2);
    private final Map<String, Use> uses = new HashMap<>();
    private Gateway gateway = world.newGateway();

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 31, 32})
    void aKeyIsReplayedForItsWholeLifeAndIsThenNew(int dayOfGrowth) {
        for (int payer = 0; payer < PAYERS; payer++)
            world.await(
                    gateway.createAccount(new AccountDefinition("c" + payer, AccountKind.CUSTOMER, "USD", 9999, 0)));
        world.await(gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
        for (int day = 0; day < dayOfGrowth + 45; day++) {
            if (day == dayOfGrowth) move(0, SlotMap.SLOTS / 2, 2);
            if (day == dayOfGrowth + 9) move(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3);
            for (int born = 0; born <= day; born += 4) {
                for (int payer = 0; payer < PAYERS; payer++)
                    send((payer % 3 == 0 ? "{c" + payer + "}" : payer + "-") + born, "c" + payer, day);
            }
            world.await(gateway.snapshot());
            world.age(DAY_MICROS + DAY_MICROS / 1000);
            world.await(gateway.snapshot());
        }
    }

    private void send(String key, String payer, int day) {
        var paid = (Outcome.Applied<Recorded>) world
                .await(gateway.submit(key, new Operation.Payment(payer, "shop", 1, 0, "USD", Metadata.NONE)));
        Use last = uses.get(key);
        boolean isNew = last == null || !last.id.equals(paid.value().id());
        assertThat(paid.replayed()).isEqualTo(!isNew);
        if (last != null && isNew) assertThat(day - last.day).as(key).isGreaterThan(KEPT_DAYS);
        if (last != null && !isNew) assertThat(day - last.day).as(key).isLessThan(FORGOTTEN_DAYS);
        if (isNew) uses.put(key, new Use(day, paid.value().id()));
    }

    private void move(int from, int to, int target) {
        world.await(gateway.moveSlots(from, to, target));
        world.adoptMove(from, to, target);
        gateway = world.newGateway();
    }
}
