package org.payledger.ledger.gateway.calls;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.RecordHead;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Seek;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.protocol.Walk;

/**
 * Reads what one query of a {@link Recall} is likely to need next, about a page in each round. Records differ a thousandfold
 * in size, so each round goes by those of the round before. What cannot be read is left out.
 */
final class Guesses {
    /** A little more than a shard reads for one page. */
    static final int ROUND_BYTES = 1200 << 10;

    private static final int MOST_AT_ONCE = 2048;
    /** Records of one volume within so many positions and bytes most likely share a block or two, and are read in turn. */
    private static final int NEAR_POSITIONS = 512;
    private static final int NEAR_BYTES = 64 << 10;
    /** A read ends early if its records turn out so many times larger than expected. */
    private static final int SLACK = 3;
    private static final int READ_AHEAD_GROWTH = 8;

    private final VolumePort archive;
    private final LongPredicate isBrought;
    private long recordBytes = 1;

    Guesses(VolumePort archive, LongPredicate isBrought) {
        this.archive = archive;
        this.isBrought = isBrought;
    }

    /** @param room how many bytes it may give, beside the rest of a walk that the query is on */
    CompletableFuture<List<Subject>> read(Reply.Archived lack, long room) {
        if (lack.seek() != null) return readEach(lack, List.of(lack.seek()), Guesses::follow);
        long budget = Math.clamp(room, 0, ROUND_BYTES);
        Map<Boolean, List<Walk>> walks = lack.walks().stream()
                .collect(Collectors.partitioningBy(walk -> walk.from() == lack.positions().getFirst()));
        List<Walk> later = walks.getOrDefault(false, List.of()).stream()
                .limit(budget / (recordBytes * Walk.MOST_STEPS)).toList();
        var present = readEach(lack, walks.getOrDefault(true, List.of()),
                (walk, at) -> follow(walk, lack, at, Long.MAX_VALUE));
        return readEach(lack, later, (walk, at) -> follow(walk, lack, at, SLACK * budget / later.size()))
                .thenCombine(readInOrder(lack, positions(lack, budget)),
                        (walked, named) -> upTo(budget, Stream.concat(walked.stream(), named.stream())))
                .thenCombine(present, (likely, sure) -> {
                    List<Subject> all = Stream.concat(sure.stream(), likely.stream()).toList();
                    if (!all.isEmpty())
                        recordBytes = 1 + all.stream().mapToLong(each -> each.record().length).sum() / all.size();
                    return all;
                });
    }

    /** Those that no walk begins at, the soonest needed first. */
    private List<Long> positions(Reply.Archived lack, long budget) {
        Set<Long> walked = lack.walks().stream().map(Walk::from).collect(Collectors.toSet());
        return (lack.positions().size() > 1 ? lack.positions().stream() : ahead(lack.positions().getFirst())).skip(1)
                .filter(position -> !isBrought.test(position) && !walked.contains(position) && reaches(lack, position))
                .limit(Math.min(MOST_AT_ONCE, budget / recordBytes)).toList();
    }

    /** A query that goes through the journal in order gets ever more of what follows. */
    private Stream<Long> ahead(long position) {
        long inOrder = LongStream.iterate(position - 1, isBrought, earlier -> earlier - 1).count();
        return LongStream.rangeClosed(position, position + READ_AHEAD_GROWTH * inOrder).boxed();
    }

    private CompletableFuture<List<Subject>> readInOrder(Reply.Archived lack, List<Long> positions) {
        long near = Math.clamp(NEAR_BYTES / recordBytes, 1, NEAR_POSITIONS);
        List<List<Long>> groups = List.copyOf(positions.stream().sorted()
                .collect(Collectors.groupingBy(
                        position -> Math.max(position - position % near, eraOf(lack, position).orElseThrow().first()),
                        TreeMap::new, Collectors.toList()))
                .values());
        return readEach(lack, groups, (group, at) -> upTo(SLACK * NEAR_BYTES, group.stream().map(at::apply)))
                .thenApply(found -> {
                    Map<Long, Subject> byPosition = new HashMap<>();
                    found.forEach(subject -> byPosition.put(subject.position(), subject));
                    return positions.stream().map(byPosition::get).filter(Objects::nonNull).toList();
                });
    }

    private <T> CompletableFuture<List<Subject>> readEach(Reply.Archived lack, List<T> parts,
            BiFunction<T, LongFunction<Subject>, List<Subject>> read) {
        return Futures
                .all(parts,
                        part -> archive.read(lack.volumes(), at -> read.apply(part, at)).exceptionally(_ -> List.of()))
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    private static List<Subject> follow(Walk walk, Reply.Archived lack, LongFunction<Subject> at, long mostBytes) {
        List<Subject> found = new ArrayList<>();
        for (long position = walk.from(), bytes = 0; reaches(lack, position) && found.size() < Walk.MOST_STEPS
                && bytes < mostBytes; position = walk.next(found.getLast())) {
            found.add(new Subject(position, at.apply(position).record(), null));
            bytes += found.getLast().record().length;
        }
        return found;
    }

    private static List<Subject> follow(Seek seek, LongFunction<Subject> at) {
        List<Subject> found = new ArrayList<>();
        var _ = seek.find(position -> {
            found.add(new Subject(position, at.apply(position).record(), null));
            return new RecordHead().read(new Decoder(found.getLast().record())).time;
        });
        return found;
    }

    private static List<Subject> upTo(long bytes, Stream<Subject> subjects) {
        List<Subject> taken = new ArrayList<>();
        long left = bytes;
        for (var rest = subjects.iterator(); left > 0 && rest.hasNext(); left -= taken.getLast().record().length)
            taken.add(rest.next());
        return taken;
    }

    private static boolean reaches(Reply.Archived lack, long position) {
        return eraOf(lack, position).isPresent();
    }

    private static Optional<Era> eraOf(Reply.Archived lack, long position) {
        return lack.volumes().stream().map(Volume::era).filter(era -> era.covers(position)).findFirst();
    }
}
