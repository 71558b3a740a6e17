package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.payledger.ledger.shard.state.RuleVersion;

/** A test of one payment, which has the key {@code k} and is for 100.00 USD. */
@Timeout(60)
abstract class StripeScript {
    final Path dir;
    StripeRig rig;
    String id;

    StripeScript(Path dir) throws IOException {
        this.dir = dir;
        rig = new StripeRig(dir, true, false);
        id = rig.pay("k", 10_000);
    }

    @AfterEach
    void stop() throws IOException {
        rig.close();
    }

    void restart(boolean withApi, boolean ignoreUnnamed) throws IOException {
        restart(withApi, ignoreUnnamed, RuleVersion.LATEST);
    }

    void restart(boolean withApi, boolean ignoreUnnamed, RuleVersion first) throws IOException {
        rig.close();
        rig = new StripeRig(dir, withApi, ignoreUnnamed, first);
        id = rig.pay("k", 10_000);
    }

    void restartBeforeFinalizing() throws IOException {
        restart(true, false, RuleVersion.V0_5);
        rig.ledger.announce(RuleVersion.V0_5.number());
    }

    Sale sale() {
        return rig.sale("k", 10_000);
    }

    /** Sends the new events of these types, and drops the others. */
    List<String> pushOnly(String... types) {
        return rig.send(rig.account.take().stream().filter(event -> Set.of(types).contains(event.getType())).toList());
    }

    /** Returns all the new events. */
    List<Event> pushAllBut(String type) {
        List<Event> events = rig.account.take();
        rig.send(events.stream().filter(event -> !event.getType().equals(type)).toList());
        return events;
    }

    void closeFirstException() {
        String listed = rig.exceptions().getFirst().required("id").asString();
        rig.background.call(gateway -> gateway.closeCase(listed, "seen")).join();
    }

    void expect(String state, String... exceptions) {
        assertThat(rig.state("k")).isEqualTo(state);
        assertThat(rig.exceptionKinds().stream().distinct()).as("%s", rig.exceptions())
                .containsExactlyInAnyOrder(exceptions);
    }
}
