package org.payledger.net;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.payledger.runtime.Loops;

/** The {@link Network} of a node. Each loop has its own links, so sending takes no lock and no other thread. */
public final class Mesh implements Network, Sockets.Acceptor {
    private final int self;
    private final Sockets sockets;
    private final Supplier<Grid> grid;
    private final long packetNanos;
    private final List<Endpoint> endpoints;
    private final Services services = new Services();
    private final Map<Integer, Long> processes = new ConcurrentHashMap<>();
    private final Complaints complaints = new Complaints();
    private final RoutedRequests routedRequests = new RoutedRequests();
    private volatile IntPredicate withEarlierReleases = _ -> true;
    private volatile BooleanSupplier isWarm = () -> true;

    /**
     * @param process the random number by which peers know this process
     * @param perPacket the time that the {@link Pacer} allows for each packet to or from another machine
     */
    public Mesh(int self, long process, Loops loops, Sockets sockets, Supplier<Grid> grid, Duration perPacket) {
        this.self = self;
        this.sockets = sockets;
        this.grid = grid;
        packetNanos = perPacket.toNanos();
        endpoints = IntStream.range(0, loops.all().size())
                .mapToObj(index -> new Endpoint(this, index, loops.all().size(), loops.all().get(index), process,
                        perPacket))
                .toList();
        serve(Service.INQUIRY, (_, ids, responder) -> responder.reply(routedRequests.declareLost(ids)));
        serve(Service.SUSPICION, (_, warning, responder) -> {
            endpoints.forEach(endpoint -> endpoint.loop().enter(() -> endpoint.heedWarning(warning)));
            responder.reply(new byte[0]);
        });
    }

    /**
     * Says when nodes of earlier releases take part. At other times all that they send is dropped, but for {@link Service#CLUSTER},
     * by which they learn that they must stop. If they were not heard at all, they could go on serving among themselves.
     *
     * @param condition takes a peer's {@link Connection#releasesBehind}
     */
    public void workWithEarlierReleasesWhile(IntPredicate condition) {
        withEarlierReleases = condition;
    }

    boolean worksWith(int releasesBehind) {
        return withEarlierReleases.test(releasesBehind);
    }

    @Override
    public void relayWhile(BooleanSupplier warm) {
        isWarm = warm;
    }

    boolean isWarm() {
        return isWarm.getAsBoolean();
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void serve(Service service, Handler handler) {
        services.set(service, handler);
    }

    @Override
    public void receive(Service service, Receiver receiver) {
        services.set(service, receiver);
    }

    @Override
    public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeoutMillis) {
        var reply = new CompletableFuture<byte[]>();
        Endpoint endpoint = current();
        if (request.length > MAX_PAYLOAD_BYTES) {
            endpoint.loop().execute(() -> reply.completeExceptionally(
                    new CallFailed(CallFailed.Reason.REFUSED,
                            "a request of " + request.length + " bytes is too large")));
        } else {
            endpoint.loop().enter(() -> endpoint.call(node, service, lane, request, timeoutMillis, reply));
        }
        return reply;
    }

    @Override
    public void whenWritable(int node, Runnable task) {
        Endpoint endpoint = current();
        if (endpoint.loop().isCurrent()) endpoint.whenWritable(node, task);
        else
            task.run();
    }

    @Override
    public void send(int node, Service service, byte[] message) {
        if (message.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("a message of " + message.length + " bytes is too large");
        }
        Endpoint endpoint = current();
        endpoint.loop().enter(() -> endpoint.send(node, service, message));
    }

    @Override
    public long scarcePacketNanos() {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.isShortOfPackets()) return packetNanos;
        }
        return 0;
    }

    @Override
    public boolean isDown(int node) {
        Endpoint endpoint = current();
        return endpoint.loop().isCurrent() && endpoint.isDown(node);
    }

    @Override
    public void accept(int loop, boolean bulk, Connection connection) {
        endpoint(loop).accept(bulk, connection);
    }

    Endpoint endpoint(int loop) {
        return endpoints.get(loop % endpoints.size());
    }

    Sockets sockets() {
        return sockets;
    }

    Grid grid() {
        return grid.get();
    }

    Services services() {
        return services;
    }

    RoutedRequests routedRequests() {
        return routedRequests;
    }

    /** For each node, the process that was last found at its address. */
    Map<Integer, Long> processes() {
        return processes;
    }

    Complaints complaints() {
        return complaints;
    }

    private Endpoint current() {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.loop().isCurrent()) return endpoint;
        }
        return endpoints.getFirst();
    }
}
