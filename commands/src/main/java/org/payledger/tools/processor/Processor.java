package org.payledger.tools.processor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.processor.Tally.Count;
import org.payledger.tools.processor.model.Charge;
import org.payledger.tools.processor.model.Fact;
import org.payledger.tools.processor.model.Fates;

/** A running simulated processor. Any thread may call it. */
public final class Processor implements AutoCloseable {
    /** While this many charges have facts to come, new ones are refused. */
    private static final int MAX_UNFOLDING = 200_000;
    private static final long TICK_MILLIS = 2;

    /**
     * What the processor has done.
     *
     * @param pending charges with facts to come, plus deliveries waiting or in flight
     */
    public record Status(Fates fates, long pending, Map<String, Long> counts) {
        @Override
        public String toString() {
            return counts.entrySet().stream().map(count -> count + " ").collect(Collectors.joining()) + "pending="
                    + pending;
        }
    }

    private record Unfolding(long dueMillis, Charge charge, List<Fact> fate, int next) {}

    private final Mischief mischief;
    private final Fates fates;
    private final EventLog log;
    private final EventLoopGroup loops = LoadClient.newLoops(1);
    private final EventLoop loop = loops.next();
    private final Tally tally = new Tally();
    private final ArrayDeque<Unfolding> unfolding = new ArrayDeque<>();
    private final LoadClient client;
    private final Courier courier;
    private final ProcessorApi api;
    private final Future<?> ticker;

    /** Starts listening at {@code address}, and pushes to {@code ledger}. */
    public Processor(InetSocketAddress address, Mischief mischief, LoadSettings ledger, String webhookSecret)
            throws IOException {
        mischief.validate();
        this.mischief = mischief;
        fates = mischief.fates();
        log = new EventLog();
        client = new LoadClient(loop, ledger.withConnections(64, mischief.batch == 1 ? 32 : 1));
        courier = new Courier(mischief, log, client, new Notifications(webhookSecret), tally);
        api = new ProcessorApi(address, this, log);
        ticker = loop.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
    }

    public URI url() {
        return api.url();
    }

    /** Takes all of the charges, or none if it is too far behind. A charge taken twice is reported twice. */
    public CompletableFuture<Boolean> charge(List<Charge> charges) {
        return CompletableFuture.supplyAsync(() -> {
            boolean room = unfolding.size() < MAX_UNFOLDING && !log.full();
            for (Charge charge : charges) {
                tally.add(room ? Count.CHARGES : Count.CHARGES_REFUSED);
                if (room) happen(charge, fates.of(charge), 0);
            }
            return room;
        }, loop);
    }

    public Status status() {
        return CompletableFuture
                .supplyAsync(() -> new Status(fates, (long) unfolding.size() + courier.pending(), tally.byName()), loop)
                .join();
    }

    private void tick() {
        long now = courier.nowMillis();
        while (!unfolding.isEmpty() && unfolding.element().dueMillis <= now) {
            Unfolding due = unfolding.remove();
            happen(due.charge, due.fate, due.next);
        }
        courier.pump();
    }

    private void happen(Charge charge, List<Fact> fate, int index) {
        announce(charge, fate.get(index), false);
        if (courier.dares(mischief.secondId, Count.SECOND_IDS)) announce(charge, fate.get(index), true);
        if (index + 1 < fate.size()) {
            unfolding.add(new Unfolding(courier.nowMillis() + mischief.gapMillis, charge, fate, index + 1));
        }
    }

    private void announce(Charge charge, Fact fact, boolean repeat) {
        tally.add(Count.EVENTS);
        courier.push(log.append(charge, fact, repeat, Instant.now().getEpochSecond()));
    }

    @Override
    public void close() {
        api.close();
        ticker.cancel(false);
        client.close();
        loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
        log.close();
    }
}
