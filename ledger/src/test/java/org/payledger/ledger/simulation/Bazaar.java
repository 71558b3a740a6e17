package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.TransactionId;

/** Payments, refunds, notices and payouts that race on a few split merchants and a fee account, all nearly empty. */
final class Bazaar {
    private static final String USD = "USD";
    private static final int SHOPPERS = 64;
    private static final int MERCHANTS = 6;

    private final StarvedCluster cluster;
    private final SplittableRandom random;
    private int keys;

    Bazaar(World world, StarvedCluster cluster) {
        this.cluster = cluster;
        random = world.random;
        Gateway gateway = world.newGateway();
        for (int i = 0; i < SHOPPERS; i++) {
            world.await(gateway.createAccount(new AccountDefinition("c" + i, AccountKind.CUSTOMER, USD, 1L << 40, 0)));
        }
        for (int i = 0; i < MERCHANTS; i++) {
            world.await(gateway.createAccount(new AccountDefinition("m" + i, AccountKind.MERCHANT, USD, 0, 0)));
        }
    }

    void setTerms(World world, PayoutTerms terms) {
        for (int i = 0; i < MERCHANTS; i++)
            world.await(world.newGateway().submit("t" + i, new Operation.SetTerms("m" + i, terms, Metadata.NONE)));
    }

    void story() {
        long amount = random.nextLong(1, 1000);
        switch (random.nextInt(6)) {
            case 0, 1 -> pay(amount, payment -> {
                for (int i = random.nextInt(1, 4); i > 0; i--) {
                    Fact fact = new Fact(List.of(Fact.Type.REFUND_SUCCEEDED, Fact.Type.DISPUTE_OPENED).get(i % 2),
                            "f" + i, 1 + amount / (1 + i));
                    cluster.call((gateway, wanted) -> gateway.notify(payment.id(), Notice.of(fact), wanted), _ -> {});
                }
            });
            case 2 -> pay(amount, payment -> {
                for (int i = 0; i < 3; i++) {
                    submit(new Operation.Refund(payment.id(), "", 1 + random.nextLong(amount), Metadata.NONE), _ -> {});
                }
            });
            case 3 -> payOut(random.nextInt(8) == 0 ? "fees:" + USD : merchant());
            case 4 -> submit(new Operation.Transfer(merchant(), shopper(), amount, USD, Metadata.NONE), _ -> {});
            default -> pay(amount, _ -> {});
        }
    }

    /** Many payments to one merchant, which is paid out by half; then all of them are refunded at once. */
    void refundRush(World world, int count) {
        List<Recorded> payments = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            submit(new Operation.Payment(shopper(), "m0", 100, 10, USD, Metadata.NONE), payments::add);
        }
        world.scheduler.runUntil(() -> cluster.unanswered == 0, 60_000_000);
        submit(new Operation.Transfer("m0", "funding:" + USD, 45L * count, USD, Metadata.NONE), _ -> {});
        submit(new Operation.Transfer("fees:" + USD, "funding:" + USD, 5L * count, USD, Metadata.NONE), _ -> {});
        world.scheduler.runUntil(() -> cluster.unanswered == 0, 60_000_000);
        payments.forEach(payment -> submit(new Operation.Refund(payment.id(), "", 100, Metadata.NONE), _ -> {}));
    }

    /** Card payments that each name 64 of so many sellers, who are paid out. Then a refund of each is reported at once. */
    void cartRush(World world, int carts, int sellers) {
        Gateway gateway = world.newGateway();
        List<String> ids = new ArrayList<>(IntStream.range(0, sellers).mapToObj(i -> "seller" + i).toList());
        ids.forEach(
                id -> world.await(gateway.createAccount(new AccountDefinition(id, AccountKind.MERCHANT, USD, 0, 0))));
        List<TransactionId> payments = new ArrayList<>();
        for (int i = 0; i < carts; i++) {
            Collections.shuffle(ids, random);
            var sale = new Operation.Sale(ids.stream().limit(64).map(id -> new Split(id, 100, 0)).toList(), true,
                    "acme",
                    null, USD, Metadata.NONE);
            payments.add(((Outcome.Applied<Recorded>) world.await(gateway.submit("cart" + i, sale))).value().id());
            world.await(gateway.notify(payments.getLast(), new Fact(Fact.Type.PAYMENT_SUCCEEDED, "", 0)));
        }
        for (String id : ids) {
            world.await(gateway.submit("out" + id,
                    new Operation.Transfer(id, "funding:" + USD, 1L << 40, USD, Metadata.NONE, IfShort.MOVE_LESS)));
        }
        Notice refund = Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 6400));
        payments.forEach(payment -> cluster.call((any, wanted) -> any.notify(payment, refund, wanted), _ -> {}));
    }

    /** Many transactions that each debit three merchants, whose funds are enough for half of them. */
    void legsRush(World world, int count) {
        for (int i = 0; i < 300; i++) {
            submit(new Operation.Payment(shopper(), "m" + i % MERCHANTS, count / 2, 0, USD, Metadata.NONE), _ -> {});
        }
        world.scheduler.runUntil(() -> cluster.unanswered == 0, 60_000_000);
        for (int i = 0; i < count; i++) {
            int first = random.nextInt(MERCHANTS);
            List<Leg> legs = new ArrayList<>(List.of(new Leg("funding:" + USD, USD, 300)));
            for (int leg = 0; leg < 3; leg++) {
                legs.add(new Leg("m" + (first + leg) % MERCHANTS, USD, -100));
            }
            submit(new Operation.Legs(legs, Metadata.NONE), _ -> {});
        }
    }

    /** Transactions that each debit most of what the same accounts hold. Each that is posted is followed by a top-up. */
    void wideRush(World world, int count, int width) {
        List<String> accounts = IntStream.range(0, width).mapToObj(i -> "wide" + i).toList();
        for (String id : accounts) {
            world.await(
                    cluster.anyGateway().createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, USD, 100, 0)));
        }
        for (int i = 0; i < count; i++) {
            submit(toEach(accounts, -60), _ -> submit(toEach(accounts, 60), _ -> {}));
        }
    }

    private Operation toEach(List<String> accounts, long amount) {
        List<Leg> legs = new ArrayList<>(accounts.stream().map(id -> new Leg(id, USD, amount)).toList());
        Collections.shuffle(legs, random);
        legs.add(new Leg("funding:" + USD, USD, -amount * accounts.size()));
        return new Operation.Legs(legs, Metadata.NONE);
    }

    private void payOut(String account) {
        cluster.call((gateway, _) -> gateway.account(account), view -> {
            long available = view.orElseThrow().available().longValueExact();
            for (int i = 1; i <= 2; i++) {
                submit(new Operation.Transfer(account, "funding:" + USD, Math.max(1, available / i), USD,
                        Metadata.NONE),
                        _ -> {});
            }
        });
    }

    private void pay(long amount, Consumer<Recorded> then) {
        submit(new Operation.Payment(shopper(), merchant(), amount, random.nextLong(amount / 4 + 1), USD,
                Metadata.NONE),
                then);
    }

    private void submit(Operation operation, Consumer<Recorded> whenApplied) {
        String key = "k" + keys++;
        cluster.call((gateway, wanted) -> gateway.submit(key, operation, wanted), outcome -> {
            if (outcome instanceof Outcome.Applied<Recorded> applied) whenApplied.accept(applied.value());
        });
    }

    private String shopper() {
        return "c" + random.nextInt(SHOPPERS);
    }

    private String merchant() {
        return "m" + random.nextInt(MERCHANTS);
    }
}
