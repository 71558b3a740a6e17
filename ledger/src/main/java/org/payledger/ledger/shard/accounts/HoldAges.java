package org.payledger.ledger.shard.accounts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Recorded;

/** Tells which open holds have expired and which may have, by the rules of some cluster versions. */
sealed interface HoldAges permits TwoAges, OldAges {
    /** Some of an account's expired holds, by position, and whether they are all. */
    record Expired(List<Long> positions, boolean all) {}

    void placed(Recorded hold);

    void ended(Recorded hold);

    /** Hears that a hold's deadline has been put off, which may have taken it behind a walk. */
    void putOff(Recorded hold);

    boolean hasExpired(Recorded hold);

    /** Whether it may be past its time. */
    boolean isInDoubt(Recorded hold);

    /** How much more time must be seen to pass before a hold that has reached its expiry time ends. */
    long microsLeft(Recorded hold);

    Expired expired(String account, int limit);

    /** Whether {@link #expired} can miss a hold that the sweep would end. */
    boolean needsSweep();

    /** The sum of an account's expired holds, or null if that would take more than a page to tell. */
    @Nullable
    Exact expiredAmount(String account);

    /** The sum of an account's holds in doubt, or all that is held if that cannot be told yet, or not from one page. */
    Exact doubtedAmount(Account account);

    /** Lists the holds of earlier rules for {@link #expired}. */
    HoldWalk expiryWalk();

    /** Lists them for {@link #doubtedAmount}. */
    HoldWalk doubtWalk();
}
