package org.payledger.tools.drill;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Balance;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.tools.processor.ProcessorClient;
import org.payledger.tools.processor.model.Fact;
import org.payledger.tools.processor.model.Standing;

/** What the processor's event list implies for every payment and balance, and the comparison with the ledger. */
final class Books {
    private static final String DISPUTES = "disputes:" + Script.CURRENCY;
    private static final String OWED = "owed:";
    private static final int READS_IN_FLIGHT = 2_000;

    private final Script script;
    private final Traffic traffic;
    private final Faults faults;
    private final List<List<Fact>> facts;

    Books(Script script, Traffic traffic, ProcessorClient processor, Faults faults)
            throws IOException, InterruptedException {
        this.script = script;
        this.traffic = traffic;
        this.faults = faults;
        facts = new ArrayList<>(Collections.nCopies(script.payments(), List.of()));
        Map<String, Integer> numbers = new HashMap<>();
        made().forEach(number -> numbers.put(id(number), number));
        processor.forEachEvent(event -> {
            int number = event.paymentKey() != null
                    ? Script.numberOf(event.paymentKey())
                    : Objects.requireNonNull(numbers.get(event.payment()));
            var known = new ArrayList<>(facts.get(number));
            known.add(fact(event));
            facts.set(number, List.copyOf(known));
        });
    }

    private static Fact fact(Notification event) {
        return new Fact(Fact.Kind.valueOf(event.type().replace('.', '_').toUpperCase(Locale.ROOT)),
                Objects.requireNonNullElse(event.refund(), Objects.requireNonNullElse(event.dispute(), "")),
                Objects.requireNonNullElse(event.amount(), 0L));
    }

    IntStream made() {
        return IntStream.range(0, script.payments()).filter(number -> traffic.id(number) != null);
    }

    /** The payments of which the processor took back more than the ledger can move. */
    List<String> excesses() {
        return made().filter(number -> Standing.after(facts.get(number)).exceeds(script.payment(number).amount()))
                .mapToObj(this::id).toList();
    }

    private String id(int number) {
        return Objects.requireNonNull(traffic.id(number));
    }

    /** Reads every payment. One that is merely behind is read again, for as long as healing may take. */
    void comparePayments(LookUps lookUps, Duration healing) throws InterruptedException {
        long deadline = System.nanoTime() + healing.toNanos();
        for (int[] waiting = made().toArray(); waiting.length > 0;) {
            boolean last = System.nanoTime() - deadline > 0;
            Queue<Integer> behind = new ConcurrentLinkedQueue<>();
            var room = new Semaphore(READS_IN_FLIGHT);
            for (int number : waiting) {
                room.acquire();
                lookUps.read(id(number), false).thenAccept(payment -> {
                    if (!compare(number, payment, last)) behind.add(number);
                }).whenComplete((_, failure) -> {
                    if (failure != null) faults.add(String.valueOf(failure.getMessage()));
                    room.release();
                });
            }
            room.acquire(READS_IN_FLIGHT);
            waiting = behind.stream().mapToInt(Integer::intValue).toArray();
            if (waiting.length > 0) Thread.sleep(250);
        }
    }

    /** Returns false if the payment should be read again. */
    private boolean compare(int number, Payment payment, boolean last) {
        NewPayment terms = script.payment(number);
        Standing expected = Standing.after(facts.get(number));
        Standing actual = LookUps.standing(payment);
        if (!actual.equals(expected) && expected.follows(actual) && !last) return false;
        Map<String, Long> entries = new HashMap<>();
        payment.entries().forEach(entry -> add(entries, entry.account(), entry.amount()));
        if (facts.get(number).isEmpty() || !actual.equals(expected)
                || !entries.equals(addEntries(new HashMap<>(), number)) || payment.amount() != terms.amount()
                || payment.amountRefunded() != expected.amountRefunded(terms.amount())
                || payment.amountDisputed() != expected.amountDisputed(terms.amount())) {
            faults.add(payment + " should be " + expected + " with " + addEntries(new HashMap<>(), number));
        }
        return true;
    }

    private Map<String, Long> addEntries(Map<String, Long> sums, int number) {
        NewPayment terms = script.payment(number);
        Standing.Split split = Standing.after(facts.get(number)).split(terms.amount(), terms.fee());
        add(sums, Objects.requireNonNull(terms.customer()), split.customer());
        add(sums, Objects.requireNonNull(terms.merchant()), split.merchant());
        add(sums, Traffic.FEES, split.fees());
        add(sums, DISPUTES, split.disputes());
        return sums;
    }

    /** Keeps no zeros. */
    private static void add(Map<String, Long> sums, String account, long amount) {
        if (sums.merge(account, amount, Math::addExact) == 0) sums.remove(account);
    }

    /** Each balance, less its debt, must be as implied, and none overdrawn. Returns what was compared, in words. */
    String compareBalances(LedgerClient ledger) {
        Map<String, Long> gaps = new HashMap<>();
        traffic.transferred().forEach((account, amount) -> add(gaps, account, amount));
        made().forEach(number -> addEntries(gaps, number));
        long accounts = 0;
        long debtors = 0;
        for (Balance row : ledger.balances(ledger.snapshot().asOf())) {
            long balance = row.balance().longValueExact();
            boolean debt = row.id().startsWith(OWED);
            add(gaps, debt ? row.id().substring(OWED.length()) : row.id(), -balance);
            if (debt ? balance > 0 : balance < 0 && !row.id().equals(Traffic.FUNDING)) {
                faults.add(row.id() + " has the balance " + balance);
            }
            if (debt) debtors++;
            else
                accounts++;
        }
        gaps.forEach(
                (account, gap) -> faults.add(account + " is " + gap + " below what the processor's records imply"));
        return String.format(Locale.ROOT, "%,d balances, of which %,d had a shortfall", accounts, debtors);
    }
}
