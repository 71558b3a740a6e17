package org.payledger.tools.bench;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options that say what load to offer, and with how many threads and connections. */
final class LoadOptions {
    private static final int MOST_PIPELINED = 1024;
    private static final int MOST_ACCOUNTS = 500_000_000;

    @Option(names = "--rate", split = ",", paramLabel = "N", description = "Payments a second; several make one step each. Default: 5000")
    List<Integer> rates = List.of(5000);

    @Option(names = "--search", description = "Find the highest rate whose p99 is within --p99, starting from --rate.")
    boolean search;

    @Option(names = "--p99", paramLabel = "MS", description = "The limit for --search. Default: 50")
    double p99Millis = 50;

    @Option(names = "--flat-out", description = "Keep --in-flight payments outstanding, in place of a rate.")
    private boolean flatOut;

    @Option(names = "--seconds", paramLabel = "N", description = "Measured time of a step. Default: 60")
    private int seconds = 60;

    @Option(names = "--warm-up", paramLabel = "N", description = "Seconds before each step that are not measured. Default: 15")
    private int warmUpSeconds = 15;

    @Option(names = "--payments-alone", description = "No notifications, retries, reads or transfers.")
    private boolean paymentsAlone;

    @Option(names = "--client", description = "Make one call of the Java client for each request, and let it do the batching.")
    private boolean client;

    @Option(names = "--batch", paramLabel = "N", description = "The most writes in one request, up to 1000. Default: 1")
    private int batch = 1;

    @Option(names = "--linger", paramLabel = "MS", description = "How long a batch waits to fill; reads leave with it. Counts as latency. Default: 2")
    private int lingerMillis = 2;

    @Option(names = "--flash-sale", paramLabel = "N", description = "From halfway through the last step, N more payments a second to one merchant.")
    private int flashRate;

    @Option(names = "--spread", paramLabel = "HOW", description = "Over merchants: zipf, uniform or one. Default: zipf")
    private Workload.Spread spread = Workload.Spread.ZIPF;

    @Option(names = "--cards", description = "Take each payment by card, with no customer.")
    private boolean cards;

    @Option(names = "--stripe", description = "Send the notifications as Stripe's events, two for each success. "
            + "A named cluster needs `payledger processor stripe`.")
    private boolean stripe;

    @Option(names = "--tagged", description = "Start each key with {payer}.")
    private boolean tagged;

    @Option(names = "--long-names", description = "Give accounts UUIDs for ids, and each payment two metadata fields.")
    private boolean longNames;

    @Option(names = "--minimal", description = "Ask for only the id of what each write has made.")
    private boolean minimal;

    @Option(names = "--customers", paramLabel = "N", description = "Default: 1000000. Each takes 32 bytes of memory.")
    private int customers = 1_000_000;

    @Option(names = "--merchants", paramLabel = "N", description = "Default: 40000")
    private int merchants = 40_000;

    @Option(names = "--currency", paramLabel = "CODE", description = "Default: USD")
    private String currency = "USD";

    @Option(names = "--in-flight", paramLabel = "N", description = "The most payments outstanding. Default: 100000; flat out, 48 batches, 2000 singly, or 12000 with --client.")
    private @Nullable Integer inFlight;

    @Option(names = "--threads", paramLabel = "N", description = "Default: two for every five cores, or one with --client, which has threads of its own.")
    private @Nullable Integer threads;

    @Option(names = "--connections", paramLabel = "N", description = "The most in all, shared evenly by the nodes. Default: 12288")
    private int connections = 12_288;

    @Option(names = "--pipeline", paramLabel = "N", description = "The most requests in flight on one connection. Default: 1, or 1024 with --http2.")
    private @Nullable Integer pipeline;

    @Option(names = "--http2", description = "Send each request in HTTP/2, so that a few connections carry them all.")
    boolean http2;

    void validate() {
        rates.forEach(rate -> within("--rate", rate, 1, 100_000_000));
        within("--seconds", seconds, 1, 1_000_000);
        within("--warm-up", warmUpSeconds, 0, 1_000_000);
        within("--batch", batch, 1, 1000);
        within("--linger", lingerMillis, 0, 1000);
        within("--flash-sale", flashRate, 0, 100_000_000);
        within("--customers", customers, 1, MOST_ACCOUNTS);
        within("--merchants", merchants, 1, MOST_ACCOUNTS / 50);
        within("--in-flight", inFlight(), 1, 10_000_000);
        within("--threads", wantedThreads(), 1, 1024);
        within("--connections", connections, 1, 1_000_000);
        within("--pipeline", pipeline(), 1, MOST_PIPELINED);
        require(currency.matches("[A-Z]{3}"), "--currency must be an ISO 4217 code, such as USD");
        require(!client || batch == 1, "give --client or --batch, not both");
        require(!client || !http2, "give --client or --http2, not both");
        require(p99Millis > 0, "--p99 must be above 0");
        require(!(search && flatOut), "give --search or --flat-out, not both");
        require(!search || rates.size() == 1, "--search starts from one --rate");
    }

    static void within(String option, int value, int least, int most) {
        require(value >= least && value <= most, option + " must be " + least + " to " + most);
    }

    static void require(boolean condition, String problem) {
        if (!condition) throw new CommandFailure(problem, ExitCode.USAGE);
    }

    Workload workload() {
        return new Workload(customers, merchants, spread, currency, paymentsAlone, cards, stripe, tagged, longNames,
                minimal,
                client,
                batch,
                Duration.ofMillis(lingerMillis));
    }

    List<Step> steps() {
        List<Integer> offered = flatOut ? List.of(Step.FLAT_OUT) : rates;
        return IntStream.range(0, offered.size())
                .mapToObj(i -> new Step(offered.get(i), i == offered.size() - 1 ? flashRate : 0, inFlight(),
                        Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(seconds)))
                .toList();
    }

    /** Each thread needs a customer of its own. */
    int threads() {
        return Math.min(wantedThreads(), customers);
    }

    private int wantedThreads() {
        return Objects.requireNonNullElse(threads,
                Math.ceilDiv((client ? 1 : 2) * Runtime.getRuntime().availableProcessors(), 5));
    }

    int pipeline() {
        return Objects.requireNonNullElse(pipeline, http2 ? MOST_PIPELINED : 1);
    }

    int connectionsPerThread(int nodes) {
        return Math.ceilDiv(connections, threads() * nodes);
    }

    private int inFlight() {
        return Objects.requireNonNullElse(inFlight, flatOut ? Math.max(2000, 48 * (client ? 250 : batch)) : 100_000);
    }
}
