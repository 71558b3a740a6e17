package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;

/** Acts that are logged while ledger time waits for the clocks to be checked after a stop of three days. */
final class AdministrativeLogTest extends LedgerScript {
    private final long stop;

    AdministrativeLogTest() {
        world.startShards();
        log("before");
        stop = world.date(0);
        for (int shard = 0; shard < 4; shard++) {
            world.setDate(shard, 3 * DAY);
            world.reboot(shard);
        }
        log("first");
        log("second");
    }

    @Test
    void theyHaveTheClocksDate() {
        assertThat(subjectsAfter(stop + 2 * DAY)).containsExactly("first", "second");
        world.pass(DAY);
        world.await(gateway.advanceTime(world.date(0)));
        log("after");
        assertThat(subjectsAfter(0)).containsExactly("before", "first", "second", "after");
        assertThat(subjectsAfter(stop + 2 * DAY)).containsExactly("first", "second", "after");
        assertThat(subjectsAfter(stop + 3 * DAY + DAY / 2)).containsExactly("after");
    }

    @Test
    void ifTheClocksWereWrongTheyBringNoOtherEntryIntoALaterPeriod() {
        for (int shard = 0; shard < 4; shard++)
            world.setDate(shard, 0);
        log("corrected");
        world.pass(2 * DAY);
        log("later");
        assertThat(subjectsAfter(stop + DAY)).containsExactly("first", "second", "later");
    }

    @Test
    void aReaderThatGoesOnFromTheLastTimeGetsEachEntryOnceThoughTheClocksWereWrong() {
        long seen = lastTime();
        for (int shard = 0; shard < 4; shard++)
            world.setDate(shard, 0);
        log("corrected");
        assertThat(subjectsAfter(seen)).containsExactly("corrected");
        assertThat(subjectsAfter(lastTime())).isEmpty();
    }

    private long lastTime() {
        List<Recorded> rows = all(cursor -> gateway.searches().administration(0, cursor, 1));
        return rows.getLast().time();
    }

    private void log(String subject) {
        world.await(gateway.log(new Act(null, "test", subject)));
    }

    /** A later page names only its cursor. */
    private List<String> subjectsAfter(long time) {
        List<Recorded> rows = all(cursor -> gateway.searches().administration(cursor == null ? time : 0, cursor, 1));
        return rows.stream().map(row -> ((Cause.Administration) row.cause()).subject()).toList();
    }
}
