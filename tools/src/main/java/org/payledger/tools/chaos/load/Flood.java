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
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Response;

/** Offers payments at a rate that takes no notice of the answers, and sends each one once. It keeps only counts. */
public final class Flood implements AutoCloseable {
    /** The answers since the last tally, with their waits in microseconds. Wrong ones are neither 201 nor retryable. */
    public record Tally(Histogram applied, Histogram refused, long unanswered, long wrong) {}

    private final EventLoopGroup loops;
    private final List<LoadClient> clients = new ArrayList<>();
    private final Recorder applied = new Recorder(2);
    private final Recorder refused = new Recorder(2);
    private final LongAdder unanswered = new LongAdder();
    private final LongAdder wrong = new LongAdder();
    private volatile int perSecond;

    /** Starts at a rate of zero. */
    public Flood(LoadSettings settings, Population people, int threads) {
        loops = LoadClient.newLoops(threads);
        for (int i = 0; i < threads; i++)
            clients.add(new LoadClient(loops.next(), settings));
        for (LoadClient client : clients)
            pace(client, people);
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

    private void pace(LoadClient client, Population people) {
        var random = new SplittableRandom();
        long[] dueNanos = {System.nanoTime()};
        client.loop().scheduleWithFixedDelay(() -> {
            int rate = perSecond;
            long now = System.nanoTime();
            if (rate == 0) dueNanos[0] = now;
            for (; dueNanos[0] - now < 0; dueNanos[0] += 1_000_000_000L * clients.size() / rate) {
                long due = dueNanos[0];
                Pay pay = people.payment(random);
                client.send(Requests.keyed(pay), response -> count(response, (System.nanoTime() - due) / 1000));
            }
        }, 1, 1, MILLISECONDS);
    }

    private void count(Response response, long waitedMicros) {
        switch (response.status()) {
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
