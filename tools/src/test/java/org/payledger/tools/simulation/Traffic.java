package org.payledger.tools.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Checker;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.load.Acquirers;
import org.payledger.tools.chaos.load.BackOffice;
import org.payledger.tools.chaos.load.Cards;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.PayoutTermsStory;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.chaos.load.Processors;
import org.payledger.tools.chaos.load.Races;
import org.payledger.tools.chaos.load.Races.Story;
import org.payledger.tools.chaos.load.Readers;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.chaos.load.StandardMix;
import org.payledger.tools.chaos.load.Tangles;

/** What the callers of one run ask for: a seed's own choice of the fault test's stories, and then everything again. */
final class Traffic {
    static final long FIRST_SEED_WITH_CARDS = 1_000_000_000;
    /** From here on there is a back office too, and cards do not wait for an upgrade to be finalized. */
    static final long FIRST_SEED_WITH_OFFICE = 3_000_000_000L;

    final Callers callers;
    final Tangles tangles;

    private final SimulatedLedger ledger;
    private final int largestBurst;
    private final Recorder recorder;
    private final Population people;
    private final Readers readers;
    private final RandomGenerator random;
    private final List<Story> stories = new ArrayList<>();
    private final Map<Integer, Subscriber> subscribers = new TreeMap<>();
    private @Nullable Midnight midnight;

    /** Follows one partition of the feed during the faults. */
    private final class Subscriber {
        final Readers.Follower reader;
        final List<Integer> rows = new ArrayList<>();
        CompletableFuture<?> reading = CompletableFuture.completedFuture(null);

        Subscriber(int partition) {
            reader = readers.new Follower(partition);
            recorder.listings().add(new Listing.FollowedFeed(partition, rows));
        }

        CompletableFuture<?> catchUp() {
            if (reading.isDone()) reading = reader.catchUp(row -> rows.add(row.hashCode()));
            return reading;
        }
    }

    Traffic(Cluster cluster) {
        this(new WholeNodes(cluster), cluster.plan.burst());
    }

    Traffic(SimulatedLedger ledger, int largestBurst) {
        this.ledger = ledger;
        this.largestBurst = largestBurst;
        random = ledger.scheduler().random().split();
        recorder = new Recorder(ledger.scheduler()::nowNanos);
        callers = new Callers(ledger, recorder);
        people = ledger.people();
        readers = new Readers(callers::ask, people, recorder, 4 << random.nextInt(8));
        List<Story> all = new ArrayList<>(new Races(callers, people, random).stories());
        tangles = new Tangles(callers, people, readers, random);
        all.addAll(tangles.stories());
        all.add(new Story(16, new Shop(ledger, callers)::takeForceRequest));
        all.add(new Story(16, new StandardMix(callers, people, random)::nextPayment));
        all.add(new Story(8, new Processors(callers, people, recorder, random, null)::next));
        all.addAll(List.of(reading(() -> readers.snapshot(random)), reading(() -> readers.balances(random, 5)),
                reading(() -> readers.statement(random)), reading(() -> readers.statementInTinyPages(random)),
                reading(() -> readers.payments(random)), reading(() -> readers.rewind(random)),
                reading(() -> subscribers.computeIfAbsent(random.nextInt(ledger.shards()), Subscriber::new)
                        .catchUp())));
        double share = random.nextDouble(0.1, 1);
        while (stories.isEmpty())
            all.stream().filter(_ -> random.nextDouble() < share).forEach(stories::add);
        // A rare story finds its rare races only in a run that keeps telling it.
        if (random.nextBoolean()) {
            stories.add(new Story(1 + stories.stream().mapToInt(Story::weight).sum() / 8,
                    all.get(random.nextInt(all.size())).tell()));
        }
    }

    /** Only the seeds from {@link #FIRST_SEED_WITH_CARDS} on tell these stories, so that every earlier seed stays what it was. */
    void addCardsIfDue(long seed) {
        boolean withOffice = seed >= FIRST_SEED_WITH_OFFICE;
        if (withOffice || (seed >= FIRST_SEED_WITH_CARDS && ledger.rules().finalized()))
            stories.addAll(new Cards(callers, people, random).stories());
        if (withOffice) stories.addAll(new BackOffice(callers, people, readers, random, this::watch).stories());
        if (seed >= Clients.FIRST_SEED_WITH_ACQUIRERS)
            stories.addAll(new Acquirers(callers, people, random, ledger.rules().window(), seed).stories());
        if (seed >= PayoutTermsStory.FIRST_SEED)
            stories.add(PayoutTermsStory
                    .of(1 + stories.stream().mapToInt(Story::weight).sum() / 6, callers, people, random));
        if (Midnight.isIn(seed) && ledger.rules().finalized())
            midnight = new Midnight(ledger, callers, ledger.scheduler().random().split());
    }

    void openAccounts() {
        callers.sendBatch(people.accounts(), _ -> {});
        callers.awaitAnswers();
        if (midnight != null) midnight.start();
    }

    /** Starts some stories within the coming milliseconds. */
    void burst(long spreadMillis) {
        burst(random.nextInt(1, largestBurst + 1), spreadMillis);
    }

    void burst(int count, long spreadMillis) {
        for (int left = count; left > 0; left--)
            callers.later(random.nextLong(spreadMillis), () -> Story.tellOneOf(stories, random));
    }

    void settle() {
        callers.awaitAnswers();
    }

    /** Once the faults have stopped: empties the small accounts, and sends everything again. */
    void probe() {
        List<OpenAccount> small = recorder.exchanges().stream().filter(exchange -> exchange.reply().succeeded())
                .map(Exchange::operation).filter(OpenAccount.class::isInstance).map(OpenAccount.class::cast).distinct()
                .filter(account -> account.openingBalance() < 10_000).toList();
        small.forEach(account -> callers.send(new ReadAccount("owed:" + account.id(), null)));
        callers.awaitAnswers();
        small.forEach(this::spendExactly);
        callers.awaitAnswers();
        Readers.lastRequests(recorder.exchanges()).forEach(callers::send);
        Readers.strayNotices(recorder.exchanges()).forEach(callers::send);
        callers.awaitAnswers();
    }

    History readEverything() {
        CompletableFuture<List<List<Views.Transaction>>> feed = readers.everything(random);
        callers.awaitChain("the feed", feed::isDone);
        return history(feed.join());
    }

    void judge(History history) {
        var findings = new Findings();
        Checker.check(history, findings);
        requireNone(findings);
        if (midnight != null) midnight.judge(history);
        Rare.findIn(history, ledger.diary());
    }

    static void requireNone(Findings findings) {
        if (!findings.broken().isEmpty()) throw new AssertionError(findings.evidence(2));
    }

    History history(List<List<Views.Transaction>> feed) {
        return new History(recorder.exchanges(), recorder.listings(), feed, ledger.rules());
    }

    /** The model sees a spending right that was lost or made only if somebody tries to use it. */
    private void spendExactly(OpenAccount account) {
        callers.send(new ReadAccount(account.id(), null), reply -> {
            long available = Math.max(0, reply.as(Views.Account.class).available());
            callers.send(payOut("last ", account, available + 1), _ -> {
                if (available > 0) callers.send(payOut("last ", account, available));
            });
        });
    }

    static Transfer payOut(String keyPrefix, OpenAccount account, long amount) {
        return new Transfer(keyPrefix + amount + " of " + account.id(), account.id(), "funding:" + account.currency(),
                amount, account.currency());
    }

    private Story reading(Supplier<CompletableFuture<?>> read) {
        return new Story(4, () -> watch(read.get()));
    }

    private void watch(CompletableFuture<?> read) {
        read.whenComplete((_, failure) -> {
            if (failure != null) ledger.diary().fail("Every list can be read", "" + failure, failure);
        });
    }
}
