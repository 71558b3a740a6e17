package org.payledger.tools.chaos.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Problem;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Response;

/**
 * Offers payments at a rate that takes no notice of the answers. It sends each one once, or gives it to the Java client. It
 * keeps only counts.
 */
public final class Flood implements AutoCloseable {
    /** The answers since the last tally, with their waits in microseconds. Wrong ones are neither 201 nor retryable. */
    public record Tally(Histogram applied, Histogram refused, long unanswered, long wrong) {}

    private final EventLoopGroup loops;
    private final List<LoadClient> clients = new ArrayList<>();
    private final @Nullable LedgerClient ledger;
    private final Recorder applied = new Recorder(2);
    private final Recorder refused = new Recorder(2);
    private final LongAdder unanswered = new LongAdder();
    private final LongAdder wrong = new LongAdder();
    private volatile int perSecond;

    /**
     * Starts at a rate of zero.
     *
     * @param ledger makes the payments, if it is given
     */
    public Flood(LoadSettings settings, @Nullable LedgerClient ledger, Population people, int threads) {
        this.ledger = ledger;
        loops = LoadClient.newLoops(threads);
        for (int i = 0; i < threads; i++)
            clients.add(new LoadClient(loops.next(), settings));
        for (LoadClient client : clients)
            client.loop().scheduleWithFixedDelay(new Source(client, settings, people)::sendDue, 1, 1, MILLISECONDS);
    }

    /** Returns whether every account is there. */
    public boolean openAccounts(Population people, Duration patience) {
        return people.accounts().stream().gather(Gatherers.windowFixed(500))
                .map(batch -> clients.getFirst().call(Requests.batch(batch), patience).join())
                .allMatch(answer -> answer.status() == 200);
    }

    public void setRate(int paymentsPerSecond) {
        perSecond = paymentsPerSecond;
    }

    public Tally tally() {
        return new Tally(applied.getIntervalHistogram(), refused.getIntervalHistogram(), unanswered.sumThenReset(),
                wrong.sumThenReset());
    }

    /**
     * One loop's share of the flood. Once every connection is full, payments wait here as a mere count. As millions of objects
     * they would stop this process for half a second at each collection, and the nodes would idle.
     */
    private final class Source {
        private final LoadClient client;
        private final Population people;
        private final long timeoutNanos;
        private final SplittableRandom random = new SplittableRandom();
        private long dueNanos = System.nanoTime();

        Source(LoadClient client, LoadSettings settings, Population people) {
            this.client = client;
            this.people = people;
            timeoutNanos = settings.timeout().toNanos();
        }

        void sendDue() {
            int rate = perSecond;
            long now = System.nanoTime();
            if (rate == 0) dueNanos = now;
            for (; dueNanos - now < 0; dueNanos += 1_000_000_000L * clients.size() / rate) {
                if (now - dueNanos > timeoutNanos) unanswered.increment();
                else if (!offer(dueNanos)) return;
            }
        }

        private boolean offer(long sinceNanos) {
            if (ledger == null) {
                return client.offer(() -> Requests.keyed(people.payment(random)), sinceNanos,
                        response -> count(response.status(), sinceNanos));
            }
            Pay pay = people.payment(random);
            ledger.pay(pay.key(),
                    new NewPayment(pay.customer(), pay.merchant(), pay.amount(), pay.fee(), pay.currency()))
                    .thenAccept(outcome -> count(statusOf(outcome), sinceNanos));
            return true;
        }
    }

    /** A call that the client itself turns away counts as refused. */
    private static int statusOf(Outcome<?> outcome) {
        return switch (outcome) {
            case Outcome.Applied<?> _ -> 201;
            case Outcome.Refused<?>(Problem problem) -> problem.status();
            case Outcome.Unknown<?>(Problem problem) when problem.code().equals("overloaded") -> 429;
            case Outcome.Unknown<?>(Problem problem) -> problem.status() == 0 ? Response.NO_ANSWER : problem.status();
        };
    }

    private void count(int status, long dueNanos) {
        long waitedMicros = (System.nanoTime() - dueNanos) / 1000;
        switch (status) {
            case 201 -> applied.recordValue(waitedMicros);
            case 429, 503 -> refused.recordValue(waitedMicros);
            case Response.NO_ANSWER -> unanswered.increment();
            default -> wrong.increment();
        }
    }

    @Override
    public void close() {
        clients.forEach(LoadClient::close);
        loops.shutdownGracefully(0, 1000, MILLISECONDS).syncUninterruptibly();
    }
}
