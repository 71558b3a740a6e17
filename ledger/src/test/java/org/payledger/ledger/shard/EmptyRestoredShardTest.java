package org.payledger.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/** A backup has no rows of a shard that had yet to get its slots. After the restore, keys move to it. */
class EmptyRestoredShardTest {
    private static final LedgerRules RULES = LedgerRules.defaults(1);
    private static final long START = TimeUnit.DAYS.toMicros(20_000);
    private static final long DAY = TimeUnit.DAYS.toMicros(1);

    private final MemoryStore source = new MemoryStore();
    private final MemoryStore target = new MemoryStore();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyRestoredShardAgesKeysAsTheShardThatTheyComeFrom(boolean mostlyOff) {
        long time = START;
        for (; time < START + 2 * RULES.keyLifeMicros(); time += DAY)
            enter(0, source, time, mostlyOff ? time : 1);
        Header.advanceClock(source, RULES, time);
        Header.advanceClock(target, RULES, time);
        long now = time + DAY;
        enter(0, source, now, 2);
        enter(1, target, now, 3);

        Ageing old = header(source).ageing;
        Ageing heir = header(target).ageing;
        heir.inherit(old.bequest(now), now);
        assertThat(heir.lifeAgo(now)).isEqualTo(old.lifeAgo(now));
        assertThat(heir.lifeAgo(now) < START).isEqualTo(mostlyOff);
    }

    private static void enter(int number, MemoryStore store, long date, long run) {
        Shard shard = new Shard(number, RULES, SlotMap.even(1), store);
        shard.begin(date, new Stopwatch(run, date));
        shard.end();
    }

    private static Header header(MemoryStore store) {
        return new Header(new GuardedStore(store), RULES);
    }
}
