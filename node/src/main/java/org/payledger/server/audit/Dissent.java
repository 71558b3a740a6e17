package org.payledger.server.audit;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Works out, over one whole {@link RowComparison}, which replicas differ from a majority that agree, and has them
 * rebuilt. A majority for each row is not enough: a replica could then be rebuilt from one that is wrong elsewhere, and
 * the two would outvote the only right one. If all agree, the copies among them count in their own right from then on.
 */
final class Dissent {
    private final Peers peers;
    private final int shard;
    private final int replicas;
    private final Origins origins;
    /** The nodes that have been with a majority in every range so far. */
    private final Set<Integer> agreeing;
    /** The nodes that have differed from a majority, and the ledger time at which each last did. */
    private final Map<Integer, Long> dissenters = new TreeMap<>();

    Dissent(Peers peers, int shard, List<Integer> holders, Origins origins) {
        this.origins = origins;
        this.peers = peers;
        this.shard = shard;
        replicas = holders.size();
        agreeing = new TreeSet<>(holders);
    }

    /** Takes the nodes that go on being compared. Nothing is known of the others' remaining rows. */
    void retain(Collection<Integer> compared) {
        agreeing.retainAll(compared);
    }

    /** Takes each replica's summary of a range in which some differ. */
    void note(long time, Map<Integer, RowRange.Summary> summaries) {
        summaries.forEach((node, own) -> {
            List<Integer> alike = summaries.entrySet().stream()
                    .filter(other -> Arrays.equals(other.getValue().hash(), own.hash())
                            && Arrays.equals(other.getValue().next(), own.next()))
                    .map(Map.Entry::getKey).toList();
            if (alike.size() == summaries.size() ? 2 * alike.size() > replicas : origins.areMajority(alike, replicas))
                return;
            agreeing.remove(node);
            dissenters.put(node, time);
        });
    }

    /** Whether some replica differs, and a majority has agreed on everything so far. */
    boolean isOutvoted() {
        return !dissenters.isEmpty() && origins.areMajority(agreeing, replicas);
    }

    /**
     * To be called once every row has been compared. A node that does not answer is left to the next comparison.
     *
     * @param inspected whether the replicas have just been inspected in full
     */
    void settle(boolean inspected) {
        if (agreeing.size() == replicas)
            origins.steadyCopies().forEach((node, copy) -> agrees(node, new Question.Matched(shard, copy)));
        if (!isOutvoted()) return;
        Question vouch = new Question.Vouch(shard, List.copyOf(agreeing), inspected);
        if (!agreeing.stream().allMatch(node -> agrees(node, vouch))) return;
        dissenters.forEach((node, time) -> agrees(node, new Question.Rebuild(shard, time)));
    }

    private boolean agrees(int node, Question question) {
        return peers.ask(node, question, Question.Done.class).handle((done, _) -> done != null && done.agreed()).join();
    }
}
