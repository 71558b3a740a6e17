package org.payledger.consensus.log;

import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes in a group.
 *
 * @param former while a change is half done, the members before it, whose majority is needed too; otherwise empty
 */
public record Configuration(List<Member> members, List<Member> former) {
    public static final Configuration NONE = new Configuration(List.of(), List.of());

    public Configuration {
        members = List.copyOf(members);
        former = List.copyOf(former);
    }

    public static Configuration of(List<Member> members) {
        return new Configuration(members, List.of());
    }

    public boolean contains(Member member) {
        return members.contains(member) || former.contains(member);
    }

    /** The nodes of present and former members, in rising order. */
    public List<Integer> nodes() {
        return Stream.concat(members.stream(), former.stream()).map(Member::node).distinct().sorted().toList();
    }
}
