package org.payledger.server.archive;

import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.payledger.consensus.LogMark;

/** Names an unbroken part of a shard's log: its lineage, and the index of its first entry. The order is that of lineages. */
public record Stretch(int forcedQuorums, long lineageId, long firstIndex) {
    /** Of two lineages, the one that overrules the other is the greater. */
    static final Comparator<Stretch> BY_LINEAGE = Comparator.comparingInt(Stretch::forcedQuorums)
            .thenComparingLong(Stretch::lineageId);
    private static final Pattern FOLDER = Pattern.compile("([0-9]{1,9})-([0-9a-f]{1,16})-([0-9]{1,18})/");

    public static Stretch after(LogMark mark) {
        return new Stretch(mark.forcedQuorums(), mark.lineageId(), mark.index() + 1);
    }

    static Optional<Stretch> parse(String folder) {
        Matcher name = FOLDER.matcher(folder);
        return name.matches()
                ? Optional.of(new Stretch(Integer.parseInt(name.group(1)), Long.parseUnsignedLong(name.group(2), 16),
                        Long.parseLong(name.group(3))))
                : Optional.empty();
    }

    public boolean isInLineageOf(LogMark mark) {
        return forcedQuorums == mark.forcedQuorums() && lineageId == mark.lineageId();
    }

    String folder() {
        return forcedQuorums + "-" + Long.toHexString(lineageId) + "-" + firstIndex + "/";
    }
}
