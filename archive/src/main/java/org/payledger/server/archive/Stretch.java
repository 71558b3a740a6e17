package org.payledger.server.archive;

import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.LogMark;

/**
 * Names an unbroken part of a shard's log, by its lineage and the index of its first entry.
 *
 * @param rank rises each time that another lineage takes the shard's archive over. The count of forced quorums would not do,
 *        since an operator may give a survivor up for a copy that was forced less often
 */
public record Stretch(int rank, int forcedQuorums, long lineageId, long firstIndex) {
    /** The order in which replicas overrule each other. */
    public static final Comparator<Stretch> BY_LINEAGE = Comparator.comparingInt(Stretch::forcedQuorums)
            .thenComparingLong(Stretch::lineageId);
    /** Of two stretches, the greater takes the other's place from its first checkpoint on. */
    public static final Comparator<Stretch> BY_RANK = Comparator.comparingInt(Stretch::rank).thenComparing(BY_LINEAGE);
    private static final Pattern FOLDER = Pattern.compile("([0-9]{1,9})-([0-9]{1,9})-([0-9a-f]{1,16})-([0-9]{1,18})/");

    public static Stretch after(LogMark mark, int rank) {
        return new Stretch(rank, mark.forcedQuorums(), mark.lineageId(), mark.index() + 1);
    }

    static Optional<Stretch> parse(String folder) {
        Matcher name = FOLDER.matcher(folder);
        return name.matches()
                ? Optional.of(new Stretch(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)),
                        Long.parseUnsignedLong(name.group(3), 16), Long.parseLong(name.group(4))))
                : Optional.empty();
    }

    public Arbiter.History history() {
        return new Arbiter.History(forcedQuorums, lineageId);
    }

    public boolean isInLineageOf(LogMark mark) {
        return forcedQuorums == mark.forcedQuorums() && lineageId == mark.lineageId();
    }

    String folder() {
        return rank + "-" + forcedQuorums + "-" + Long.toHexString(lineageId) + "-" + firstIndex + "/";
    }
}
