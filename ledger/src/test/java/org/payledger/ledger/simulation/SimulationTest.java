package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.protocol.Command;

/** Choose the seeds with {@code -Dsimulation.from=N -Dsimulation.seeds=COUNT}. */
final class SimulationTest {
    private static final long FROM = Long.getLong("simulation.from", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", 3000);

    @Test
    void keepsEveryPromise() {
        LongStream.range(FROM, FROM + SEEDS).parallel().forEach(SimulationTest::run);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(run(seed).world.trace).isEqualTo(run(seed).world.trace).isNotEqualTo(run(seed + 1).world.trace);
        }
    }

    @Test
    void reachesEveryKindOfTransaction() {
        assertThat(LongStream.range(0, 50).mapToObj(SimulationTest::run).flatMap(done -> done.truth.steps.stream())
                .<Class<?>>map(step -> step.recorded().cause().getClass()).distinct())
                .containsExactlyInAnyOrder(Cause.class.getPermittedSubclasses());
    }

    @Test
    void reachesEveryWayOfOpeningAPart() {
        assertThat(LongStream.range(0, 50).mapToObj(SimulationTest::run).flatMap(done -> done.world.shards.stream())
                .flatMap(SimulatedShard::commands).<Class<?>>map(Command::getClass).distinct())
                .contains(Command.Join.class, Command.Invite.class, Command.Open.class);
    }

    private static Simulation run(long seed) {
        Simulation simulation = new Simulation(seed);
        try {
            simulation.run();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("replay with -Dsimulation.from=" + seed + " -Dsimulation.seeds=1", failure);
        }
        return simulation;
    }
}
