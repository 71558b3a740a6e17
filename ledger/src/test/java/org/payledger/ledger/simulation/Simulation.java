package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.AccountView;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

/** One seeded run: set up, load and faults together, healing, and then the final checks. */
final class Simulation {
    private static final long SECOND = 1_000_000;
    private static final long HEALING_MICROS = 60 * SECOND;

    final World world;
    final Truth truth;

    private final SplittableRandom random;
    private final SplittableRandom dates;
    private final boolean needlessMending;
    private final boolean keysExpire;
    private final Clients clients;
    private final Buyers buyers;
    private final Notifications notifications;
    private final Readers readers;
    private final Janitor[] janitors;
    private final long maxSkewMicros;
    private boolean sweeping = true;

    Simulation(long seed) {
        SplittableRandom setup = new SplittableRandom(seed);
        keysExpire = setup.nextInt(4) == 0;
        long day = 86_400 * SECOND;
        LedgerRules rules = new LedgerRules(seed, keysExpire ? SECOND / 2 : day, keysExpire ? SECOND : day,
                setup.nextBoolean() ? SECOND : day, setup.nextBoolean() ? setup.nextLong(1, SECOND / 2) : day);
        world = new World(setup.nextLong(), rules, setup.nextInt(1, 5), setup.nextInt(3));
        random = world.random;
        dates = setup.split();
        needlessMending = setup.nextInt(8) == 0;
        maxSkewMicros = random.nextBoolean() ? 1000 : 2 * SECOND;
        truth = new Truth(world);
        world.wideParts = 1 + (int) (seed & 3);
        clients = new Clients(world);
        world.sweeper = () -> clients.nodes.getFirst().gateway;
        buyers = new Buyers(world, clients, truth, keysExpire);
        notifications = new Notifications(world, clients, truth, buyers);
        readers = new Readers(world, clients, truth);
        janitors = new Janitor[world.shards.size()];
    }

    void run() {
        Gateway gateway = world.newGateway();
        for (String id : Stream.concat(Buyers.CUSTOMERS.stream(), Buyers.MERCHANTS.stream()).toList()) {
            boolean customer = Buyers.CUSTOMERS.contains(id);
            long limit = random.nextInt(4) == 0 ? 50 : 0;
            truth.limits.put(id, limit);
            world.await(gateway.createAccount(new AccountDefinition(id,
                    customer ? AccountKind.CUSTOMER : AccountKind.MERCHANT, Buyers.USD,
                    customer ? random.nextLong(1, 600) : 0, limit)));
        }
        for (int shard = 0; shard < janitors.length; shard++) {
            sweep(shard);
        }

        world.weather = Weather.random(random);
        long duration = random.nextLong(SECOND / 50, 2 * SECOND);
        int steps = random.nextInt(50) == 0 ? 400 : random.nextInt(20, 100);
        for (int i = 0; i < steps; i++) {
            world.scheduler.after(random.nextLong(duration), this::act);
        }
        for (int i = random.nextInt(10); i > 0; i--) {
            world.scheduler.after(random.nextLong(duration), this::disturb);
        }
        if (!keysExpire && dates.nextInt(4) == 0) jumpDates(duration);
        world.pass(duration + random.nextLong(SECOND));

        world.weather = Weather.CALM;
        world.shards.forEach(shard -> shard.reachable = true);
        assertThat(world.scheduler.runUntil(() -> clients.outstanding == 0, HEALING_MICROS)).as("progress").isTrue();
        // Long enough for the latest frame to arrive, and for the janitors to act on it.
        world.pass(9 * SECOND);
        sweeping = false;
        check(gateway);
    }

    private void act() {
        int choice = random.nextInt(100);
        if (choice < 4 && !buyers.payments.isEmpty()) {
            runOnMerchant();
        } else if (choice < 52) {
            buyers.sendNew();
        } else if (choice < 60) {
            buyers.resend();
        } else if (choice < 80) {
            notifications.send();
        } else if (choice < 83) {
            notifications.lookUp();
        } else if (choice < 95) {
            readers.balance();
        } else if (choice < 97) {
            readers.snapshot();
        } else {
            readers.statement();
        }
    }

    /** A merchant's payouts race with the failures of its payments, each of which is reported twice. */
    private void runOnMerchant() {
        String merchant = PaymentTerms.of(buyers.pick(buyers.payments)).merchant();
        buyers.rush(merchant);
        for (Recorded payment : buyers.payments) {
            if (!PaymentTerms.of(payment).merchant().equals(merchant) || random.nextBoolean()) continue;
            for (int copy = 0; copy < 2; copy++) {
                world.scheduler.after(random.nextLong(40_000),
                        () -> notifications.send(payment.id(), new Fact(Fact.Type.PAYMENT_FAILED, "", 0)));
            }
        }
    }

    private void disturb() {
        int number = random.nextInt(world.shards.size());
        SimulatedShard shard = world.shards.get(number);
        switch (random.nextInt(5)) {
            case 0 -> clients.crashNode();
            case 1 -> {
                shard.changeLeader(random.nextLong(-maxSkewMicros, maxSkewMicros));
                janitors[number] = new Janitor(clients.anyNode().gateway, number);
            }
            case 2 -> {
                shard.reachable = false;
                world.scheduler.after(random.nextLong(SECOND), () -> shard.reachable = true);
            }
            default -> moveSlots(number);
        }
    }

    /** One shard's clocks or all of them go up to a year wrong, either way, and may come back. Where ledger time would not follow, an operator may wrongly make it. No key may expire. */
    private void jumpDates(long duration) {
        long year = 365 * 86_400 * SECOND;
        for (int i = dates.nextInt(1, 4); i > 0; i--) {
            long offset = dates.nextInt(4) == 0 ? 0 : dates.nextLong(-year / 4, year) / (dates.nextBoolean() ? 1 : 60);
            boolean advanced = dates.nextBoolean();
            List<SimulatedShard> shards = dates.nextBoolean()
                    ? world.shards
                    : List.of(world.shards.get(dates.nextInt(world.shards.size())));
            world.scheduler.after(dates.nextLong(duration), () -> {
                shards.forEach(shard -> shard.jumpMicros = offset);
                if (advanced) clients.anyNode().gateway.advanceTime(shards.getFirst().date());
            });
        }
    }

    /** Nodes learn of a move late, or never. */
    private void moveSlots(int target) {
        int from = random.nextInt(SlotMap.SLOTS);
        int to = random.nextInt(from + 1, SlotMap.SLOTS + 1);
        clients.call(gateway -> gateway.moveSlots(from, to, target), _ -> {
            world.adoptMove(from, to, target);
            clients.anyNode().knownMap = world.map;
        });
    }

    private void sweep(int shard) {
        if (!sweeping) return;
        // A janitor on a crashed node would wait for ever, so each is replaced now and then.
        boolean calm = world.weather.equals(Weather.CALM);
        if (janitors[shard] == null || random.nextInt(4) == 0 || (calm && world.scheduler.now() / SECOND % 4 == 0)) {
            janitors[shard] = new Janitor(clients.anyNode().gateway, shard);
        }
        // Mending must do no harm where nothing was lost, whatever it races with.
        if (needlessMending) janitors[shard].noteForcedQuorums((int) (world.scheduler.now() / (SECOND / 2)));
        janitors[shard].run();
        world.scheduler.after(calm ? random.nextLong(SECOND / 4, SECOND) : random.nextLong(SECOND / 4),
                () -> sweep(shard));
    }

    private void check(Gateway gateway) {
        buyers.check();
        notifications.check(gateway, keysExpire);
        readers.check();
        world.pass(SECOND);
        // Clocks here may differ by more than a key's window, which would rightly expire the payouts below.
        world.await(gateway.snapshot());
        for (String id : Readers.ACCOUNTS) {
            AccountView view = world.await(gateway.account(id)).orElseThrow();
            assertThat(view.balance()).as("balance of %s", id).isEqualTo(truth.balance(id));
            assertThat(view.held()).as("held by %s", id).isEqualTo(truth.held(id));
            assertThat(view.owed()).as("owed by %s", id).isEqualTo(-truth.balance("owed:" + id));
            if (view.definition().kind().unlimited() || id.startsWith("disputes:")) continue;
            if (view.owed().signum() > 0) {
                assertThat(view.available()).as("%s has repaid what it can", id).isEqualTo(view.owed().negate());
            }
            checkSpendsExactly(gateway, id, view.available().longValueExact());
        }
        for (SimulatedShard shard : world.shards) {
            assertThat(contents(shard.follower())).as("a follower's store").isEqualTo(contents(shard.store));
        }
    }

    /** No right has been lost or made. */
    private void checkSpendsExactly(Gateway gateway, String id, long available) {
        assertThat(payOut(gateway, id, Math.max(1, available + 1), "over")).isInstanceOf(Outcome.Refused.class);
        if (available > 0) assertThat(payOut(gateway, id, available, "all")).isInstanceOf(Outcome.Applied.class);
    }

    private Outcome<Recorded> payOut(Gateway gateway, String id, long amount, String name) {
        return world.await(
                gateway.submit(name + id, new Order.Transfer(id, "funding:USD", amount, Buyers.USD, Metadata.NONE)));
    }

    private static List<ByteBuffer> contents(MemoryStore store) {
        List<ByteBuffer> contents = new ArrayList<>();
        for (Table table : Table.values()) {
            store.scan(table, new byte[0],
                    (key, value) -> contents.add(ByteBuffer.wrap(key)) && contents.add(ByteBuffer.wrap(value)));
        }
        for (long position = 1; position <= store.lastPosition(); position++) {
            contents.add(ByteBuffer.wrap(store.read(position)));
        }
        return contents;
    }
}
