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
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Notice;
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
        clients.call(gateway -> gateway.notify(id, noticeOf(fact), () -> true), delivery -> {
            assertThat(delivery).isEqualTo(Delivery.APPLIED);
            add(byId, id, fact);
        });
    }

    /** A charge with no total stands for the whole payment, so naming one changes no money. */
    private static Notice noticeOf(Fact fact) {
        if (fact.amount() % 5 != 1) return Notice.of(fact);
        Charge charge = new Charge("", "charge", "USD", 0, 0, 0, true);
        return fact.type().isRefund() ? new Notice.Refund(charge, fact, "", 0) : new Notice.Dispute(charge, fact, 0, 0);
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
            List<Fact> requests = new ArrayList<>();
            Map<String, Long> net = new TreeMap<>();
            for (Truth.Step step : truth.steps) {
                Recorded next = step.recorded();
                boolean about = next.equals(payment);
                if (next.cause() instanceof Cause.Refund refund
                        && next.resolve(refund.payment()).equals(payment.id())) {
                    about = requests.add(new Fact(Fact.Type.REFUND_SUCCEEDED, refund.refund(), refund.amount()));
                } else if (next.cause() instanceof Cause.Notification notice
                        && next.resolve(notice.payment()).equals(payment.id())) {
                    about = true;
                    // Once keys expire, a fact by key may rightly have reached another payment, or none.
                    if (keysExpire) facts.add(notice.fact());
                } else if (next.cause() instanceof Cause.Reported reported) {
                    about |= next.resolve(reported.payment()).equals(payment.id());
                }
                if (about) step.posted().forEach((account, amount) -> net.merge(account, amount, Long::sum));
            }
            if (!keysExpire) facts.addAll(byKey.getOrDefault(buyers.paymentKeys.get(payment.id()), List.of()));
            Facts expected = expected(facts, requests);
            assertThat(world.await(gateway.find(payment.id())).orElseThrow().facts()).as("facts of %s", payment)
                    .isEqualTo(expected);
            PaymentTerms terms = PaymentTerms.of(payment);
            terms.legs(terms.shares(expected)).forEach(leg -> net.merge(leg.account(), -leg.amount(), Long::sum));
            assertThat(net.values()).as("money of %s", payment).containsOnly(0L);
        }
    }

    /**
     * Only notices decide the status. Each keyed refund that was never noticed by its own id gives way to one notice of
     * its amount under an id of the processor's, whichever came first.
     */
    private static Facts expected(List<Fact> notices, List<Fact> requests) {
        Facts reported = Facts.NONE;
        for (Fact notice : notices) {
            reported = reported.join(notice);
        }
        List<Long> free = new ArrayList<>(reported.parts().stream()
                .filter(part -> part.type().isRefund() && !part.id().startsWith("re_")).map(Fact::amount).toList());
        Facts all = reported;
        for (Fact request : requests.stream().sorted(Comparator.comparing(Fact::id)).toList()) {
            if (reported.partOf(request) != null || !free.remove(Long.valueOf(request.amount())))
                all = all.join(request);
        }
        return new Facts(reported.status(), all.parts());
    }

    private static <K> void add(Map<K, List<Fact>> facts, K key, Fact fact) {
        facts.computeIfAbsent(key, _ -> new ArrayList<>()).add(fact);
    }
}
