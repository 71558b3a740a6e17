package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.ReplyReader;

/** Sends commands and queries, those of one loop turn in one frame per shard, and carries the clock between shards. */
public final class Calls {
    public static final int VERSION_6 = 6;
    public static final int VERSION_7 = 7;
    public static final int VERSION_8 = 8;
    public static final int VERSION_9 = 9;

    private static final int MAX_FRAME_BYTES = 128 * 1024;
    private static final int MAX_FRAME_CALLS = 1024;
    /** With the pauses of {@link #pause}, a slot may be between shards for about two seconds. */
    private static final int MAX_HOPS = 45;
    private static final Backoff PAUSES = new Backoff(1, 50);
    private static final int MAX_SWEEPS = 100;

    private static final int ACCESSES = ShardPort.Access.values().length;

    /** What waits for one call's reply. Exactly one of these is called, unless {@link #receive} throws. */
    public interface Receiver {
        /** @param reply positioned at this call's reply, and good only until this returns */
        void receive(ReplyReader.Kind kind, ReplyReader reply);

        void fail(Throwable failure);
    }

    private static final class FutureReply extends CompletableFuture<Reply> implements Receiver {
        @Override
        public void receive(ReplyReader.Kind kind, ReplyReader reply) {
            complete(reply.reply());
        }

        @Override
        public void fail(Throwable failure) {
            completeExceptionally(failure);
        }
    }

    /**
     * What a call comes to. Its usual reply decides that at once, so that nothing else is in flight meanwhile. Any other
     * reply goes on with futures.
     */
    public abstract static class Result<T> extends CompletableFuture<T> implements Receiver {
        public abstract boolean isUsual(Reply reply);

        public abstract T of(Reply usual);

        /** @param first is complete already, and makes a failure of whatever its dependents throw */
        public abstract CompletableFuture<T> goOn(CompletableFuture<Reply> first);

        @Override
        public final void receive(ReplyReader.Kind kind, ReplyReader replies) {
            Reply reply = replies.reply();
            if (isUsual(reply)) {
                complete(of(reply));
                return;
            }
            goOn(completedFuture(reply)).whenComplete((later, failure) -> {
                if (failure == null) {
                    complete(later);
                } else {
                    fail(failure);
                }
            });
        }

        @Override
        public final void fail(Throwable failure) {
            completeExceptionally(failure);
        }
    }

    /** The frame that is being filled for one shard. To add a call, write it to {@link #frame} and then {@link #await}. */
    public final class Outbox {
        private final int shard;
        private final ShardPort.Access access;
        /** Whether its calls are those of a {@link Recall}, which sees to what they still lack. */
        private final boolean isOfRecalls;
        /** Whether its calls are those of {@link #readToFinish}. */
        private final boolean finishesReads;
        private final Encoder frame = new Encoder(256);
        private final List<Receiver> waiting = new ArrayList<>();

        private Outbox(int shard, ShardPort.Access access, boolean isOfRecalls, boolean finishesReads) {
            this.finishesReads = finishesReads;
            this.isOfRecalls = isOfRecalls;
            this.shard = shard;
            this.access = access;
        }

        public Encoder frame() {
            if (waiting.isEmpty()) {
                if (filled.isEmpty()) port.soon(flush);
                filled.add(this);
                Frames.start(frame);
                Command.Pass pass = passes.isEmpty() || access == ShardPort.Access.READ ? null : passes.get(shard);
                if (pass != null) {
                    Frames.COMMANDS.write(frame, pass);
                    waiting.add(new FutureReply());
                }
            }
            return frame;
        }

        public void await(Receiver receiver) {
            waiting.add(receiver);
            if (waiting.size() == MAX_FRAME_CALLS || frame.size() >= MAX_FRAME_BYTES) send();
        }

        private <C, R extends Receiver> R add(Codec<C> codec, C call, R receiver) {
            codec.write(frame(), call);
            await(receiver);
            return receiver;
        }

        private void send() {
            if (waiting.isEmpty()) return;
            Receiver[] sent = waiting.toArray(new Receiver[0]);
            waiting.clear();
            send(Frames.finish(frame, clock), sent);
        }

        private void send(byte[] calls, Receiver[] sent) {
            (finishesReads ? port.sendToFinish(shard, calls) : port.send(shard, access, calls))
                    .whenComplete((replies, failure) -> {
                        if (failure != null) {
                            fail(sent, 0, failure);
                            return;
                        }
                        int settled = deliver(shard, replies, sent,
                                isOfRecalls ? null : new SentFrame(Calls.this, shard, access, calls));
                        if (settled == sent.length) return;
                        if (access == ShardPort.Access.READ && settled > 0) {
                            send(Frames.withoutQueries(calls, settled), Arrays.copyOfRange(sent, settled, sent.length));
                        } else {
                            fail(sent, settled,
                                    new Unavailable("the answers were too large to be sent together", true));
                        }
                    });
        }
    }

    /** The release of an account's expired holds on a shard. */
    private record Expiry(int shard, String account) {}

    final RecentRecalls recalls = new RecentRecalls();

    private final ShardPort port;
    private final Supplier<SlotMap> map;
    private final Runnable flush = this::flush;
    private final List<Outbox> filled = new ArrayList<>();
    /** For the shards that a forced quorum has touched. */
    private final Map<Integer, Command.Pass> passes = new HashMap<>();
    private @Nullable Outbox[] outboxes = {};
    private final Map<Integer, Outbox> recallOutboxes = new HashMap<>();
    private final Map<Integer, Outbox> finishingOutboxes = new HashMap<>();
    private final Map<Expiry, CompletableFuture<Reply>> expiries = new HashMap<>();
    private VolumePort archive = VolumePort.NONE;
    private long clock;
    long recalled;

    public Calls(ShardPort port, Supplier<SlotMap> map) {
        this.port = port;
        this.map = map;
    }

    public void readHistoryFrom(VolumePort volumes) {
        archive = volumes;
    }

    /** How many records this gateway's queries have brought from the archive so far. */
    public long recalled() {
        return recalled;
    }

    /** The latest time of any shard that has replied. */
    public long clock() {
        return clock;
    }

    public void saw(long time) {
        clock = Math.max(clock, time);
    }

    public int shards() {
        return map.get().shards();
    }

    public int shardOf(int slot) {
        return map.get().shardOf(slot);
    }

    /** See {@link ShardPort#admit}. */
    public Applicant.@Nullable Ticket admit(int shard, int other, int bytes, Applicant applicant) {
        return port.admit(shard, other, bytes, applicant);
    }

    /** See {@link ShardPort#hasTroubledShard}. */
    public boolean hasTroubledShard() {
        return port.hasTroubledShard();
    }

    /** Sends a command that begins a request, once its shard has room. */
    public CompletableFuture<Reply> start(int shard, Command command) {
        return whenAdmitted(shard, ShardPort.Access.START, command, new FutureReply());
    }

    public <T> CompletableFuture<T> start(int shard, Command command, Result<T> result) {
        return whenAdmitted(shard, ShardPort.Access.START, command, result);
    }

    /** Sends a command that begins a request which has been admitted already. */
    public CompletableFuture<Reply> startAdmitted(int shard, Command command) {
        return outbox(shard, ShardPort.Access.START).add(Frames.COMMANDS, command, new FutureReply());
    }

    /** Sends a request's first change to a shard that it has only just looked up, once that has room. */
    public CompletableFuture<Reply> writeWhenAdmitted(int shard, Command command) {
        return whenAdmitted(shard, ShardPort.Access.FINISH, command, new FutureReply());
    }

    private <R extends Receiver> R whenAdmitted(int shard, ShardPort.Access access, Command command, R receiver) {
        var call = new AdmittedCall(outbox(shard, access), command, receiver);
        Applicant.Ticket ticket = admit(shard, shard, 0, call);
        if (ticket != null) call.begin(ticket);
        return receiver;
    }

    /** Sends a small query about the present. */
    <T> CompletableFuture<T> read(int shard, Query query, Result<T> result) {
        return outbox(shard, ShardPort.Access.READ).add(Frames.QUERIES, query, result);
    }

    public CompletableFuture<Reply> write(int shard, Command command) {
        return outbox(shard, ShardPort.Access.FINISH).add(Frames.COMMANDS, command, new FutureReply());
    }

    /** Asks how far a shard has recovered from forced quorums, and learns its password. */
    public CompletableFuture<Reply.Doubting> doubts(int shard) {
        return read(shard, new Query.Doubts()).thenApply(reply -> {
            Reply.Doubting state = (Reply.Doubting) reply;
            Long password = state.password();
            if (password != null) learn(shard, password);
            return state;
        });
    }

    /** A leader of release 0.5.0 cannot answer this. */
    public CompletableFuture<Milestones> milestones(int shard) {
        return read(shard, new Query.MilestonesOf()).thenApply(reply -> ((Reply.Testimony) reply).milestones());
    }

    /** Whether a shard has reached cluster version 6, which it may do before or after the gateway hears of that. */
    public CompletableFuture<Boolean> hasVersion6(int shard) {
        return hasVersion(shard, VERSION_6);
    }

    public CompletableFuture<Boolean> hasVersion(int shard, int wanted) {
        return read(shard, new Query.Status()).thenApply(reply -> {
            Integer version = ((Reply.Status) reply).status().version();
            return version != null && version >= wanted;
        });
    }

    /** Whether the gateway learned a shard's password after this reading of its {@link #clock}. */
    public boolean isOutdated(int shard, long since) {
        Command.Pass pass = passes.isEmpty() ? null : passes.get(shard);
        return pass != null && since < pass.since();
    }

    /**
     * Sends a command that has no date of its own, and rests on what was learned since a reading of the {@link #clock}. It
     * fails as {@linkplain Unavailable#isOutdated outdated} if a forced quorum may have undone that.
     */
    public CompletableFuture<Reply> relay(int shard, long since, Command command) {
        return (isOutdated(shard, since) ? completedFuture(Reply.OUTDATED) : write(shard, command))
                .thenApply(Unavailable::unlessOutdated);
    }

    /** A query's time must not be beyond {@link #clock}, since a shard that is behind it is moved up to that. */
    public CompletableFuture<Reply> read(int shard, Query query) {
        return read(outbox(shard, ShardPort.Access.READ), query);
    }

    private CompletableFuture<Reply> read(Outbox outbox, Query query) {
        int shard = outbox.shard;
        Query prepared = recalls.prepare(shard, query);
        CompletableFuture<Reply> reply = outbox.add(Frames.QUERIES, prepared, new FutureReply());
        if (prepared.bulky()) outbox.send();
        return query.asOf() == 0
                ? reply
                : reply.thenCompose(first -> first instanceof Reply.Behind
                        ? write(shard, new Command.Tick()).thenCompose(_ -> read(outbox, query))
                        : completedFuture(first));
    }

    /** Reads what accounts hold. If one has too many expired holds for a read to leave out, it has them released. */
    public CompletableFuture<Reply> readHeld(int shard, Query query) {
        return readHeld(outbox(shard, ShardPort.Access.READ), query);
    }

    /** Like {@link #readHeld}, for work that has been admitted. It is not refused because its shard lags. */
    public CompletableFuture<Reply> readToFinish(int shard, Query query) {
        return readHeld(
                finishingOutboxes.computeIfAbsent(shard, _ -> new Outbox(shard, ShardPort.Access.READ, false, true)),
                query);
    }

    private CompletableFuture<Reply> readHeld(Outbox outbox, Query query) {
        return read(outbox, query).thenCompose(reply -> reply instanceof Reply.Unswept(String account)
                ? expire(new Expiry(outbox.shard, account)).thenCompose(_ -> readHeld(outbox, query))
                : completedFuture(reply));
    }

    /** Reads and their retries share one series of commands, since a log entry releases only so many holds for all of them. */
    private CompletableFuture<Reply> expire(Expiry expiry) {
        CompletableFuture<Reply> shared = expiries.get(expiry);
        if (shared != null) return shared;
        CompletableFuture<Reply> begun = new CompletableFuture<>();
        expiries.put(expiry, begun);
        writeUntilDone(expiry.shard, new Command.Expire(expiry.account)).whenComplete((reply, failure) -> {
            expiries.remove(expiry);
            if (failure == null) begun.complete(reply);
            else
                begun.completeExceptionally(failure);
        });
        return begun;
    }

    /** Repeats a command that may need several log entries to release an account's expired holds. */
    public CompletableFuture<Reply> writeUntilDone(int shard, Command command) {
        return writeUntilDone(shard, command, MAX_SWEEPS);
    }

    private CompletableFuture<Reply> writeUntilDone(int shard, Command command, int left) {
        return write(shard, command).thenCompose(reply -> {
            if (!(reply instanceof Reply.Later)) return completedFuture(reply);
            if (left == 1) throw new Unavailable("the account's expired holds are being released", false);
            return writeUntilDone(shard, command, left - 1);
        });
    }

    /** Calls the owner of a slot, following it if it has moved. */
    public CompletableFuture<Reply> atOwner(int slot, IntFunction<CompletableFuture<Reply>> call) {
        return follow(shardOf(slot), call, 0);
    }

    public CompletableFuture<Reply> writeHome(String account, Command command) {
        return atOwner(SlotMap.slotOf(account), shard -> write(shard, command));
    }

    /** Runs a task after the work that is ready now. */
    public void soon(Runnable task) {
        port.soon(task);
    }

    /** Runs a task after a delay. */
    public void after(long millis, Runnable task) {
        port.after(millis, task);
    }

    /** Waits before a further try: not at all for the first two, and then longer each time. */
    public CompletableFuture<Boolean> pause(int tries) {
        if (tries < 2) return completedFuture(true);
        CompletableFuture<Boolean> waited = new CompletableFuture<>();
        port.after(PAUSES.millis(tries - 2), () -> waited.complete(true));
        return waited;
    }

    private CompletableFuture<Reply> follow(int shard, IntFunction<CompletableFuture<Reply>> call, int hops) {
        return call.apply(shard).thenCompose(reply -> follow(shard, reply, call, hops));
    }

    /** Goes on from the reply of a shard that was taken for a slot's owner, after so many hops. */
    public CompletableFuture<Reply> follow(int shard, Reply reply, IntFunction<CompletableFuture<Reply>> call,
            int hops) {
        if (reply instanceof Reply.Doubting) {
            throw Unavailable.whileMending(shard);
        }
        if (reply instanceof Reply.Backfilling) throw Unavailable.whileBackfilling();
        if (!(reply instanceof Reply.Moved moved)) return completedFuture(reply);
        if (hops == MAX_HOPS) throw new Unavailable("the slot is moving between shards", false);
        return pause(hops).thenCompose(_ -> follow(moved.shard(), call, hops + 1));
    }

    public Outbox outbox(int shard, ShardPort.Access access) {
        int index = shard * ACCESSES + access.ordinal();
        if (index >= outboxes.length) outboxes = Arrays.copyOf(outboxes, index + 1);
        Outbox outbox = outboxes[index];
        if (outbox == null) {
            outbox = new Outbox(shard, access, false, false);
            outboxes[index] = outbox;
        }
        return outbox;
    }

    private void flush() {
        for (Outbox outbox : filled)
            port.whenWritable(outbox.shard, outbox::send);
        filled.clear();
    }

    /** Gives the reply as it is. Only such queries share its frame, so that they hold up no others. */
    CompletableFuture<Reply> readAided(int shard, Query.Aided query) {
        Outbox outbox = recallOutboxes.computeIfAbsent(shard,
                _ -> new Outbox(shard, ShardPort.Access.READ, true, false));
        boolean isBulky = query.bulky();
        if (isBulky) outbox.send();
        CompletableFuture<Reply> reply = outbox.add(Frames.QUERIES, query, new FutureReply());
        if (isBulky) outbox.send();
        return reply;
    }

    /** Sends so many calls as a frame of their own, and gives the reply to the last as it is. */
    CompletableFuture<Reply> sendAlone(int shard, ShardPort.Access access, Encoder frame, int count) {
        FutureReply[] waiting = Stream.generate(FutureReply::new).limit(count).toArray(FutureReply[]::new);
        return port.send(shard, access, Frames.finish(frame, clock)).thenCompose(replies -> {
            if (deliver(shard, replies, waiting, null) < count) throw new Unavailable("the answer was too large", true);
            return waiting[count - 1];
        });
    }

    /**
     * Returns how many calls have been answered, have failed or are being recalled. The shard has left out the rest.
     *
     * @param sent null if a {@link Reply.Archived} is to be delivered like any other
     */
    private int deliver(int shard, byte[] frame, Receiver[] waiting, @Nullable SentFrame sent) {
        ReplyReader replies = new ReplyReader();
        int next = 0;
        try {
            saw(replies.open(frame));
            for (; next < waiting.length; next++) {
                if (!replies.hasMore()) return next;
                ReplyReader.Kind kind = replies.next();
                Long password = replies.takePassword();
                if (password != null) learn(shard, password);
                RuntimeException failure = replies.failure();
                if (failure != null) waiting[next].fail(failure);
                else if (kind == ReplyReader.Kind.OTHER && replies.reply() instanceof Reply.DateUnconfirmed)
                    waiting[next].fail(Unavailable.ofUnconfirmedDate());
                else if (sent != null && kind == ReplyReader.Kind.OTHER
                        && replies.reply() instanceof Reply.Archived lack)
                    sent.recall(next, lack, archive, waiting[next]);
                else
                    waiting[next].receive(kind, replies);
            }
        } catch (RuntimeException failure) {
            fail(waiting, next, failure);
        }
        return waiting.length;
    }

    /** The clock moves on, so that every earlier reading of it is less than every later one. */
    private void learn(int shard, long password) {
        Command.Pass known = passes.get(shard);
        if (known == null || known.password() != password) passes.put(shard, new Command.Pass(password, ++clock));
    }

    private static void fail(Receiver[] waiting, int first, Throwable failure) {
        for (int i = first; i < waiting.length; i++) {
            waiting[i].fail(failure);
        }
    }
}
