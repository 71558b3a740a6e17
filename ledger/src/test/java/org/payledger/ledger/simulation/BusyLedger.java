package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;

/**
 * Fills shards' logs with every kind of command, under faults, for tests that apply those logs again. It judges no answer:
 * the model in {@code tools} does that.
 */
final class BusyLedger {
    static final String USD = "USD";
    static final List<String> CUSTOMERS = List.of("ann", "bob", "cy", "di");
    static final List<String> MERCHANTS = List.of("shop", "cafe");
    private static final long SECOND = 1_000_000;
    private static final long DAY = 86_400 * SECOND;

    private final World world;
    private final SplittableRandom random;
    private final Clients clients;
    private final boolean mending;
    private final List<TransactionId> payments = new ArrayList<>();
    private final List<TransactionId> holds = new ArrayList<>();
    private final List<TransactionId> reversible = new ArrayList<>();
    private int keys;

    private BusyLedger(long seed) {
        random = new SplittableRandom(seed);
        boolean keysExpire = random.nextInt(4) == 0;
        var rules = new LedgerRules(seed, keysExpire ? SECOND / 2 : DAY, keysExpire ? SECOND : DAY,
                random.nextBoolean() ? SECOND : DAY, random.nextBoolean() ? random.nextLong(1, SECOND / 2) : DAY);
        world = new World(random.nextLong(), rules, random.nextInt(1, 5), random.nextInt(3));
        clients = new Clients(world);
        mending = random.nextInt(8) == 0;
    }

    static World after(long seed) {
        return new BusyLedger(seed).run();
    }

    private World run() {
        Gateway gateway = world.newGateway();
        for (String id : CUSTOMERS) {
            world.await(gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, USD,
                    random.nextLong(1, 600), random.nextInt(2) * 50L)));
        }
        for (String id : MERCHANTS)
            world.await(gateway.createAccount(new AccountDefinition(id, AccountKind.MERCHANT, USD, 0, 0)));
        for (int shard = 0; shard < world.shards.size(); shard++)
            sweep(shard);
        world.weather = Weather.random(random);
        long duration = random.nextLong(SECOND / 50, 2 * SECOND);
        for (int left = random.nextInt(20, 100); left > 0; left--)
            world.scheduler.after(random.nextLong(duration), random.nextInt(4) == 0 ? this::report : this::operation);
        for (int left = random.nextInt(10); left > 0; left--)
            world.scheduler.after(random.nextLong(duration), this::disturb);
        world.pass(duration + random.nextLong(SECOND));
        world.weather = Weather.CALM;
        world.pass(9 * SECOND);
        return world;
    }

    private void operation() {
        String key = key(random.nextInt(12) == 0 ? keys : ++keys);
        Operation operation = newOperation();
        clients.call(gateway -> gateway.submit(key, operation), outcome -> {
            if (!(outcome instanceof Outcome.Applied<Recorded>(Recorded made, _))) return;
            switch (made.cause()) {
                case Cause.Payment _ -> payments.add(made.id());
                case Cause.Hold _ -> holds.add(made.id());
                default -> reversible.add(made.id());
            }
        });
    }

    private Operation newOperation() {
        long amount = random.nextLong(1, 100);
        String customer = pick(CUSTOMERS);
        String merchant = random.nextInt(30) == 0 ? "nobody" : pick(MERCHANTS);
        Metadata none = Metadata.NONE;
        int kind = random.nextInt(20);
        if (kind < 2) return new Operation.Transfer("funding:USD", customer, amount, USD, none);
        if (kind < 6)
            return new Operation.Transfer(pick(List.of(merchant, "fees:USD")), "funding:USD", amount, USD, none);
        if (kind == 6) {
            return new Operation.Legs(List.of(new Leg(customer, USD, -amount), new Leg(merchant, USD, -amount / 2 - 1),
                    new Leg("fees:USD", USD, amount + amount / 2 + 1)), none);
        }
        if (kind == 7) return new Operation.Hold(customer, merchant, amount, USD, random.nextInt(1, 3), none);
        if (kind == 8 && !holds.isEmpty()) return new Operation.Capture(pick(holds), amount / 2 + 1, 1, none);
        if (kind == 9 && !holds.isEmpty()) return new Operation.Release(pick(holds));
        if (kind == 10 && !reversible.isEmpty()) return new Operation.Reversal(pick(reversible), none);
        if (kind == 11 && !payments.isEmpty()) return new Operation.Refund(pick(payments), "", amount / 3 + 1, none);
        return new Operation.Payment(customer, merchant, amount, random.nextLong(amount / 4 + 1), USD, none);
    }

    private void report() {
        Fact.Type type = pick(List.of(Fact.Type.values()));
        Fact fact = type.isPayment()
                ? new Fact(type, "", 0)
                : new Fact(type, "x" + random.nextInt(2), random.nextLong(1, 60));
        if (payments.isEmpty() || random.nextInt(3) == 0) {
            String key = key(keys + random.nextInt(-4, 4));
            clients.call(gateway -> gateway.notifyByKey(key, fact), _ -> {});
            return;
        }
        Notice notice = type.isRefund() && random.nextBoolean()
                ? new Notice.Refund(new Charge("", "charge", USD, 0, 0, 0, true), fact, "", 0)
                : Notice.of(fact);
        TransactionId payment = pick(payments);
        clients.call(gateway -> gateway.notify(payment, notice, () -> true), _ -> {});
    }

    private void disturb() {
        int shard = random.nextInt(world.shards.size());
        int from = random.nextInt(SlotMap.SLOTS);
        int to = random.nextInt(from + 1, SlotMap.SLOTS + 1);
        switch (random.nextInt(5)) {
            case 0 -> clients.crashNode();
            case 1 -> world.shards.get(shard).changeLeader(random.nextLong(-2 * SECOND, 2 * SECOND));
            case 2 -> world.setDate(shard, random.nextLong(random.nextBoolean() ? SECOND : 10 * DAY));
            default -> clients.call(gateway -> gateway.moveSlots(from, to, shard), _ -> {
                world.adoptMove(from, to, shard);
                clients.anyNode().knownMap = world.map;
            });
        }
    }

    private void sweep(int shard) {
        var janitor = new Janitor(clients.anyNode().gateway, shard);
        if (mending) janitor.noteForcedQuorums(1);
        janitor.run();
        world.scheduler.after(random.nextLong(SECOND), () -> sweep(shard));
    }

    private static String key(int number) {
        return number % 3 == 0 ? "{" + CUSTOMERS.get(number & 3) + "}" + number : "key-" + number;
    }

    private <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
