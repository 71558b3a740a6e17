package org.payledger.consensus.core;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The one rule by which elections, commits and reads are decided. */
final class Quorum {
    private Quorum() {}

    /**
     * A quorum is more than half of the voters, each of them active and sure. For each voter that is away, one of them
     * need not be sure, since that voter has had no part in any quorum that the unsure one may have forgotten.
     *
     * <p>
     * So that a power loss can end, all the voters together are a quorum too, whatever their standing, if more than half are
     * undamaged: one of those then holds whatever a majority did.
     *
     * <p>
     * An even number of voters needs its learners as well. A learner is a voter just before or after, and may then have
     * committed an entry together with half of the others, who have all forgotten it.
     *
     * <p>
     * While one voter takes another's place, the rule must hold both for the old voters and for the new ones.
     *
     * @param answer the trust of a node's answer, or null if it has given none that counts
     */
    static boolean isReached(Membership members, IntFunction<@Nullable Trust> answer) {
        if (members.joint() != null) return members.holdsOnBothSides(side -> isReached(side, answer));
        int voters = members.voters().size();
        int answered = 0;
        int undamaged = 0;
        int active = 0;
        int sure = 0;
        for (int voter : members.voters()) {
            Trust trust = answer.apply(voter);
            if (trust == null) continue;
            answered++;
            if (trust != Trust.DAMAGED) undamaged++;
            if (members.deactivated().contains(voter)) continue;
            active++;
            if (trust == Trust.SURE) sure++;
        }
        if (active > voters / 2 && sure + members.away().size() > voters / 2) return true;
        if (answered < voters || undamaged <= voters / 2) return false;
        return voters % 2 == 1 || members.learners().stream().allMatch(learner -> answer.apply(learner) != null);
    }

    /**
     * The trust under which an answer counts. One that is not sure counts only if the candidate knew its nonce before
     * it stood. Otherwise voters could forget in turn, and elect a second leader.
     */
    static @Nullable Trust counted(@Nullable Voice voice, @Nullable Voice onRoster) {
        if (voice == null) return null;
        boolean known = onRoster != null && onRoster.nonce() == voice.nonce();
        return voice.trust() == Trust.SURE || known ? voice.trust() : null;
    }
}
