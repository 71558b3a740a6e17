package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.Examination;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.recovery.Inquest;
import org.payledger.ledger.protocol.Candidacy;
import org.payledger.server.cluster.Inquests.Stance;
import org.payledger.server.host.log.Survivor;

/** Takes the {@link Inquest} of one force request to whoever speaks for each shard. Its work is done on the cluster's loop. */
final class ForceRequestHearing implements Examination {
    final Survivor survivor;

    private final ClusterContext node;
    private final Inquests inquests;
    private final CompletableFuture<Inquest> inquest;
    private Map<Integer, Stance> speakers = Map.of();
    private volatile boolean closed;

    ForceRequestHearing(ClusterContext node, Inquests inquests, Survivor survivor) {
        this.node = node;
        this.inquests = inquests;
        this.survivor = survivor;
        inquest = survivor.tail().thenApplyAsync(
                tail -> new Inquest(new Gateway(new Port(), node.map().rules(), () -> node.map().slots()), tail),
                node.loop());
    }

    /** Any thread may ask, once the hearing has {@linkplain Inquests#enter entered}. */
    Candidacy candidacy() {
        return inquest.resultNow().candidacy();
    }

    @Override
    public CompletableFuture<Ruling> resume() {
        return inquest.thenComposeAsync(begun -> {
            if (!closed) inquests.enter(begun.candidacy().shard(), this);
            return hear(begun);
        }, node.loop());
    }

    @Override
    public boolean mayBeCountedOn() {
        return inquest.state() == Future.State.SUCCESS && inquest.resultNow().hasAccepted();
    }

    @Override
    public void close() {
        closed = true;
        node.loop().execute(() -> inquests.withdraw(this));
    }

    private CompletableFuture<Ruling> hear(Inquest begun) {
        return inquests.survey().thenCompose(
                panel -> panel.vouchers().map().version() == node.map().version() ? hear(begun, panel) : hear(begun));
    }

    private CompletableFuture<Ruling> hear(Inquest begun, Panel panel) {
        int own = begun.candidacy().shard();
        speakers = panel.speakersBeside(own);
        List<Integer> absent = panel.absentBeside(own);
        if (!absent.isEmpty()) return completedFuture(panel.without(absent));
        List<Integer> led = speakers.values().stream().filter(Stance::leads).map(Stance::shard).toList();
        List<Candidacy> copies = speakers.values().stream().map(Stance::candidacy).filter(Objects::nonNull).toList();
        return begun.hear(led, copies, node.map().slotsAfterMove().shards()).thenCompose(finding -> switch (finding) {
            case Inquest.Obey(int kept, var record) -> survivor.obey(kept, record);
            case Inquest.Decline(String reason) -> completedFuture(new Decline(reason, true));
            case Inquest.Wait(String reason) -> completedFuture(new Wait(reason));
            case Inquest.Ask(List<Integer> shards) -> completedFuture(panel.without(shards));
        });
    }

    /** It fails once the force request has ended, which stops a long search. */
    private final class Port implements ShardPort {
        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            return Chore.DONE.thenComposeAsync(_ -> {
                if (closed) throw new Unavailable("the force request has ended", false);
                return inquests.ask(Objects.requireNonNull(speakers.get(shard)), access, frame);
            }, node.loop());
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            throw new UnsupportedOperationException("an inquest reads no balances");
        }

        @Override
        public void soon(Runnable task) {
            node.loop().execute(task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            node.loop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
        }
    }
}
