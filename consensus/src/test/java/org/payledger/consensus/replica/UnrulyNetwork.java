package org.payledger.consensus.replica;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Decoder;
import org.payledger.consensus.core.Message;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;

/** Takes the liberties with one-way messages that the contract allows and a connection rarely does. */
record UnrulyNetwork(Network real, Loop loop, Group group) implements Network {
    @Override
    public int self() {
        return real.self();
    }

    @Override
    public void serve(Service service, Handler handler) {
        real.serve(service, handler);
    }

    @Override
    public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeoutMillis) {
        if (lane == Lane.BULK) group.bulkRequests++;
        return real.call(node, service, lane, request, timeoutMillis);
    }

    @Override
    public void receive(Service service, Receiver receiver) {
        real.receive(service, receiver);
    }

    @Override
    public void send(int node, Service service, byte[] bytes) {
        Decoder in = new Decoder(bytes);
        Wire.group(in);
        Message message = Wire.packet(in).message();
        if (message != null && group.lost.test(new Group.Letter(self(), node, message))) return;
        SplittableRandom random = group.random;
        if (random.nextDouble() < group.unruliness) {
            loop.schedule(random.nextLong(1L << random.nextInt(20, 34)), () -> real.send(node, service, bytes));
        }
        if (random.nextDouble() >= group.unruliness) real.send(node, service, bytes);
    }

    @Override
    public boolean isDown(int node) {
        return real.isDown(node);
    }
}
