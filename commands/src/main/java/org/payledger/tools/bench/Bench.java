package org.payledger.tools.bench;

import io.netty.channel.EventLoopGroup;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.WebhookSigner;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;
import tools.jackson.databind.JsonNode;

/** One run against one cluster: {@link #openAccounts}, any number of {@link #offer}s, then the checks of the balances. */
final class Bench implements AutoCloseable {
    private static final int ACCOUNT_BATCH = 1000;
    private static final int OPENING_FOR_NODE = 8_000;
    private static final int MOST_OPENING = 128_000;
    private static final int READING_AT_ONCE = 2048;

    private final Workload workload;
    private final int openingAtOnce;
    private final LedgerClient ledger;
    private final WebhookSigner signer;
    private final List<ProcessHandle> servers;
    private final PrintWriter progress;
    private final EventLoopGroup loops;
    private final Population population;
    private final Mismatches mismatches = new Mismatches();
    private final Balances balances;
    private final List<LoadClient> clients = new ArrayList<>();
    private final List<Driver> drivers = new ArrayList<>();
    private final List<Tally> tallies = new ArrayList<>();

    /**
     * @param servers the cluster's processes, if they are on this machine, for their CPU time
     * @param shared others write to the cluster too
     * @param run the name under which a team shares its merchants
     */
    Bench(Workload workload, LoadSettings settings, LedgerClient ledger, String webhookSecret, int threads,
            List<ProcessHandle> servers,
            boolean shared, @Nullable String run,
            PrintWriter progress) {
        this.workload = workload;
        this.ledger = ledger;
        openingAtOnce = Math.clamp((long) OPENING_FOR_NODE * settings.urls().size(), 3 * OPENING_FOR_NODE,
                MOST_OPENING);
        signer = new WebhookSigner(webhookSecret);
        this.servers = servers;
        this.progress = progress;
        loops = LoadClient.newLoops(threads);
        population = new Population(workload, threads, run);
        balances = new Balances(population, mismatches, shared);
        for (int i = 0; i < threads; i++) {
            int loop = i;
            LoadClient client = new LoadClient(loops.next(), settings);
            Sender sender = sender(client, workload.batch(), workload.minimal());
            StripeSender stripe = workload.stripe()
                    ? new StripeSender(client, webhookSecret, workload.currency())
                    : null;
            clients.add(client);
            drivers.add(new Driver(client.loop(), threads, sender,
                    meter -> new Traffic(loop, threads, workload, population, sender, stripe, balances, mismatches,
                            meter)));
        }
    }

    private Sender sender(LoadClient client, int batch, boolean minimal) {
        return workload.client()
                ? new ClientSender(ledger, client.loop(), minimal, clients.isEmpty())
                : new HttpSender(client, signer, batch, workload.linger(), minimal);
    }

    /** The final balances are many small reads, which cost the nodes least on the Java client's streams. */
    private Sender reader(LoadClient client) {
        return new ClientSender(ledger, client.loop(), false, false);
    }

    Mismatches mismatches() {
        return mismatches;
    }

    Population population() {
        return population;
    }

    /** What each step so far has measured. */
    List<Tally> tallies() {
        return tallies;
    }

    void openAccounts(boolean merchantsToo) {
        for (int builtIn = population.fees(); builtIn < population.size(); builtIn++) {
            population.found(builtIn,
                    ask(Request.get("/v1/accounts/" + population.id(builtIn))).required("balance").longValue());
        }
        sweep("accounts opened", client -> sender(client, ACCOUNT_BATCH, true), openingAtOnce,
                account -> merchantsToo ? !population.isBuiltIn(account) : population.isCustomer(account),
                (sender, account, done) -> {
                    NewAccount definition = population.isCustomer(account)
                            ? NewAccount.customer(population.id(account), workload.currency(),
                                    population.opening(account))
                            : NewAccount.merchant(population.id(account), workload.currency());
                    sender.open(definition, answer -> {
                        if (answer.status() != 201 || !answer.body().id.equals(definition.id())) {
                            mismatches.add("expected a " + definition, answer);
                        }
                        done.run();
                    });
                });
    }

    /** Offers a step of load, and runs {@code midway} halfway through its measured time. */
    StepReport offer(Step step, Runnable midway) {
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            long startNanos = System.nanoTime();
            List<CompletableFuture<Tally>> runs = drivers.stream().map(driver -> driver.run(step, startNanos)).toList();
            long warmUpMillis = step.warmUp().toMillis();
            long measuredMillis = step.measured().toMillis();
            CompletableFuture<CpuTime> before = sampleCpu(timer, warmUpMillis);
            CompletableFuture<CpuTime> after = sampleCpu(timer, warmUpMillis + measuredMillis);
            timer.schedule(midway, warmUpMillis + measuredMillis / 2, TimeUnit.MILLISECONDS);
            drivers.forEach(driver -> driver.recent().reset());
            timer.scheduleAtFixedRate(() -> showProgress(step, startNanos), 1, 1, TimeUnit.SECONDS);
            Tally total = new Tally(0, 0);
            runs.forEach(run -> total.add(run.join()));
            tallies.add(total);
            mismatches.judgeMarks(total);
            return StepReport.of(step, total, before.join(), after.join());
        }
    }

    private CompletableFuture<CpuTime> sampleCpu(ScheduledExecutorService timer, long delayMillis) {
        return CompletableFuture.supplyAsync(() -> CpuTime.of(servers),
                task -> timer.schedule(task, delayMillis, TimeUnit.MILLISECONDS));
    }

    private void showProgress(Step step, long startNanos) {
        Histogram second = new Histogram(2);
        drivers.forEach(driver -> second.add(driver.recent().getIntervalHistogram()));
        long seconds = Math.round((System.nanoTime() - startNanos) / 1e9) - step.warmUp().toSeconds();
        if (seconds > step.measured().toSeconds() && second.getTotalCount() == 0) return;
        progress.printf(Locale.ROOT, "%-8s %,9d payments/s   p50 %7.1f   p99 %7.1f   max %7.1f ms   %d mismatches%n",
                seconds <= 0 ? "warm-up" : seconds + " s", second.getTotalCount(),
                second.getValueAtPercentile(50) / 1e3,
                second.getValueAtPercentile(99) / 1e3, second.getMaxValue() / 1e3, mismatches.wrong());
        progress.flush();
    }

    /** Checks every customer that the load touched. Returns how many it read. */
    long checkCustomers() {
        return sweep("customers checked", this::reader, READING_AT_ONCE,
                account -> population.isCustomer(account) && population.touched(account), balances::check);
    }

    /** Checks the other accounts that it touched, and that a snapshot sums to zero. Returns how many it read. */
    long checkShared() {
        JsonNode totals = ask(Request.post("/v1/snapshots", new byte[0])).required("totals");
        if (!totals.valueStream().allMatch(total -> total.bigIntegerValue().signum() == 0)) {
            mismatches.add("expected a snapshot to sum to zero", totals);
        }
        return sweep("merchants checked", this::reader, READING_AT_ONCE,
                account -> population.isBuiltIn(account)
                        || (!population.isCustomer(account) && population.touched(account)),
                balances::check);
    }

    List<StepReport.Latency> timeOtherCalls() {
        return new OtherCalls(this::ask, population, workload, mismatches).time();
    }

    private JsonNode ask(Request request) {
        Response response = clients.getFirst().call(request, Duration.ofSeconds(30)).join();
        if (response.status() / 100 != 2)
            throw new CommandFailure(request.method() + " " + request.path() + ": " + response);
        return Json.MAPPER.readTree(response.body());
    }

    private long sweep(String what, Function<LoadClient, Sender> senders, int atOnce, IntPredicate wanted,
            Sweep.Visit visit) {
        try (Progress count = new Progress(progress, what)) {
            int parts = clients.size();
            // What was given up earlier only widens the range of a balance, which must be checked all the more.
            long givenUpBefore = mismatches.givenUp();
            IntStream.range(0, parts)
                    .mapToObj(part -> new Sweep(senders.apply(clients.get(part)),
                            IntStream.iterate(part, account -> account < population.size(), account -> account + parts)
                                    .filter(wanted)
                                    .takeWhile(_ -> mismatches.count() - givenUpBefore < Mismatches.ENOUGH).iterator(),
                            visit, count).start(clients.get(part).loop(), Math.ceilDiv(atOnce, parts)))
                    .toList()
                    .forEach(CompletableFuture::join);
            return count.count();
        }
    }

    @Override
    public void close() {
        clients.forEach(LoadClient::close);
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
