package org.payledger.ledger.gateway.calls;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;

/**
 * What the latest statements of old history have needed from the archive. Their next pages walk much the same records, and bring
 * them along at once. It only saves round trips, since a shard checks where they are from.
 */
final class RecentRecalls {
    private static final int MOST_STATEMENTS = 256;
    private static final int MOST_BYTES = 16 << 10;

    private record Statement(int shard, String account, long asOf, Class<?> kind) {}

    private final SequencedMap<Statement, Query.Aided> latest = new LinkedHashMap<>();

    /** The query as it should first be sent. */
    Query prepare(int shard, Query query) {
        Query.Aided last = latest.isEmpty() ? null : latest.get(statementOf(shard, query));
        return last == null ? query : new Query.Aided(Frames.QUERIES.encode(query), last.volumes(), last.subjects());
    }

    /** @param aided how the query was answered in the end, or null if it failed */
    void note(int shard, Query query, Query.@Nullable Aided aided) {
        Statement statement = statementOf(shard, query);
        if (statement == null) return;
        latest.remove(statement);
        if (aided != null && aided.subjects().length <= MOST_BYTES) latest.put(statement, aided);
        if (latest.size() > MOST_STATEMENTS) latest.pollFirstEntry();
    }

    private static @Nullable Statement statementOf(int shard, Query query) {
        String account = switch (query) {
            case Query.HomeOf home when home.asOf() != 0 -> home.account();
            case Query.Entries entries -> entries.account();
            case Query.EarlierEntries entries -> entries.account();
            case Query.BalanceAt balance when balance.tracing() != null -> balance.account();
            default -> null;
        };
        return account == null ? null : new Statement(shard, account, query.asOf(), query.getClass());
    }
}
