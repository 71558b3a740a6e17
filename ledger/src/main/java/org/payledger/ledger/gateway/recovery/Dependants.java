package org.payledger.ledger.gateway.recovery;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Milestones;

/**
 * The shards that were forced together with one, and have yet to be mended. They may have obeyed though its copy never did. They cannot
 * go back, so a state of that shard <b>fits</b> only if it remembers no milestone which they lack. Any other would strand them.
 */
public record Dependants(int shard, List<Milestones> all) {
    /** Whether a shard may be some other's dependant. */
    public static boolean mayInclude(Milestones answer) {
        return answer.recovery().inDoubt() && answer.forcings().stream()
                .anyMatch(forcing -> forcing.isForceRequest() && forcing.shard() != answer.shard());
    }

    /** @param answers any replicas' that it {@linkplain #mayInclude may include} */
    public static Dependants among(Collection<Milestones> answers, int shard) {
        return new Dependants(shard, answers.stream().filter(
                answer -> answer.shard() != shard && forcingsOf(shard, answer).anyMatch(Forcing::isForceRequest))
                .toList());
    }

    /** The ids of the force requests for which a state may stand in. */
    public List<Long> forceRequestsFor(Milestones state) {
        return waitingFor(state).flatMap(other -> forcingsOf(shard, other)).filter(Forcing::isForceRequest)
                .map(Forcing::id).distinct().toList();
    }

    /** A state that has all that it can get of its log, as the dependant that it now is of the other shards which have yet to obey. */
    public Milestones joinedBy(Milestones state) {
        Stream<Forcing> counted = all.stream().flatMap(other -> other.forcings().stream())
                .filter(Forcing::isForceRequest);
        return new Milestones(shard, state.isCopy(), state.recovery(),
                Stream.concat(state.forcings().stream(), counted).distinct().toList(), state.handovers(), state.moves(),
                state.isEnding(), state.older());
    }

    /** Why a state does not fit, as a clause. It need fit only one replica of each shard. */
    public Optional<String> misfitOf(Milestones state) {
        Map<Integer, Optional<String>> lacks = new TreeMap<>();
        waitingFor(state).forEach(other -> lacks.merge(other.shard(), new Lacks(other).first(List.of(state)),
                (one, next) -> one.isEmpty() ? one : next));
        return lacks.entrySet().stream().flatMap(other -> other.getValue().stream()
                .map(missing -> "shard " + other.getKey() + " was forced together with this one, and lacks " + missing))
                .findFirst();
    }

    /** Whether a state holds every move that they remember. */
    public boolean areServedBy(Milestones state) {
        return new Lacks(state).first(waitingFor(state).toList()).isEmpty();
    }

    /**
     * Those that know of a force request of this shard which came to nothing. One is left out if either side has missed a forced quorum
     * that was made, since that side may have been given up.
     */
    private Stream<Milestones> waitingFor(Milestones state) {
        return all.stream().filter(other -> {
            List<Forcing> missed = forcingsOf(shard, other).filter(each -> !state.forcings().contains(each)).toList();
            return !missed.isEmpty() && missed.stream().allMatch(Forcing::isForceRequest)
                    && forcingsOf(other.shard(), state).allMatch(other.forcings()::contains);
        });
    }

    private static Stream<Forcing> forcingsOf(int forced, Milestones answer) {
        return answer.forcings().stream().filter(forcing -> forcing.shard() == forced);
    }
}
