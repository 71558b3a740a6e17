package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.protocol.Walk;

/**
 * Sees one call through that a shard has answered with {@link Reply.Archived}. A command's transaction is thawed, through the
 * log. A query is asked again together with all that it has needed so far, and changes nothing. So no replica waits for the archive.
 */
final class Recall {
    /** Beyond this, a query brings only what it cannot do without. A shard ends a page well before. */
    private static final int FORESEEN_BYTES = 3 << 20;
    private static final int MOST_BYTES = 6 << 20;
    /** A transaction's rows come along unasked up to this size. Beyond a page, even a query has them thawed. */
    private static final int FEW_ROW_BYTES = 256;
    private static final int MOST_AT_ONCE = 2048;
    /** Positions within so many of each other most likely share a block or two, and are read in turn. */
    private static final int NEAR_POSITIONS = 512;

    private static final int READ_AHEAD_GROWTH = 8;

    private final Calls calls;
    private final VolumePort archive;
    private final int shard;
    private byte[] call;
    private final Function<byte[], CompletableFuture<Reply>> sender;
    private final NavigableMap<Long, Subject> brought = new TreeMap<>();
    private final Set<Volume> sources = new LinkedHashSet<>();
    private long broughtBytes;

    /** @param sender sends one call as the first was sent */
    Recall(Calls calls, VolumePort archive, int shard, byte[] call, Function<byte[], CompletableFuture<Reply>> sender) {
        this.calls = calls;
        this.archive = archive;
        this.shard = shard;
        this.call = call;
        this.sender = sender;
    }

    CompletableFuture<Reply> command(Reply.Archived first) {
        return until(first, lack -> fetch(lack, lack.positions().subList(0, 1))
                .thenCompose(found -> thaw(lack, found.getFirst())).thenApply(_ -> call));
    }

    CompletableFuture<Reply> query(Reply.Archived first) {
        if (Frames.QUERIES.decode(call) instanceof Query.Aided prepared) {
            call = prepared.query();
            sources.addAll(prepared.volumes());
            for (var in = new Decoder(prepared.subjects()); in.hasMore();)
                add(Subject.CODEC.read(in), true);
        }
        return until(first,
                lack -> fetch(lack, wanted(lack)).thenCompose(found -> bring(lack, found))
                        .thenApply(_ -> Frames.QUERIES.encode(aided())))
                .whenComplete((_, failure) -> calls.recalls.note(shard, Frames.QUERIES.decode(call),
                        failure == null ? aided() : null));
    }

    private CompletableFuture<Reply> until(Reply.Archived first,
            Function<Reply.Archived, CompletableFuture<byte[]>> nextCall) {
        Reply[] last = {first};
        return Futures.loop(first, lack -> nextCall.apply(lack).thenCompose(sender).thenApply(reply -> {
            last[0] = reply;
            return reply instanceof Reply.Archived more ? Optional.of(more) : Optional.empty();
        })).thenApply(_ -> last[0]);
    }

    private List<Long> wanted(Reply.Archived lack) {
        long needed = lack.positions().getFirst();
        if (broughtBytes >= FORESEEN_BYTES) return List.of(needed);
        return Stream.concat(lack.positions().stream(), ahead(needed)).distinct()
                .filter(position -> position == needed || !brought.containsKey(position)).limit(MOST_AT_ONCE).toList();
    }

    /** A query that goes through the journal in order gets ever more of what follows. */
    private Stream<Long> ahead(long position) {
        long inOrder = LongStream.iterate(position - 1, brought::containsKey, earlier -> earlier - 1).count();
        return LongStream.rangeClosed(position, position + READ_AHEAD_GROWTH * inOrder).boxed();
    }

    /** The first is the one that is needed. The others are only guesses, and are left out if they cannot be read. */
    private CompletableFuture<List<Subject>> fetch(Reply.Archived lack, List<Long> positions) {
        CompletableFuture<List<Subject>> needed = archive.read(lack.volumes(),
                at -> List.of(at.apply(positions.getFirst())));
        List<Walk> walks = broughtBytes >= FORESEEN_BYTES ? List.of() : lack.walks();
        Set<Long> walked = walks.stream().map(Walk::from).collect(Collectors.toSet());
        List<Function<LongFunction<Subject>, List<Subject>>> guesses = new ArrayList<>();
        walks.forEach(walk -> guesses.add(at -> follow(walk, lack, at)));
        positions.stream().skip(1).filter(position -> !walked.contains(position) && reaches(lack, position)).sorted()
                .collect(
                        Collectors.groupingBy(position -> position / NEAR_POSITIONS, TreeMap::new, Collectors.toList()))
                .values().forEach(near -> guesses.add(at -> near.stream().map(at::apply).toList()));
        return Futures.all(guesses, guess -> archive.read(lack.volumes(), guess).exceptionally(_ -> List.of()))
                .thenCombine(needed,
                        (lists, first) -> Stream.concat(first.stream(), lists.stream().flatMap(List::stream)).toList());
    }

    private static List<Subject> follow(Walk walk, Reply.Archived lack, LongFunction<Subject> at) {
        List<Subject> found = new ArrayList<>();
        for (long position = walk.from(), bytes = 0; reaches(lack, position) && found.size() < Walk.MOST_STEPS
                && bytes < FORESEEN_BYTES / lack.walks().size(); position = walk.next(found.getLast())) {
            found.add(new Subject(position, at.apply(position).record(), null));
            bytes += found.getLast().record().length;
        }
        return found;
    }

    private static boolean reaches(Reply.Archived lack, long position) {
        return lack.volumes().stream().anyMatch(volume -> volume.era().covers(position));
    }

    private CompletableFuture<Boolean> bring(Reply.Archived lack, List<Subject> found) {
        Subject needed = found.getFirst();
        Subject before = brought.get(needed.position());
        // The shard has passed over what was brought, so it no longer lists that volume.
        if (before != null && before.rows() != null) throw Unavailable.outdated();
        if (before != null && needed.rowBytes() > Frames.FULL_PAGE_BYTES) return thaw(lack, needed);
        if (broughtBytes > MOST_BYTES) throw Unavailable.ofArchive("it needs too much of that at once");

        add(needed, before != null);
        for (int i = 1; i < found.size() && broughtBytes < FORESEEN_BYTES; i++)
            add(found.get(i), false);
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
