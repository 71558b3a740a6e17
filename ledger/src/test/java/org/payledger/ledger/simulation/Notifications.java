package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.payledger.ledger.gateway.Delivery;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;

/** Sends facts by id and by key, early and late, and checks that each payment ends as its facts say. */
final class Notifications {
    private final World world;
    private final Clients clients;
    private final Truth truth;
    private final Buyers buyers;
    private final Map<TransactionId, List<Fact>> byId = new HashMap<>();
    private final Map<String, List<Fact>> byKey = new HashMap<>();

    Notifications(World world, Clients clients, Truth truth, Buyers buyers) {
        this.world = world;
        this.clients = clients;
        this.truth = truth;
        this.buyers = buyers;
    }

    void send() {
        SplittableRandom random = world.random;
        Fact.Type type = buyers.pick(List.of(Fact.Type.values()));
        Fact fact = type.isPayment()
                ? new Fact(type, "", 0)
                : new Fact(type, "x" + random.nextInt(2), random.nextLong(1, 60));
        if (type.isRefund() && !buyers.refunds.isEmpty() && fact.amount() % 2 == 0) {
            confirm(buyers.refunds.get((int) fact.amount() / 2 % buyers.refunds.size()), fact);
        } else if (buyers.payments.isEmpty() || random.nextInt(3) == 0) {
            String key = buyers.nearbyKey();
            clients.call(gateway -> gateway.notifyByKey(key, fact), _ -> add(byKey, key, fact));
        } else {
            send(buyers.pick(buyers.payments).id(), fact);
        }
    }

    /** The processor's notice of a keyed refund, under the ledger's id or its own. */
    private void confirm(Recorded recorded, Fact drawn) {
        Cause.Refund refund = (Cause.Refund) recorded.cause();
        String id = drawn.amount() % 3 == 0 ? refund.refund() : "their-" + recorded.position();
        send(recorded.resolve(refund.payment()), new Fact(drawn.type(), id, refund.amount()));
    }

    void send(TransactionId id, Fact fact) {
        clients.call(gateway -> gateway.notify(id, fact), delivery -> {
            assertThat(delivery).isEqualTo(Delivery.APPLIED);
            add(byId, id, fact);
        });
    }

    /** A look-up holds every fact that was acknowledged before it began. */
    void lookUp() {
        if (buyers.payments.isEmpty()) return;
        TransactionId id = buyers.pick(buyers.payments).id();
        List<Fact> before = List.copyOf(byId.getOrDefault(id, List.of()));
        clients.call(gateway -> gateway.find(id), found -> {
            Facts facts = found.orElseThrow().facts();
            assertThat(before).allMatch(fact -> facts.join(fact).equals(facts));
        });
    }

    void check(Gateway gateway, boolean keysExpire) {
        for (Recorded payment : buyers.payments) {
            List<Fact> facts = new ArrayList<>(byId.getOrDefault(payment.id(), List.of()));
            List<Cause> causes = new ArrayList<>();
            Map<String, Long> net = new TreeMap<>();
            for (Truth.Step step : truth.steps) {
                Recorded next = step.recorded();
                boolean about = next.equals(payment);
                if (next.cause() instanceof Cause.Refund refund
                        && next.resolve(refund.payment()).equals(payment.id())) {
                    about = facts.add(new Fact(Fact.Type.REFUND_SUCCEEDED, refund.refund(), refund.amount()));
                } else if (next.cause() instanceof Cause.Notification notice
                        && next.resolve(notice.payment()).equals(payment.id())) {
                    about = true;
                    // Once keys expire, a fact by key may rightly have reached another payment, or none.
                    if (keysExpire) facts.add(notice.fact());
                }
                if (about) causes.add(next.cause());
                if (about) step.posted().forEach((account, amount) -> net.merge(account, amount, Long::sum));
            }
            if (!keysExpire) facts.addAll(byKey.getOrDefault(buyers.paymentKeys.get(payment.id()), List.of()));
            Facts expected = Facts.NONE;
            for (Fact fact : facts) {
                expected = expected.join(fact);
            }
            expected = withoutStandIns(expected, causes);
            assertThat(world.await(gateway.find(payment.id())).orElseThrow().facts()).as("facts of %s", payment)
                    .isEqualTo(expected);
            PaymentTerms terms = PaymentTerms.of(payment);
            terms.legs(terms.shares(expected)).forEach(leg -> net.merge(leg.account(), -leg.amount(), Long::sum));
            assertThat(net.values()).as("money of %s", payment).containsOnly(0L);
        }
    }

    /** Each keyed refund that was never noticed by its own id gives way to one later notice of its amount. */
    private static Facts withoutStandIns(Facts all, List<Cause> causes) {
        List<String> noticed = causes.stream().map(cause -> cause instanceof Cause.Notification(_, Fact fact)
                && fact.type().isRefund() ? fact.id() : "").toList();
        List<Fact> parts = new ArrayList<>(all.parts());
        List<Fact> free = new ArrayList<>(
                parts.stream().filter(part -> part.type().isRefund() && !part.id().startsWith("re_"))
                        .sorted(Comparator.comparingInt(part -> noticed.indexOf(part.id()))).toList());
        for (int i = 0; i < causes.size(); i++) {
            if (!(causes.get(i) instanceof Cause.Refund refund) || noticed.contains(refund.refund())) continue;
            int requested = i;
            free.stream().filter(part -> part.amount() == refund.amount() && noticed.indexOf(part.id()) > requested)
                    .findFirst().ifPresent(standIn -> {
                        free.remove(standIn);
                        parts.removeIf(part -> part.id().equals(refund.refund()));
                    });
        }
        return new Facts(all.status(), parts);
    }

    private static <K> void add(Map<K, List<Fact>> facts, K key, Fact fact) {
        facts.computeIfAbsent(key, _ -> new ArrayList<>()).add(fact);
    }
}
