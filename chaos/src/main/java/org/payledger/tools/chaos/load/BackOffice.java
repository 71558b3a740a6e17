package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Transfer;

/** Stories of a marketplace's support and finance, who find orders and close the books. They need cluster version 6. */
public final class BackOffice {
    private final Caller caller;
    private final Population people;
    private final Readers readers;
    private final RandomGenerator random;
    private final Consumer<CompletableFuture<?>> watch;
    private final Races races;

    /** @param watch takes each reading, which fails if an answer cannot be read */
    public BackOffice(Caller caller, Population people, Readers readers, RandomGenerator random,
            Consumer<CompletableFuture<?>> watch) {
        this.caller = caller;
        this.people = people;
        this.readers = readers;
        this.random = random;
        this.watch = watch;
        races = new Races(caller, people, random);
    }

    public List<Races.Story> stories() {
        return List.of(new Races.Story(8, this::findAnOrder), new Races.Story(8, this::findACharge),
                new Races.Story(2, this::bankTheFees),
                new Races.Story(6, () -> watch.accept(readers.trialBalance(random))),
                new Races.Story(2, () -> watch.accept(readers.statementNewestFirst(random))));
    }

    void next() {
        Races.Story.tellOneOf(stories(), random);
    }

    /** One order is paid in parts, on any shards, while support looks for it. */
    private void findAnOrder() {
        String reference = Pay.REFERENCE + newId(random);
        Runnable search = () -> watch.accept(readers.byReference(reference, random));
        races.soon(search);
        races.times(1, 5, () -> races.soon(() -> caller.send(sale(reference), _ -> search.run())));
    }

    /** A wallet's payment and its charge may date from before an upgrade. */
    private void findACharge() {
        Pay sale = sale("charged");
        caller.whenApplied(sale, id -> caller.send(notice(id, sale, Fact.SUCCEEDED),
                _ -> watch.accept(readers.byCharge("ch_" + id, List.of(id)).thenRun(() -> {
                    if (random.nextBoolean()) return;
                    caller.send(notice(id, sale, Fact.FAILED),
                            _ -> watch.accept(readers.byCharge("ch_" + id, List.of())));
                }))));
    }

    private void bankTheFees() {
        String bank = "bank-" + newId(random);
        caller.whenApplied(new OpenAccount(bank, "internal", CONTENDED, 0, 0), _ -> {
            caller.send(new Transfer(newId(random), "fees:" + CONTENDED, bank, races.amount(), CONTENDED));
            races.soon(() -> caller.send(new Transfer(newId(random), bank, "funding:" + CONTENDED, 1, CONTENDED)));
            caller.send(new Pay(newId(random), people.shopper(random), bank, 1, 0, CONTENDED, null));
        });
    }

    private Notify notice(String payment, Pay sale, Fact fact) {
        return new Notify(newId(random), payment, null, fact, new Operation.Channel.Stripe("ch_" + payment,
                Cards.CHARGED_AT, sale.amount(), fact.equals(Fact.FAILED) ? 0 : sale.amount(), 0, CONTENDED));
    }

    private Pay sale(String note) {
        boolean byCard = random.nextBoolean();
        long amount = races.amount();
        return new Pay(newId(random), byCard ? "" : people.shopper(random), people.smallMerchant(random), amount,
                amount / 10, CONTENDED, note, byCard ? Cards.PROCESSOR : null, List.of());
    }
}
