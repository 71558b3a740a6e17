package org.payledger.server.process;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.fairness.Tally;
import org.payledger.server.fairness.Usage;

/**
 * Sends this node's {@link Usage} to the {@link Tally} of the first of shard 0's holders that answers, and follows its verdict. A
 * node that has no writes sends nothing.
 */
final class KeyTally implements AutoCloseable {
    private static final Codec<Tally.Report> REPORTS = Codec.of(Tally.Report.class);
    private static final Codec<Tally.Verdict> VERDICTS = Codec.of(Tally.Verdict.class);
    private static final Duration ROUND = Duration.ofMillis(250);
    private static final long TIMEOUT_MILLIS = 1000;
    /** A larger cluster's nodes skip rounds, so that the tally hears at most 200 reports a second. */
    private static final int NODES_PER_ROUND = 50;

    private final Loop loop;
    private final Network network;
    private final Maps maps;
    private final Usage usage;
    private final Chore chore;
    private long rounds;
    private boolean asking;

    KeyTally(Loop loop, Network network, Maps maps, Usage usage) {
        this.loop = loop;
        this.network = network;
        this.maps = maps;
        this.usage = usage;
        var tally = new Tally(loop.nanoTime());
        network.serve(Service.KEY_USAGE, (from, request, responder) -> responder.reply(VERDICTS.encode(tally.hear(from,
                REPORTS.decode(request), loop.nanoTime(),
                ROUND.multipliedBy(roundsPerReport() + 1L).plusMillis(TIMEOUT_MILLIS).toNanos()))));
        chore = Chore.of(loop, "report the API keys' writes", ROUND, this::round);
    }

    @Override
    public void close() {
        chore.close();
    }

    private int roundsPerReport() {
        return Math.ceilDiv(maps.current().present().size(), NODES_PER_ROUND);
    }

    private void round() {
        Tally.Report report = usage.report(loop.nanoTime());
        if (asking || report.counts().isEmpty() || maps.clusterVersion() < Gateway.VERSION_8
                || ++rounds % roundsPerReport() != 0) {
            return;
        }
        asking = true;
        ask(maps.current().holdersOf(0).stream().sorted().toList(), REPORTS.encode(report))
                .whenComplete((verdict, failure) -> {
                    asking = false;
                    if (failure == null) usage.follow(VERDICTS.decode(verdict), loop.nanoTime());
                });
    }

    private CompletableFuture<byte[]> ask(List<Integer> nodes, byte[] report) {
        var verdict = network.call(nodes.getFirst(), Service.KEY_USAGE, Lane.CONTROL, report, TIMEOUT_MILLIS);
        return nodes.size() == 1
                ? verdict
                : verdict.exceptionallyCompose(_ -> ask(nodes.subList(1, nodes.size()), report));
    }
}
