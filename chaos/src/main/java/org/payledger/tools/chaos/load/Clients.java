package org.payledger.tools.chaos.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;

/** All the clients of a run, through its phases: open accounts, send traffic, settle, and read everything back. */
public final class Clients implements AutoCloseable {
    /** Only the seeds from this one on have {@link Acquirers} and {@link Checkouts}, so that earlier ones stay what they were. */
    public static final long FIRST_SEED_WITH_ACQUIRERS = 10_000_000_000L;

    private static final int PAYMENTS_PER_SECOND_AND_LOOP = 4000;
    private static final int PROCESSOR_STORIES_PER_SECOND = 10;
    private static final int OFFICE_STORIES_PER_SECOND = 5;
    private static final int ACQUIRER_STORIES_PER_SECOND = 3;
    private static final int CHECKOUT_STORIES_PER_SECOND = 5;
    private static final int TERMS_STORIES_PER_SECOND = 2;
    private static final int TANGLES_PER_SECOND = 5;
    private static final int USES_OF_KEYS_PER_SECOND = 30;
    private static final int BATCH = 500;
    private static final int READ_BACK_IN_FLIGHT = 512;
    private static final Executor THREADS = Thread::startVirtualThread;

    private final Recorder recorder;
    private final Population people;
    private final int paymentsPerSecond;
    private final SplittableRandom seeds;
    private final EventLoopGroup loops;
    private final List<HttpCaller> callers = new ArrayList<>();
    private final HttpCaller readersCaller;
    private final Queue<CompletableFuture<?>> officeReads = new ConcurrentLinkedQueue<>();
    private final Readers readers;
    private final HttpCaller keylessCaller;
    /** It has no key of its own either, but writes, and is no more patient than the other callers. */
    private final HttpCaller checkoutCaller;
    private final long seed;
    private @Nullable Processors processors;
    private final List<Future<?>> pacers = new ArrayList<>();
    private final List<CompletableFuture<?>> reading = new ArrayList<>();
    private volatile boolean running;

    public Clients(LoadSettings settings, String webhookSecret, Population people, int paymentsPerSecond, long seed,
            Recorder recorder) {
        this.recorder = recorder;
        this.people = people;
        this.paymentsPerSecond = paymentsPerSecond;
        seeds = new SplittableRandom(seed);
        int count = Math.ceilDiv(paymentsPerSecond, PAYMENTS_PER_SECOND_AND_LOOP);
        loops = LoadClient.newLoops(count + 1);
        var requests = new Requests(webhookSecret);
        for (int i = 0; i < count; i++)
            callers.add(new HttpCaller(loops.next(), settings, requests, recorder, seeds.split()));
        LoadSettings patient = settings.withConnections(16, 1).withTimeout(Duration.ofSeconds(10));
        readersCaller = new HttpCaller(loops.next(), patient, requests, recorder, seeds.split());
        readers = new Readers(readersCaller::call, people, recorder);
        keylessCaller = new HttpCaller(readersCaller.loop(), HttpCaller.withoutKey(settings), requests, recorder,
                seeds.split());
        checkoutCaller = new HttpCaller(callers.getFirst().loop(),
                HttpCaller.withoutKey(settings.withConnections(16, 1)), requests, recorder,
                new SplittableRandom(~seed));
        this.seed = seed;
    }

    /** Whether nothing was ever posted to the ledger. The checks account for all that it holds. */
    public boolean ledgerIsNew(Duration patience) throws InterruptedException, TimeoutException {
        return await(CompletableFuture.supplyAsync(
                () -> IntStream.range(0, readers.partitions().join())
                        .allMatch(partition -> readers.isEmpty(partition).join()),
                THREADS), patience);
    }

    public void openAccounts(Duration patience) throws InterruptedException, TimeoutException {
        List<OpenAccount> accounts = people.accounts();
        for (int from = 0, turn = 0; from < accounts.size(); from += BATCH, turn++) {
            List<OpenAccount> batch = accounts.subList(from, Math.min(accounts.size(), from + BATCH));
            HttpCaller caller = callers.get(turn % callers.size());
            caller.loop().submit(() -> caller.sendBatch(batch, _ -> {})).sync();
            if (turn % 8 == 7) awaitAnswers(patience);
        }
        awaitAnswers(patience);
    }

    /** @param list the list that the cluster heals from, or null if it reads none of ours */
    public void start(int racesPerSecond, @Nullable EventList list) {
        running = true;
        for (HttpCaller caller : callers) {
            pace(caller, (double) paymentsPerSecond / callers.size(),
                    new StandardMix(caller, people, seeds.split())::nextPayment);
            pace(caller, (double) racesPerSecond / callers.size(), new Races(caller, people, seeds.split())::next);
        }
        HttpCaller first = callers.getFirst();
        processors = new Processors(first, people, recorder, seeds.split(), list);
        pace(first, PROCESSOR_STORIES_PER_SECOND, processors::next);
        // Only our own cluster reads our list, and another may not have been finalized.
        if (list != null) pace(first, 1, processors::mislabel);
        if (list != null) pace(first, racesPerSecond / 4.0, new Cards(first, people, seeds.split())::next);
        // A whole history in tiny pages takes minutes, so what is left of one when the traffic stops is read in full pages.
        var onLoop = new Readers(read -> first.ask(running ? read : Readers.inFullPages(read)), people, recorder);
        pace(first, TANGLES_PER_SECOND, new Tangles(first, people, onLoop, seeds.split())::next);
        // A revocation takes seconds, and must not hold up the payments that would share its connection.
        var holders = new KeyHolders(readersCaller, keylessCaller, seeds.split(), () -> running);
        readersCaller.loop().execute(holders::rotate);
        pace(keylessCaller, USES_OF_KEYS_PER_SECOND, holders::use);
        repeat(100, readers::snapshot);
        repeat(200, readers::statement);
        repeat(200, readers::statementInTinyPages);
        repeat(1000, readers::payments);
        repeat(1000, readers::rewind);
        repeat(3000, random -> readers.balances(random, 1));
        reading.add(CompletableFuture.runAsync(this::followFeed, THREADS));
        if (list != null)
            pace(first, OFFICE_STORIES_PER_SECOND,
                    new BackOffice(first, people, onLoop, seeds.split(), officeReads::add)::next);
        if (list != null && seed >= FIRST_SEED_WITH_ACQUIRERS) {
            pace(first, ACQUIRER_STORIES_PER_SECOND,
                    new Acquirers(first, people, seeds.split(), Rules.DEFAULTS.window(), seed)::next);
            pace(first, CHECKOUT_STORIES_PER_SECOND,
                    new Checkouts(first, checkoutCaller, newKey("payments"), people, seeds.split())::next);
        }
        if (list != null && seed >= PayoutTermsStory.FIRST_SEED)
            pace(first, TERMS_STORIES_PER_SECOND, PayoutTermsStory.of(1, first, people, seeds.split()).tell());
    }

    /** See {@link HttpCaller#beginOutage}. */
    public void setCutOff(boolean cutOff) {
        callers.forEach(caller -> caller.loop().execute(cutOff ? caller::beginOutage : caller::endOutage));
    }

    /** Sends these nodes only reads, until the next call. */
    public void keepWritesFrom(List<Integer> nodes) {
        readersCaller.keepWritesFrom(nodes);
        checkoutCaller.keepWritesFrom(nodes);
        callers.forEach(caller -> caller.keepWritesFrom(nodes));
    }

    /** Stops new traffic, and waits until every request that was ever sent has a final answer. */
    public void settle(Duration patience) throws InterruptedException, TimeoutException {
        running = false;
        pacers.forEach(pacer -> pacer.cancel(false));
        awaitAnswers(patience);
        for (CompletableFuture<?> reader : reading)
            await(reader, patience);
        for (CompletableFuture<?> read : officeReads)
            await(read, patience);
    }

    /** Gives the ledger time to find the facts that were only listed. The checks say which it never found. */
    public void awaitHealing(Duration patience) throws InterruptedException, TimeoutException {
        long deadline = recorder.now() + patience.toNanos();
        while (processors != null && !processors.allHealed() && recorder.now() < deadline) {
            callers.getFirst().loop().execute(processors::lookForHealing);
            awaitAnswers(patience);
            Thread.sleep(200);
        }
    }

    /** Creates an API key that can only read, and returns its secret. */
    public String newReadOnlyKey() {
        return newKey("read-only");
    }

    private String newKey(String role) {
        Operation.CreateApiKey create = Operation.CreateApiKey.random(role);
        readersCaller.call(create).join();
        return create.secret();
    }

    /** Sends every key and body once more, reads every account, payment, hold and exception, and returns the whole feed. */
    public List<List<Transaction>> readBack(Duration patience) throws InterruptedException, TimeoutException {
        Set<Operation> operations = Readers.lastRequests(recorder.exchanges());
        operations.addAll(Readers.strayNotices(recorder.exchanges()));
        Iterator<Operation> work = operations.iterator();
        for (HttpCaller caller : callers) {
            caller.loop().submit(() -> IntStream.range(0, READ_BACK_IN_FLIGHT).forEach(_ -> sendNext(caller, work)))
                    .sync();
        }
        Duration longer = patience.plusMillis(operations.size() / 2);
        awaitAnswers(longer);
        return await(readers.everything(seeds.split()), longer);
    }

    /** The latest attempt that got no final answer, as evidence when the run cannot finish. */
    public String lastUnknown() {
        return recorder.exchanges().stream().filter(exchange -> exchange.reply().unknown()).reduce((_, later) -> later)
                .map(Exchange::toString).orElse("none");
    }

    private static void sendNext(HttpCaller caller, Iterator<Operation> work) {
        Operation next;
        synchronized (work) {
            if (!work.hasNext()) return;
            next = work.next();
        }
        caller.send(next, _ -> sendNext(caller, work));
    }

    /** Open loop: steps that fall due while the cluster is stalled are still taken. */
    private void pace(HttpCaller caller, double perSecond, Runnable step) {
        double perNano = perSecond / 1e9;
        long start = recorder.now();
        long[] taken = {0};
        pacers.add(caller.loop().scheduleWithFixedDelay(() -> {
            for (double due = (recorder.now() - start) * perNano; taken[0] + 1 <= due; taken[0]++)
                step.run();
        }, 1, 1, MILLISECONDS));
    }

    private void repeat(long pauseMillis, Function<RandomGenerator, CompletableFuture<Void>> read) {
        RandomGenerator random = seeds.split();
        reading.add(CompletableFuture.runAsync(() -> {
            while (running) {
                read.apply(random).join();
                LockSupport.parkNanos(MILLISECONDS.toNanos(pauseMillis));
            }
        }, THREADS));
    }

    private void followFeed() {
        List<CompletableFuture<?>> followers = new ArrayList<>();
        while (running) {
            for (int known = readers.partitions().join(); followers.size() < known;) {
                int partition = followers.size();
                followers.add(CompletableFuture.runAsync(() -> follow(partition), THREADS));
            }
            LockSupport.parkNanos(MILLISECONDS.toNanos(1000));
        }
        followers.forEach(CompletableFuture::join);
    }

    private void follow(int partition) {
        Readers.Follower follower = readers.new Follower(partition);
        List<Integer> rows = new ArrayList<>();
        while (running) {
            follower.catchUp(row -> rows.add(row.hashCode())).join();
            LockSupport.parkNanos(MILLISECONDS.toNanos(50));
        }
        recorder.listings().add(new Listing.FollowedFeed(partition, rows));
    }

    private void awaitAnswers(Duration patience) throws InterruptedException, TimeoutException {
        long deadline = recorder.now() + patience.toNanos();
        List<HttpCaller> all = Stream.concat(callers.stream(), Stream.of(checkoutCaller, readersCaller, keylessCaller))
                .toList();
        for (HttpCaller caller : all) {
            caller.loop().submit(() -> {}).sync();
            while (caller.unfinished() > 0) {
                if (recorder.now() > deadline)
                    throw new TimeoutException(
                            all.stream().mapToLong(HttpCaller::unfinished).sum() + " requests have no answer");
                Thread.sleep(5);
            }
        }
    }

    private static <T> T await(CompletableFuture<T> result, Duration patience)
            throws InterruptedException, TimeoutException {
        try {
            return result.get(patience.toMillis(), MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
    }

    @Override
    public void close() {
        running = false;
        loops.shutdownGracefully(0, 1000, MILLISECONDS).syncUninterruptibly();
    }
}
