package org.payledger.server.cluster;

import java.util.List;

/**
 * Tells when a shard's log is a copy from before the shard moved. Its nodes may all have started from such copies, and elected a
 * leader before they heard of the others. A map lists a voter before the log does, and drops it afterwards, so one that lacks most of the
 * voters is the later of the two. Only a forced quorum can set either back.
 */
public final class FormerGroup {
    /** Part of a sentence about a replica. */
    public static final String OBJECTION = "the shard has moved to other nodes since this copy was made";

    private FormerGroup() {}

    /**
     * A forced shard has one voter until the map lists that. A forced map may lack a voter, but has not removed it.
     *
     * @param self the node whose log has these voters
     */
    public static boolean is(ClusterMap map, int shard, int self, List<Integer> voters) {
        List<Integer> holders = map.holdersOf(shard);
        boolean hasMoved = map.era() == Era.FIRST && !holders.contains(self);
        long gone = voters.stream().filter(node -> node < map.members().size() && !holders.contains(node))
                .filter(node -> hasMoved || map.member(node).state() == Member.State.REMOVED).count();
        return voters.size() > 1 && 2 * gone > voters.size();
    }
}
