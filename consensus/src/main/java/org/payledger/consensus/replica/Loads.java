package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Ready;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;
import org.payledger.storage.files.UnreadableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a leader's entries for its followers. Damage to those that have been applied here is no reason to stop. */
final class Loads {
    private record Loaded(List<Entry> entries, @Nullable IOException failure) {}

    private static final Logger LOG = LoggerFactory.getLogger(Loads.class);
    private static final int OLD_BYTES = 512 << 10;
    /** Giving up costs the follower a copy, so a read of old entries that may yet succeed is tried this often. */
    private static final int OLD_ATTEMPTS = 10;

    private final Site site;
    private final Jobs jobs;
    private final Log disk;
    private final Damage damage;
    private final LongConsumer leaveBehind;

    /** @param leaveBehind hears of an index up to which the log cannot be read */
    Loads(Site site, Jobs jobs, Log disk, Damage damage, LongConsumer leaveBehind) {
        this.site = site;
        this.jobs = jobs;
        this.disk = disk;
        this.damage = damage;
        this.leaveBehind = leaveBehind;
    }

    void read(Ready.Load load, boolean applied, Consumer<List<Entry>> then) {
        jobs.offload(Loop.Workers.URGENT, () -> {
            try {
                return new Loaded(disk.read(load.from(), load.to()), null);
            } catch (Damaged | UnreadableFile e) {
                if (!applied) throw e;
                return new Loaded(List.of(), e);
            }
        }, loaded -> {
            if (loaded.failure == null) {
                then.accept(loaded.entries);
                return;
            }
            if (loaded.failure instanceof Damaged) damage.ofLog = loaded.failure.getMessage();
            damage.note(loaded.failure);
            leaveBehind.accept(load.to());
            site.loop().schedule(site.timing().timeout(), () -> then.accept(loaded.entries));
        });
    }

    /** The same for entries up to the log's base. This replica does not need them, so damage only means that they have gone. */
    void readOld(long from, Position base, Consumer<List<Entry>> then) {
        readOld(from, base, OLD_ATTEMPTS, then);
    }

    private void readOld(long from, Position base, int attempts, Consumer<List<Entry>> then) {
        jobs.offload(Loop.Workers.URGENT, () -> {
            try {
                return new Loaded(disk.readOld(from, base, OLD_BYTES), null);
            } catch (IOException e) {
                return new Loaded(List.of(), e);
            }
        }, loaded -> {
            IOException failure = loaded.failure;
            if (failure != null && attempts > 1
                    && !(failure instanceof Damaged || failure instanceof NoSuchFileException)) {
                site.loop().schedule(site.timing().timeout(), () -> readOld(from, base, attempts - 1, then));
                return;
            }
            if (failure != null) LOG.warn("Group {} gives up some old log: {}", site.group(), failure.getMessage());
            then.accept(loaded.entries);
        });
    }
}
