package org.payledger.ledger.protocol;

import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;

/**
 * A charge whose notices wait under a key, and which has not departed from it.
 *
 * @param charge as the notice with its latest {@linkplain Charge#move move} describes it. It has the ledger's own format only if no
 *        notice of the adapter's waits
 * @param reservationTime that of the reservation by which the shard executes the key, or 0
 * @param isUndecided whether the key has no result, and no other shard is known to execute it
 */
public record WaitingCharge(String key, Charge charge, long reservationTime, boolean isUndecided) {
    /** One for each charge of a key's notices. */
    public static Collection<WaitingCharge> among(List<Notice> notices, String key, long reservationTime,
            boolean isUndecided) {
        return Notice.withoutDeparted(notices).stream().flatMap(notice -> Stream.ofNullable(Notice.chargeOf(notice)))
                .filter(charge -> !charge.id().isEmpty())
                .collect(Collectors.toMap(Charge::id,
                        charge -> new WaitingCharge(key, charge, reservationTime, isUndecided),
                        WaitingCharge::later, TreeMap::new))
                .values();
    }

    public WaitingCharge later(WaitingCharge other) {
        return charge.hasOwnFormat() || other.generation() > generation() ? other : this;
    }

    /** It is 0 if the charge has never moved. */
    public long generation() {
        Charge.Move move = charge.move();
        return move == null || !move.hasGeneration() ? 0 : move.time();
    }
}
