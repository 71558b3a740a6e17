package org.payledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

class ForgottenConnectionsTest {
    private final Simulation simulation = new Simulation(1);

    @ParameterizedTest
    @CsvSource({"0, 1, CONTROL", "1, 0, CONTROL", "0, 1, BULK", "1, 0, BULK"})
    void aNodeThatOnlyAnswersIsHeardAgainWithinSeconds(int from, int to, Lane lane) {
        Network caller = simulation.machine(from).start(1).network();
        simulation.machine(to).start(1).network().serve(Service.SHARD,
                (_, request, responder) -> responder.reply(request));
        assertThat(isAnswered(caller, to, lane)).isTrue();
        simulation.network().forgetConnections();
        for (int second = 0; second < 6; second++)
            isAnswered(caller, to, lane);
        assertThat(isAnswered(caller, to, lane)).isTrue();
    }

    private boolean isAnswered(Network caller, int to, Lane lane) {
        CompletableFuture<byte[]> reply = caller.call(to, Service.SHARD, lane, new byte[1], 900);
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        return reply.state() == Future.State.SUCCESS;
    }
}
