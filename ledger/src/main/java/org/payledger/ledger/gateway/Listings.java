package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** The listings that go shard by shard: the change feed, and anomalies. */
final class Listings {
    private record FeedCursor(int shard, long position, long time) {}

    private record AnomalyCursor(int shard, @Nullable Digest after) {}

    private final Calls calls;

    Listings(Calls calls) {
        this.calls = calls;
    }

    CompletableFuture<Page<Recorded>> feed(int shard, @Nullable Long from, @Nullable String cursor, int limit) {
        FeedCursor start = cursor == null
                ? new FeedCursor(shard, 0, from == null ? 0 : from)
                : Cursors.parse(FeedCursor.class, cursor);
        Cursors.check(start.shard == shard && start.position >= 0);
        return calls.read(shard, new Query.Records(start.position, start.time, limit)).thenApply(reply -> {
            if (!(reply instanceof Reply.Transactions(List<Recorded> found, _))) {
                throw new Invalid("cursor follows a transaction that was lost in a restore or a forced quorum");
            }
            FeedCursor next = found.isEmpty()
                    ? start
                    : new FeedCursor(shard, found.getLast().position(), found.getLast().time());
            return new Page<>(found, Cursors.format(FeedCursor.class, next));
        });
    }

    CompletableFuture<Page<Anomaly.Listed>> anomalies(boolean open, @Nullable String cursor, int limit) {
        AnomalyCursor start = cursor == null ? new AnomalyCursor(0, null) : Cursors.parse(AnomalyCursor.class, cursor);
        Cursors.check(start.shard >= 0);
        return fill(open, start, limit, new ArrayList<>());
    }

    CompletableFuture<Optional<Anomaly.Listed>> close(String id, String note) {
        if (!id.matches(Anomaly.Listed.PREFIX + "[0-9a-f]{36}")) return completedFuture(Optional.empty());
        ByteBuffer place = ByteBuffer.wrap(HexFormat.of().parseHex(id, Anomaly.Listed.PREFIX.length(), id.length()));
        int shard = place.getChar();
        if (shard >= calls.shards()) return completedFuture(Optional.empty());
        return calls.write(shard, new Command.CloseAnomaly(new Digest(place.getLong(), place.getLong()), note))
                .thenApply(reply -> ((Reply.Anomalies) reply).anomalies().stream().findFirst());
    }

    private CompletableFuture<Page<Anomaly.Listed>> fill(boolean open, AnomalyCursor from, int limit,
            List<Anomaly.Listed> page) {
        if (from.shard >= calls.shards()) return completedFuture(new Page<>(page, null));
        return calls.read(from.shard, new Query.Anomalies(open, from.after, limit + 1 - page.size()))
                .thenCompose(reply -> {
                    page.addAll(((Reply.Anomalies) reply).anomalies());
                    if (page.size() <= limit) return fill(open, new AnomalyCursor(from.shard + 1, null), limit, page);
                    page.removeLast();
                    AnomalyCursor next = new AnomalyCursor(page.getLast().shard(), page.getLast().digest());
                    return completedFuture(new Page<>(page, Cursors.format(AnomalyCursor.class, next)));
                });
    }
}
