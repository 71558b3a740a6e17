package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;

/** Sends keyed orders on few, small accounts, and checks what comes of each key. */
final class Buyers {
    static final String USD = "USD";
    static final List<String> CUSTOMERS = List.of("ann", "bob", "cy", "di");
    static final List<String> MERCHANTS = List.of("shop", "cafe");

    /** One body sent under a key. Its metadata names it, so that the journal shows whether it was executed. */
    private record Sent(String key, String name, Order order, int began, List<Outcome<Recorded>> answers) {}

    final List<Recorded> payments = new ArrayList<>();
    final List<Recorded> refunds = new ArrayList<>();
    final Map<TransactionId, String> paymentKeys = new HashMap<>();

    private final World world;
    private final Clients clients;
    private final Truth truth;
    private final SplittableRandom random;
    private final boolean keysExpire;
    private final List<Sent> sent = new ArrayList<>();
    private final Map<String, Integer> firstSent = new HashMap<>();
    private final List<Recorded> holds = new ArrayList<>();
    private final List<Recorded> reversible = new ArrayList<>();

    Buyers(World world, Clients clients, Truth truth, boolean keysExpire) {
        this.world = world;
        this.clients = clients;
        this.truth = truth;
        this.keysExpire = keysExpire;
        random = world.random;
    }

    /** A key that has been used, or soon may be. */
    String nearbyKey() {
        return key(random.nextInt(Math.max(0, sent.size() - 4), sent.size() + 4));
    }

    void sendNew() {
        sendNew(this::order);
    }

    /**
     * Pays out of a merchant many times at once, for more than it has. Each payout takes more from a customer, and so
     * runs on that customer's home, where the merchant's part must ask for rights. Some are sent twice.
     */
    void rush(String merchant) {
        long amount = Math.max(1, truth.balance(merchant) / random.nextInt(1, 6));
        String customer = pick(CUSTOMERS);
        long more = amount + 1;
        sendNew(name -> new Order.Transfer("funding:USD", customer, 12 * more, USD, name));
        for (int i = random.nextInt(2, 12); i > 0; i--) {
            world.scheduler.after(random.nextLong(20_000), () -> {
                sendNew(name -> new Order.Legs(List.of(new Leg(customer, USD, -more), new Leg(merchant, USD, -amount),
                        new Leg("funding:USD", USD, amount + more)), name));
                if (random.nextInt(3) == 0) send(sent.getLast());
            });
        }
    }

    private void sendNew(Function<Metadata, Order> order) {
        Metadata name = new Metadata(List.of(new Metadata.Label("name", "order " + sent.size())));
        String key = !sent.isEmpty() && random.nextInt(12) == 0 ? sent.getLast().key : key(sent.size());
        sent.add(new Sent(key, "order " + sent.size(), order.apply(name), truth.now(), new ArrayList<>()));
        firstSent.putIfAbsent(key, truth.now());
        send(sent.getLast());
    }

    void resend() {
        if (!sent.isEmpty()) send(pick(sent));
    }

    void check() {
        Map<String, List<Recorded>> executions = new HashMap<>();
        for (Truth.Step step : truth.steps) {
            executions.computeIfAbsent(name(step.recorded().cause()), _ -> new ArrayList<>()).add(step.recorded());
        }
        for (List<Sent> bodies : sent.stream().collect(Collectors.groupingBy(Sent::key)).values()) {
            long[] times = bodies.stream().flatMap(body -> executions.getOrDefault(body.name, List.of()).stream())
                    .mapToLong(Recorded::time).sorted().toArray();
            for (int i = 1; i < times.length; i++) {
                assertThat(times[i] - times[i - 1]).as("time between executions of %s", bodies)
                        .isGreaterThan(world.rules.retentionMicros());
            }
            if (!keysExpire) checkOneResult(bodies, executions);
        }
        assertThat(truth.steps.stream().map(Truth.Step::recorded).filter(next -> next.cause() instanceof Cause.Reversal)
                .map(reversal -> reversal.resolve(((Cause.Reversal) reversal.cause()).reverses())))
                .doesNotHaveDuplicates();
        Map<String, Integer> began = sent.stream().collect(Collectors.toMap(Sent::name, Sent::began));
        for (String account : Stream
                .concat(Stream.concat(CUSTOMERS.stream(), MERCHANTS.stream()), Stream.of("fees:USD")).toList()) {
            truth.checkAffordable(account,
                    recorded -> isForced(recorded, account) ? -1 : began.getOrDefault(name(recorded.cause()), -1));
        }
    }

    /** A refund needs only its merchant's funds. */
    private static boolean isForced(Recorded recorded, String account) {
        return recorded.cause() instanceof Cause.Refund && !MERCHANTS.contains(account);
    }

    private static void checkOneResult(List<Sent> bodies, Map<String, List<Recorded>> executions) {
        Set<Object> results = new HashSet<>();
        for (Sent body : bodies) {
            Set<Object> seen = new HashSet<>();
            for (Outcome<Recorded> answer : body.answers) {
                seen.add(answer instanceof Outcome.Applied<Recorded> applied
                        ? applied.value()
                        : ((Outcome.Refused<Recorded>) answer).refusal());
            }
            assertThat(seen).as("answers to %s", body).hasSize(1);
            if (!(body.order instanceof Order.Release)) {
                assertThat(executions.getOrDefault(body.name, List.of())).as("executions of %s", body)
                        .isEqualTo(seen.stream().filter(Recorded.class::isInstance).toList());
            }
            results.addAll(seen);
        }
        results.remove(Refusal.of(Refusal.Reason.IDEMPOTENCY_KEY_REUSED));
        assertThat(results).as("results of %s", bodies).hasSize(1);
    }

    private void send(Sent body) {
        clients.call(gateway -> gateway.submit(body.key, body.order), given -> {
            Outcome<Recorded> answer = world.linked(given);
            body.answers.add(answer);
            if (answer instanceof Outcome.Applied<Recorded>(Recorded recorded, _)) {
                assertThat(truth.steps).as("acknowledged").anyMatch(step -> step.recorded().equals(recorded));
                remember(body.key, recorded);
            } else if (answer instanceof Outcome.Refused<Recorded>(Refusal refusal, _)) {
                checkTrue(body, refusal);
            }
        });
    }

    private void checkTrue(Sent body, Refusal refusal) {
        String account = refusal.subject();
        if (refusal.reason() == Refusal.Reason.ACCOUNT_NOT_FOUND) assertThat(account).isEqualTo("nobody");
        if (!keysExpire) assertThat(refusal.reason()).isNotEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
        if (refusal.reason() != Refusal.Reason.INSUFFICIENT_FUNDS) return;
        long mostNeeded = switch (body.order) {
            case Order.Payment order -> order.amount();
            case Order.Transfer order -> order.amount();
            case Order.Hold order -> order.amount();
            case Order.Refund order -> order.amount();
            case Order.Legs order ->
                -order.legs().stream().filter(leg -> leg.account().equals(account)).mapToLong(Leg::amount).sum();
            case Order.Reversal order ->
                reversible.stream().filter(original -> original.id().equals(order.transaction()))
                        .findFirst().orElseThrow().transaction().entryOf(account).amount();
            case Order.Capture _,Order.Release _ -> Long.MIN_VALUE;
        };
        assertThat(truth.leastSpendable(account, firstSent.getOrDefault(body.key, 0)))
                .as("funds when refusing %s", body)
                .isLessThan(mostNeeded);
    }

    private void remember(String key, Recorded recorded) {
        switch (recorded.cause()) {
            case Cause.Payment _ -> {
                if (paymentKeys.put(recorded.id(), key) == null) payments.add(recorded);
            }
            case Cause.Refund _ -> refunds.add(recorded);
            case Cause.Hold _ -> holds.add(recorded);
            case Cause.Transfer _,Cause.Legs _ -> reversible.add(recorded);
            default -> {
            }
        }
    }

    private Order order(Metadata name) {
        long amount = random.nextLong(1, 100);
        String customer = pick(CUSTOMERS);
        String merchant = random.nextInt(30) == 0 ? "nobody" : pick(MERCHANTS);
        int kind = random.nextInt(20);
        if (kind < 2) return new Order.Transfer("funding:USD", customer, amount, USD, name);
        if (kind < 6) {
            // Often everything that the account has, which takes every last right of its span.
            String from = pick(List.of(merchant, merchant, "fees:USD", customer));
            long all = Math.max(1, truth.balance(from));
            return new Order.Transfer(from, "funding:USD", random.nextBoolean() ? all : amount, USD, name);
        }
        if (kind == 6) {
            return new Order.Legs(List.of(new Leg(customer, USD, -amount), new Leg(merchant, USD, -amount / 2 - 1),
                    new Leg("fees:USD", USD, amount + amount / 2 + 1)), name);
        }
        if (kind == 7) return new Order.Hold(customer, merchant, amount, USD, random.nextInt(1, 3), name);
        if (kind == 8 && !holds.isEmpty()) return new Order.Capture(pick(holds).id(), amount / 2 + 1, 1, name);
        if (kind == 9 && !holds.isEmpty()) return new Order.Release(pick(holds).id());
        if (kind == 10 && !reversible.isEmpty()) return new Order.Reversal(pick(reversible).id(), name);
        if (kind == 11 && !payments.isEmpty()) return new Order.Refund(pick(payments).id(), "", amount / 3 + 1, name);
        return new Order.Payment(customer, merchant, amount, random.nextLong(amount / 4 + 1), USD, name);
    }

    private static String key(int number) {
        return number % 3 == 0 ? "{" + CUSTOMERS.get(number % CUSTOMERS.size()) + "}" + number : "key-" + number;
    }

    private static String name(Cause cause) {
        Metadata metadata = switch (cause) {
            case Cause.Payment payment -> payment.metadata();
            case Cause.Transfer transfer -> transfer.metadata();
            case Cause.Legs legs -> legs.metadata();
            case Cause.Hold hold -> hold.metadata();
            case Cause.Refund refund -> refund.metadata();
            case Cause.Reversal reversal -> reversal.metadata();
            default -> Metadata.NONE;
        };
        return metadata.labels().isEmpty() ? "" : metadata.labels().getFirst().value();
    }

    <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
