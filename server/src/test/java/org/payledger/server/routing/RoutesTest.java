package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.server.host.Caller;
import org.payledger.server.host.Frame;

@Timeout(60)
class RoutesTest {
    private record Attempt(int node, Caller caller) {}

    private final BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private volatile int leader = 1;
    private volatile int preferred = Leaders.UNKNOWN;
    private final Routes routes = new Routes(new Loop(thread), new Leaders(new Courier() {
        @Override
        public void deliver(int node, Shipment shipment, Caller caller) {
            attempts.add(new Attempt(node, caller));
        }

        @Override
        public CompletableFuture<Boolean> whenLeading(int node, int shard) {
            return CompletableFuture.completedFuture(node == leader);
        }
    }, _ -> List.of(0, 1, 2), _ -> preferred), 100);

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void followsTheLeaderWhenTheOldOneRefuses() throws InterruptedException {
        var reply = send();
        Attempt first = attempts.take();
        leader = 2;
        first.caller().refuse(Caller.Refusal.NOT_LEADER);
        Attempt second = attempts.take();
        second.caller().reply(new byte[]{7});
        assertThat(List.of(first.node(), second.node())).containsExactly(1, 2);
        assertThat(reply.join()).containsExactly(7);
    }

    @Test
    void resendsPastASilentLeaderOnlyOnceAnotherLeads() throws InterruptedException {
        var reply = send();
        Attempt first = attempts.take();
        assertThat(attempts.poll(400, MILLISECONDS)).isNull();
        leader = 0;
        Attempt second = attempts.take();
        assertThat(second.node()).isZero();
        first.caller().refuse(Caller.Refusal.OVERLOADED);
        second.caller().reply(new byte[]{8});
        assertThat(reply.join()).containsExactly(8);
    }

    @Test
    void triesThePreferredLeaderFirstAndOnlyOnce() throws InterruptedException {
        preferred = 2;
        leader = -1;
        send();
        Attempt first = attempts.take();
        first.caller().refuse(Caller.Refusal.NOT_LEADER);
        leader = 1;
        assertThat(List.of(first.node(), attempts.take().node())).containsExactly(2, 1);
    }

    @Test
    void passesOnOverload() throws InterruptedException {
        var reply = send();
        attempts.take().caller().refuse(Caller.Refusal.OVERLOADED);
        assertThatThrownBy(reply::join).isInstanceOfSatisfying(Unavailable.class,
                refusal -> assertThat(refusal.overloaded()).isTrue());
    }

    @Test
    void givesUpWithoutALeaderAndRecoversWithOne() throws InterruptedException {
        leader = -1;
        assertThatThrownBy(send()::join).isInstanceOfSatisfying(Unavailable.class,
                refusal -> assertThat(refusal.overloaded()).isFalse());
        assertThat(attempts).isEmpty();
        leader = 2;
        send();
        assertThat(attempts.take().node()).isEqualTo(2);
    }

    private CompletableFuture<byte[]> send() {
        return CompletableFuture.completedFuture(new Shipment(0, Access.START, new Frame(1, new byte[1]), 0))
                .thenComposeAsync(routes::send, thread);
    }
}
