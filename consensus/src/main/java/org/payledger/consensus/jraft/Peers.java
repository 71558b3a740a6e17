package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.log.Member;

/** The library names a member {@code host:port:index}. Ours are {@code node:<node>:<incarnation>}. */
final class Peers {
    private Peers() {}

    static PeerId peer(Member member) {
        return new PeerId("node", member.node(), member.incarnation());
    }

    static List<PeerId> peers(List<Member> members) {
        return members.stream().map(Peers::peer).toList();
    }

    static List<String> names(List<Member> members) {
        return members.stream().map(member -> peer(member).toString()).toList();
    }

    static Member member(PeerId peer) {
        return new Member(peer.getPort(), peer.getIdx());
    }

    static List<Member> members(@Nullable List<PeerId> peers) {
        return peers == null ? List.of() : peers.stream().map(Peers::member).toList();
    }

    static List<Member> named(List<String> names) {
        return members(names.stream().map(JRaftUtils::getPeerId).toList());
    }
}
