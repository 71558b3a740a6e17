package org.payledger.consensus.replica;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.engine.Envelope;
import org.payledger.consensus.engine.Proposal;
import org.payledger.consensus.log.Damaged;
import org.payledger.net.Network;

/** Passes the calls of this node and of its peers to a replica's current run, and refuses them when there is none. */
final class LocalReplica<A> implements Replica<A> {
    private static final Duration CLOSE_LIMIT = Duration.ofSeconds(30);
    private static final String NOT_RUNNING = "the replica is not running";

    /** Makes a reply from a checkpoint. */
    @FunctionalInterface
    private interface CheckpointReader {
        byte[] read(Checkpoints.Pin checkpoint) throws IOException;
    }

    private final Setting setting;
    private final Supervisor<A> supervisor;
    private final Thread thread;

    LocalReplica(Setting setting, StateMachine<A> machine) {
        this.setting = setting;
        supervisor = new Supervisor<>(setting, machine);
        thread = Thread.ofPlatform().name("replica-" + setting.group()).daemon().start(supervisor);
    }

    boolean isOpen() {
        return thread.isAlive();
    }

    @Override
    public boolean append(byte[] entry, A attachment) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + entry.length + " bytes is over " + MAX_ENTRY_BYTES);
        }
        Run<A> run = supervisor.running();
        if (run == null || !run.engine.leads()) return false;
        Proposal proposal = run.applier.admit(entry, attachment, run.reads::board);
        if (proposal != null) run.engine.propose(proposal);
        return proposal != null;
    }

    @Override
    public void read(Runnable task, Runnable refused) {
        Run<A> run = supervisor.running();
        if (run == null || !run.engine.leads()) {
            refused.run();
        } else {
            run.reads.add(task, refused);
        }
    }

    @Override
    public void readLocal(Runnable task, Runnable refused) {
        Run<A> run = supervisor.running();
        if (run == null || !status().caughtUp()) {
            refused.run();
        } else {
            run.localReads.add(task, refused);
        }
    }

    @Override
    public ReplicaStatus status() {
        return supervisor.status();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(int node) {
        return whileRunning(run -> run.transferLeadership(node));
    }

    @Override
    public CompletableFuture<Void> addMember(int node) {
        return whileRunning(run -> run.admissions.invite(node));
    }

    @Override
    public CompletableFuture<Void> removeMember(int node) {
        return whileRunning(run -> run.admissions.remove(node));
    }

    @Override
    public CompletableFuture<Void> checkpoint() {
        return whileRunning(run -> run.engine.checkpoint());
    }

    @Override
    public void halt(String reason) {
        Run<A> run = supervisor.running();
        if (run != null) run.applier.fail(new Halt(Halt.Remedy.DOUBT, reason));
    }

    @Override
    public void close() {
        supervisor.close();
        try {
            thread.join(CLOSE_LIMIT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Takes a request of the Raft protocol. */
    void receive(int fromNode, byte[] request, Network.Responder responder) {
        Run<A> run = supervisor.running();
        if (run == null) {
            responder.refuse(NOT_RUNNING);
        } else {
            run.engine.receive(fromNode, request, responder);
        }
    }

    /** Takes a {@link Request}. */
    void answer(int fromNode, byte[] bytes, Network.Responder responder) {
        Request request = Neighbours.REQUESTS.decode(Arrays.copyOfRange(bytes, Envelope.BYTES, bytes.length));
        CompletableFuture<byte[]> reply = switch (request) {
            case Request.Compare compare -> {
                Standing standing = supervisor.standing(compare);
                yield standing == null
                        ? notRunning()
                        : CompletableFuture.completedFuture(Neighbours.STANDINGS.encode(standing));
            }
            case Request.Join join ->
                whileRunning(run -> run.admissions.judge(fromNode, join)).thenApply(Neighbours.VERDICTS::encode);
            case Request.Describe(long index) -> fromCheckpoint(index,
                    checkpoint -> Neighbours.MANIFESTS.encode(checkpoint.manifest()));
            case Request.Read(long index, int file, long offset, int length) -> fromCheckpoint(index, checkpoint -> {
                long size = checkpoint.manifest().files().get(file).bytes();
                if (length < 0 || length > Download.CHUNK_BYTES || offset < 0 || offset > size - length) {
                    throw new ConsensusException("the range is not within the file");
                }
                return checkpoint.read(file, offset, length);
            });
            case Request.Suspect(long index, int file) -> fromCheckpoint(index, checkpoint -> {
                checkpoint.verify(checkpoint.manifest().files().get(file));
                return new byte[0];
            });
        };
        reply.whenComplete((answer, failure) -> {
            if (failure == null) {
                responder.reply(answer);
            } else {
                responder.refuse(failure.toString());
            }
        });
    }

    private CompletableFuture<byte[]> fromCheckpoint(long index, CheckpointReader reader) {
        return whileRunning(run -> {
            try (Checkpoints.Pin checkpoint = run.holdings.checkpoints().pinForPeer(index)) {
                if (checkpoint == null) throw new ConsensusException("checkpoint " + index + " is gone");
                return CompletableFuture.completedFuture(reader.read(checkpoint));
            } catch (IOException e) {
                run.applier.fail(e instanceof Damaged ? e : new Halt(Halt.Remedy.DOUBT, "its disk failed: " + e));
                return CompletableFuture.failedFuture(e);
            }
        });
    }

    /** Does something on a worker, since the engine's locks may be held while it waits for the disk. */
    private <T> CompletableFuture<T> whileRunning(Function<Run<A>, CompletableFuture<T>> action) {
        Run<A> run = supervisor.running();
        if (run == null) return notRunning();
        return CompletableFuture.supplyAsync(() -> action.apply(run), setting.workers()).thenCompose(begun -> begun);
    }

    private static <T> CompletableFuture<T> notRunning() {
        return CompletableFuture.failedFuture(new ConsensusException(NOT_RUNNING));
    }
}
