package org.payledger.ledger.gateway.recovery;

import java.util.List;
import java.util.Set;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Milestones;

/**
 * The forced quorums that any shard knows of, and who is to remember them. Only a shard that every force request has to ask may remember
 * another's, or it could hold that against a copy which has been obeyed. An added shard need not answer until slots begin to move
 * to it, since it may never have started.
 */
record KnownForcings(List<Forcing> all, int shardsInUse) {
    static KnownForcings in(List<Milestones> answers) {
        return new KnownForcings(answers.stream().flatMap(answer -> answer.forcings().stream()).distinct().toList(),
                answers.stream().mapToInt(Milestones::shardsInUse).max().orElseThrow());
    }

    List<Forcing> dueTo(int shard) {
        return shard < shardsInUse ? all : all.stream().filter(forcing -> forcing.shard() == shard).toList();
    }

    boolean areNewsTo(Milestones answer) {
        return !Set.copyOf(answer.forcings()).containsAll(dueTo(answer.shard()));
    }
}
