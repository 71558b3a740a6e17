package org.payledger.ledger.shard;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which parts with homes elsewhere have changed lately. It is kept in memory only. */
final class RecentChanges {
    private static final int REMEMBERED = 8192;

    private record Change(long time, String account) {}

    private final ArrayDeque<Change> changes = new ArrayDeque<>();
    private long knownSince;

    RecentChanges(long now) {
        knownSince = now;
    }

    void add(long time, String account) {
        changes.add(new Change(time, account));
        if (changes.size() > REMEMBERED) knownSince = changes.remove().time;
    }

    /** Null if that is too long ago to tell. */
    @Nullable
    List<String> after(long time) {
        if (time < knownSince) return null;
        Set<String> accounts = new LinkedHashSet<>();
        for (Change change : changes.reversed()) {
            if (change.time <= time) break;
            accounts.add(change.account);
        }
        return List.copyOf(accounts);
    }
}
