package org.payledger.consensus.replica;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Member;
import org.payledger.consensus.log.Position;

/**
 * What its peers have told a replica that cannot prove its disk current. Whatever it may have acknowledged or voted
 * for, the rest of some majority did too. So it knows enough once it has heard from a member of every such majority.
 *
 * @param own what the replica's own disk holds
 * @param heard the answers, by node
 */
record Testimony(int self, Standing own, Map<Integer, Standing> heard) {
    /** The highest term that the replica may have voted in. */
    long term() {
        return all().mapToLong(Standing::term).max().orElseThrow();
    }

    /** Whoever is not behind this holds everything that the replica may have helped to commit. */
    Position floor() {
        return furthest().last();
    }

    Configuration configuration() {
        return furthest().configuration();
    }

    /** Whether the answers cover every majority that the replica could have been in. */
    boolean coversEveryQuorum() {
        Configuration latest = configuration();
        return !latest.members().isEmpty() && covers(latest.members()) && covers(latest.former());
    }

    /** The nodes, among those asked and the latest members, that have not answered. */
    List<Integer> silent(Set<Integer> asked) {
        return Stream.concat(asked.stream(), configuration().nodes().stream()).distinct()
                .filter(node -> node != self && !heard.containsKey(node)).sorted().toList();
    }

    private boolean covers(List<Member> members) {
        List<Integer> others = members.stream().map(Member::node).filter(node -> node != self).toList();
        int needed = Math.min(others.size(), members.size() - members.size() / 2);
        return others.stream().filter(heard::containsKey).count() >= needed;
    }

    private Standing furthest() {
        return all().max(Comparator.comparing(Standing::last)).orElseThrow();
    }

    private Stream<Standing> all() {
        return Stream.concat(Stream.of(own), heard.values().stream());
    }
}
