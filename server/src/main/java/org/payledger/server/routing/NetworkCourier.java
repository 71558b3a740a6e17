package org.payledger.server.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.Caller;
import org.payledger.server.host.Caller.Refusal;
import org.payledger.server.host.Frame;
import org.payledger.server.host.ShardHost;

/**
 * Both ends of the shard service. A frame for this node is handed over as it is. A request to another is a kind (an
 * {@link Access}, or the question whether it leads), the shard, the frame's id, what {@link Replacements} needs, and the frame; the answer is a status (a
 * {@link Refusal}, or success) and the frame of replies.
 */
public final class NetworkCourier implements Courier {
    private static final byte WHEN_LEADING = -1;
    private static final byte SUCCESS = -1;
    private static final int HEADER_BYTES = 2 + Integer.BYTES + 2 * Long.BYTES;
    private static final long LEADING_WAIT_MILLIS = 250;
    private static final Access[] ACCESSES = Access.values();

    private final Network network;
    private final Grid grid;
    private final AtomicLong copies = new AtomicLong();
    private final Replacements replacements = new Replacements();
    private final Sweepers sweepers;
    private final IntFunction<@Nullable ShardHost> hosts;

    public NetworkCourier(Network network, IntFunction<@Nullable ShardHost> hosts, IntSupplier nodes,
            Supplier<List<Integer>> activeByZone,
            ScheduledExecutorService timer) {
        sweepers = new Sweepers(network, activeByZone);
        grid = new Grid(network, nodes, timer);
        this.network = network;
        this.hosts = hosts;
        network.serve(Service.SHARD, (_, request, responder) -> answer(request, responder));
    }

    @Override
    public void deliver(int node, int shard, Access access, Frame frame, Caller caller) {
        if (node == network.self()) {
            ShardHost host = hosts.apply(shard);
            if (host == null) caller.refuse(Refusal.NOT_LEADER);
            else
                host.submit(access, frame, caller);
            return;
        }
        call(node, Lane.FRAMES, (byte) access.ordinal(), shard, frame, DEADLINE_MILLIS)
                .whenComplete((answer, failure) -> {
                    if (failure != null) {
                        boolean full = failure instanceof CallFailed call
                                && call.reason() == CallFailed.Reason.QUEUE_FULL;
                        caller.refuse(full ? Refusal.OVERLOADED : Refusal.NOT_LEADER);
                    } else if (answer[0] == SUCCESS) {
                        caller.reply(Arrays.copyOfRange(answer, 1, answer.length));
                    } else {
                        caller.refuse(Refusal.values()[answer[0]]);
                    }
                });
    }

    @Override
    public CompletableFuture<Boolean> whenLeading(int node, int shard) {
        if (node == network.self()) {
            ShardHost host = hosts.apply(shard);
            return host == null ? CompletableFuture.completedFuture(false) : host.whenLeading(LEADING_WAIT_MILLIS);
        }
        return call(node, Lane.CONTROL, WHEN_LEADING, shard, new Frame(0, new byte[0]),
                4 * LEADING_WAIT_MILLIS)
                .handle((answer, failure) -> failure == null && answer[0] == SUCCESS);
    }

    @Override
    public CompletableFuture<byte[]> sweep(int slot, byte[] request) {
        return sweepers.ask(slot, request);
    }

    /** Starts to sweep for other nodes. */
    public void serveSweeps(BackgroundGateway gateway) {
        sweepers.serve(gateway);
    }

    private void answer(byte[] request, Network.Responder responder) {
        ByteBuffer header = ByteBuffer.wrap(request, 1, HEADER_BYTES - 1);
        int shard = header.getInt();
        long id = header.getLong();
        var caller = new Caller() {
            @Override
            public void reply(byte[] frame) {
                responder.reply(ByteBuffer.allocate(1 + frame.length).put(SUCCESS).put(frame).array());
            }

            @Override
            public void refuse(Refusal why) {
                responder.reply(new byte[]{(byte) why.ordinal()});
            }
        };
        if (request[0] == WHEN_LEADING) {
            whenLeading(network.self(), shard).thenAccept(leading -> {
                if (leading) caller.reply(new byte[0]);
                else
                    caller.refuse(Refusal.NOT_LEADER);
            });
        } else if (!replacements.admit(id, header.getLong(), header.get() != 0)) {
            caller.refuse(Refusal.NOT_LEADER);
        } else {
            deliver(network.self(), shard, ACCESSES[request[0]],
                    new Frame(id, Arrays.copyOfRange(request, HEADER_BYTES, request.length)), caller);
        }
    }

    private CompletableFuture<byte[]> call(int node, Lane lane, byte kind, int shard, Frame frame, long timeoutMillis) {
        return grid.call(node, lane, request(kind, shard, frame, false), () -> request(kind, shard, frame, true),
                timeoutMillis);
    }

    private byte[] request(byte kind, int shard, Frame frame, boolean replaces) {
        return ByteBuffer.allocate(HEADER_BYTES + frame.size()).put(kind).putInt(shard).putLong(frame.id())
                .putLong(copies.incrementAndGet()).put((byte) (replaces ? 1 : 0))
                .put(frame.calls()).array();
    }
}
