package org.payledger.server.healing;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.routing.BackgroundGateway;

/** Runs a new healer, as after a restart, until its thorough pass and its rechecks have read all that is due. */
public final class CatchUp {
    private CatchUp() {}

    public static void to(Instant now, EventList list, BackgroundGateway ledger)
            throws InterruptedException, ExecutionException {
        String passes = "healing/" + list.name() + "/";
        var host = new Healer.Host(ledger, () -> true, () -> now, new SimpleMeterRegistry());
        // A pass with no position saves one and rests, which the next healer's does not.
        try (var _ = new Healer(list, HealingConfig.DEFAULT, host)) {
            for (Sweep sweep : Sweep.RECHECKS) {
                await(new Bookmark(passes + sweep.name(), ledger), 0);
            }
        }
        try (var _ = new Healer(list, HealingConfig.DEFAULT, host)) {
            await(new Bookmark(passes + "thorough", ledger),
                    now.getEpochSecond() - HealingConfig.DEFAULT.thoroughSecondsOrDefault());
            for (Sweep sweep : Sweep.RECHECKS) {
                var bookmark = new Bookmark(passes + sweep.name(), ledger);
                await(bookmark, now.minus(sweep.age()).getEpochSecond());
            }
        }
    }

    private static void await(Bookmark bookmark, long second) throws InterruptedException, ExecutionException {
        for (var saved = bookmark.load(); saved == null || saved.second() < second; saved = bookmark.load()) {
            Thread.sleep(10);
        }
    }
}
