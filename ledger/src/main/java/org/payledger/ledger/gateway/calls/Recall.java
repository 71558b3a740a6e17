package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;

/**
 * Sees one call through that a shard has answered with {@link Reply.Archived}. A command's transaction is thawed, through the
 * log. A query is asked again together with all that it has needed so far, and changes nothing. So no replica waits for the archive.
 */
final class Recall {
    /** Beyond this, a query brings only what it cannot do without. A shard ends a page well before. */
    private static final int FORESEEN_BYTES = 3 * Guesses.ROUND_BYTES;
    private static final int MOST_BYTES = 6 << 20;
    /** A transaction's rows come along unasked up to this size. Beyond a page, even a query has them thawed. */
    private static final int FEW_ROW_BYTES = 256;
    /** The same for the one that a query has stopped at, which is most often what it is about. */
    private static final int NEEDED_ROW_BYTES = 8 << 10;

    private final Calls calls;
    private final VolumePort archive;
    private final int shard;
    private byte[] call;
    private final NavigableMap<Long, Subject> brought = new TreeMap<>();
    private final Set<Volume> sources = new LinkedHashSet<>();
    private final Guesses guesses;
    private long broughtBytes;

    Recall(Calls calls, VolumePort archive, int shard, byte[] call) {
        this.calls = calls;
        this.archive = archive;
        this.shard = shard;
        this.call = call;
        guesses = new Guesses(archive, brought::containsKey);
    }

    /** @param sender sends one call as the first was sent */
    CompletableFuture<Reply> command(Reply.Archived first, Function<byte[], CompletableFuture<Reply>> sender) {
        return until(first,
                lack -> needed(lack).thenCompose(subject -> thaw(lack, subject)).thenCompose(_ -> sender.apply(call)));
    }

    CompletableFuture<Reply> query(Reply.Archived first) {
        if (Frames.QUERIES.decode(call) instanceof Query.Aided prepared) {
            call = prepared.query();
            sources.addAll(prepared.volumes());
            for (var in = new Decoder(prepared.subjects()); in.hasMore();)
                add(Subject.CODEC.read(in), true);
        }
        return until(first, lack -> fetch(lack).thenCompose(_ -> calls.readAided(shard, aided())))
                .whenComplete((_, failure) -> calls.recalls.note(shard, Frames.QUERIES.decode(call),
                        failure == null ? aided() : null));
    }

    private CompletableFuture<Reply> until(Reply.Archived first,
            Function<Reply.Archived, CompletableFuture<Reply>> again) {
        Reply[] last = {first};
        return Futures.loop(first, lack -> again.apply(lack).thenApply(reply -> {
            last[0] = reply;
            return reply instanceof Reply.Archived more ? Optional.of(more) : Optional.empty();
        })).thenApply(_ -> last[0]);
    }

    private CompletableFuture<Subject> needed(Reply.Archived lack) {
        return archive.read(lack.volumes(), at -> List.of(at.apply(lack.positions().getFirst())))
                .thenApply(List::getFirst);
    }

    private CompletableFuture<Boolean> fetch(Reply.Archived lack) {
        CompletableFuture<Subject> needed = needed(lack);
        return guesses.read(lack, FORESEEN_BYTES - broughtBytes)
                .thenCompose(likely -> needed.thenCompose(subject -> bring(lack, subject, likely)));
    }

    private CompletableFuture<Boolean> bring(Reply.Archived lack, Subject needed, List<Subject> likely) {
        Subject before = brought.get(needed.position());
        // The shard has passed over what was brought, so it no longer lists that volume.
        if (before != null && before.rows() != null) throw Unavailable.outdated();
        if (before != null && needed.rowBytes() > Frames.FULL_PAGE_BYTES) return thaw(lack, needed);
        if (broughtBytes > MOST_BYTES) throw Unavailable.ofArchive("it needs too much of that at once");

        add(needed, before != null || needed.rowBytes() <= NEEDED_ROW_BYTES);
        calls.recalled += 1 + likely.size();
        likely.forEach(subject -> add(subject, false));
        lack.volumes().stream()
                .filter(volume -> !brought.subMap(volume.era().first(), volume.era().last() + 1).isEmpty())
                .forEach(sources::add);
        return completedFuture(true);
    }

    private void add(Subject whole, boolean withRows) {
        Subject subject = withRows || whole.rowBytes() <= FEW_ROW_BYTES
                ? whole
                : new Subject(whole.position(), whole.record(), null);
        if (!withRows && brought.containsKey(subject.position())) return;
        brought.put(subject.position(), subject);
        broughtBytes += subject.record().length + subject.rowBytes();
    }

    private Query.Aided aided() {
        var out = new Encoder(256);
        brought.values().forEach(subject -> Subject.CODEC.write(out, subject));
        return new Query.Aided(call, List.copyOf(sources), out.take());
    }

    private CompletableFuture<Boolean> thaw(Reply.Archived lack, Subject subject) {
        List<Subject.Row> rows = Objects.requireNonNull(subject.rows());
        return Futures.loop(0, from -> {
            int to = from;
            for (int bytes = 0; to < rows.size() && bytes < Frames.FULL_PAGE_BYTES / 2; to++)
                bytes += rows.get(to).bytes();
            Optional<Integer> next = to == rows.size() ? Optional.empty() : Optional.of(to);
            return calls.write(shard, new Command.Thaw(lack.volumes().getFirst().digest(), subject.position(), from,
                    rows.subList(from, to), next.isEmpty() ? subject.record() : null))
                    .thenApply(Unavailable::unlessOutdated).thenApply(_ -> next);
        });
    }
}
