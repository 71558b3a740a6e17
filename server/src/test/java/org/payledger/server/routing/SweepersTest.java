package org.payledger.server.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.CallFailed.Reason;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

class SweepersTest {
    private static final byte[] REQUEST = {7};

    private final Map<Integer, Reason> failing = new HashMap<>();
    private final List<Integer> asked = new ArrayList<>();
    private final Sweepers sweepers = new Sweepers(new Network() {
        @Override
        public int self() {
            return 5;
        }

        @Override
        public void serve(Service service, Handler handler) {}

        @Override
        public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeout) {
            asked.add(node);
            Reason reason = failing.get(node);
            return reason == null
                    ? CompletableFuture.completedFuture(request)
                    : CompletableFuture.failedFuture(new CallFailed(reason, "planted"));
        }
    }, () -> IntStream.range(1000, 1960).boxed().toList());

    @Test
    void aSilentSweeperHasTwoDeputiesAmongTheActiveNodes() {
        failing.put(1060, Reason.TIMED_OUT);
        assertThat(sweepers.ask(1, REQUEST).join()).isEqualTo(REQUEST);
        failing.put(1380, Reason.UNREACHABLE);
        failing.put(1700, Reason.UNREACHABLE);
        assertThatThrownBy(sweepers.ask(1, REQUEST)::join).isInstanceOf(Unavailable.class);
        assertThat(asked).containsExactly(1060, 1380, 1060, 1380, 1700);
    }

    @Test
    void aSweepThatFailedIsNotRepeated() {
        failing.put(1060, Reason.REFUSED);
        assertThatThrownBy(sweepers.ask(1, REQUEST)::join).isInstanceOf(Unavailable.class);
        assertThat(asked).containsExactly(1060);
    }
}
