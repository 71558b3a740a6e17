package org.payledger.tools.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.chaos.load.Processors;
import org.payledger.tools.chaos.load.Races;
import org.payledger.tools.chaos.load.Races.Story;
import org.payledger.tools.chaos.load.Readers;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.chaos.load.StandardMix;

/** What the callers of one run ask for: a seed's own choice of the fault test's stories, and then everything again. */
final class Traffic {
    private final Cluster cluster;
    private final Recorder recorder;
    private final Callers callers;
    private final Population people;
    private final Readers readers;
    private final RandomGenerator random;
    private final List<Story> stories = new ArrayList<>();
    private final Map<Integer, Subscriber> subscribers = new TreeMap<>();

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
        this.cluster = cluster;
        random = cluster.scheduler.random().split();
        recorder = new Recorder(cluster.scheduler::nowNanos);
        callers = new Callers(cluster, recorder);
        people = cluster.plan.people();
        readers = new Readers(callers::call, people, recorder, 4 << random.nextInt(8));
        List<Story> all = new ArrayList<>(new Races(callers, people, random).stories());
        all.add(new Story(16, new StandardMix(callers, people, random)::nextPayment));
        all.add(new Story(8, new Processors(callers, people, recorder, random, null)::next));
        all.addAll(List.of(reading(() -> readers.snapshot(random)), reading(() -> readers.balances(random, 5)),
                reading(() -> readers.statement(random)), reading(() -> readers.statementInTinyPages(random)),
                reading(() -> readers.payments(random)),
                reading(() -> subscribers.computeIfAbsent(random.nextInt(cluster.plan.shards()), Subscriber::new)
                        .catchUp())));
        double share = random.nextDouble(0.1, 1);
        while (stories.isEmpty())
            all.stream().filter(_ -> random.nextDouble() < share).forEach(stories::add);
    }

    void openAccounts() {
        callers.sendBatch(people.accounts(), _ -> {});
        callers.awaitAnswers();
    }

    /** Starts some stories within the coming milliseconds. */
    void burst(long spreadMillis) {
        for (int left = random.nextInt(1, cluster.plan.burst() + 1); left > 0; left--)
            callers.later(random.nextLong(spreadMillis), () -> Story.tellOneOf(stories, random));
    }

    void settle() {
        callers.awaitAnswers();
    }

    /** Call it on a cluster that is well. */
    History readBack() {
        people.accounts().stream().filter(account -> account.id().startsWith("small")).forEach(this::spendExactly);
        callers.awaitAnswers();
        Readers.lastRequests(recorder.exchanges()).forEach(callers::send);
        callers.awaitAnswers();
        CompletableFuture<List<List<Views.Transaction>>> feed = readers.everything(random);
        cluster.demand("the feed", feed::isDone);
        return history(feed.join());
    }

    /** In place of {@link #readBack}, after a loss. */
    void checkAftermath() {
        CompletableFuture<List<List<Views.Transaction>>> feed = readers.everything(random);
        cluster.demand("the feed", feed::isDone);
        new Aftermath(cluster, callers).check(feed.join());
    }

    void outliveAKey() {
        new KeyExpiry(cluster, callers, random).check();
    }

    History history(List<List<Views.Transaction>> feed) {
        return new History(recorder.exchanges(), recorder.listings(), feed);
    }

    /** The model sees a spending right that was lost or made only if somebody tries to use it. */
    private void spendExactly(OpenAccount account) {
        callers.send(new ReadAccount(account.id(), null), reply -> {
            long available = Math.max(0, reply.as(Views.Account.class).available());
            callers.send(payOut(account, available + 1), _ -> {
                if (available > 0) callers.send(payOut(account, available));
            });
        });
    }

    static Transfer payOut(OpenAccount account, long amount) {
        return new Transfer("last " + amount + " of " + account.id(), account.id(), "funding:" + account.currency(),
                amount, account.currency());
    }

    private Story reading(Supplier<CompletableFuture<?>> read) {
        return new Story(4, () -> read.get().whenComplete((_, failure) -> {
            if (failure != null) cluster.diary.fail("Every list can be read", "" + failure, failure);
        }));
    }
}
