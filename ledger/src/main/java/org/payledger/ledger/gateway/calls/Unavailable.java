package org.payledger.ledger.gateway.calls;

import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Resending;
import org.payledger.ledger.protocol.UncheckedStop;

/**
 * The outcome is unknown, and the same request may be sent again. It is a {@link CompletionException} without a stack
 * trace, so that futures pass it on as it is and refusing stays cheap.
 */
public final class Unavailable extends CompletionException {
    private static final String LOST_ID = "the id names a transaction that was lost in a restore or a forced quorum;"
            + " first send again the request that made it";

    private static final String OUTDATED = "a forced quorum or a move of slots has overtaken the request";

    private static final String OUTDATED_RESERVATION = "a forced quorum has overtaken the request's reservation";

    private static final String PLANNED_BEFORE_UPGRADE = "the upgrade was finalized while the request was under way";

    private static final String ARCHIVED = "the request needs history that only the archive has, and ";
    private static final String SILENT = " has no leader that answers";

    /** Why a shard takes little or no work, from the mildest to the worst. */
    public enum Trouble {
        SLOW, FULL, SILENT
    }

    /** The shard that caused a failure, and how. */
    public record Blame(int shard, Trouble trouble) {}

    private final boolean overloaded;
    private final transient @Nullable Blame blame;

    public Unavailable(String message, boolean overloaded) {
        this(message, overloaded, null);
    }

    private Unavailable(String message, boolean overloaded, @Nullable Blame blame) {
        super(message);
        this.overloaded = overloaded;
        this.blame = blame;
    }

    public static Unavailable of(int shard, Trouble trouble) {
        return new Unavailable("shard " + shard + switch (trouble) {
            case SILENT -> SILENT;
            case SLOW -> " answers slowly, and has enough waiting";
            case FULL -> " has too much waiting";
        }, trouble != Trouble.SILENT, new Blame(shard, trouble));
    }

    public static Unavailable ofSilent(int shard) {
        return of(shard, Trouble.SILENT);
    }

    public @Nullable Blame blame() {
        return blame;
    }

    /** Whether some shard has let a frame wait until its deadline. */
    public boolean isSilence() {
        return String.valueOf(getMessage()).endsWith(SILENT);
    }

    public boolean isSilenceOf(int shard) {
        return ("shard " + shard + SILENT).equals(getMessage());
    }

    public static Unavailable ofLostId() {
        return new Unavailable(LOST_ID, false);
    }

    public static Unavailable whileMending(int shard) {
        return new Unavailable("shard " + shard + " is recovering its keys and accounts after a forced quorum", false);
    }

    /** See {@link Reply.PutOff}. */
    public static Unavailable whileResending(@Nullable Refusal withheld) {
        String why = withheld == null
                ? "if this up_to transfer has been answered before, add `exactly` with that amount; otherwise it waits"
                : "one of them may lift this one's refusal (" + withheld.reason().name().toLowerCase(Locale.ROOT)
                        + (withheld.subject().isEmpty() ? "" : " for " + withheld.subject()) + "), which is not final";
        return new Unavailable("requests that a restore or a forced quorum lost are being sent again; " + why
                + " until an operator runs " + Resending.END, false);
    }

    public static Unavailable whileReviewing(int shard) {
        return new Unavailable("the key is from before a forced quorum of shard " + shard
                + ", which is still reviewing its old keys", false);
    }

    public static Unavailable whileBackfilling() {
        return new Unavailable("the shards are going through their keys from before the upgrade;"
                + " until then no slots move, and no notification is matched to a payment by its key", false);
    }

    public static Unavailable ofArchive(String reason) {
        return new Unavailable(ARCHIVED + reason, false);
    }

    public static boolean isOfArchive(Throwable failure) {
        return failure instanceof Unavailable && String.valueOf(failure.getMessage()).startsWith(ARCHIVED);
    }

    public static Unavailable outdated() {
        return new Unavailable(OUTDATED, false);
    }

    /** Passes on any reply but {@link Reply.Outdated}. */
    public static Reply unlessOutdated(Reply reply) {
        if (reply instanceof Reply.Outdated) throw outdated();
        return reply;
    }

    public static boolean isOutdated(Throwable failure) {
        return failure instanceof Unavailable && OUTDATED.equals(failure.getMessage());
    }

    /** Unlike outdated aids, this cannot be cured by fetching them again. */
    public static Unavailable ofOutdatedReservation() {
        return new Unavailable(OUTDATED_RESERVATION, false);
    }

    public static boolean isOutdatedReservation(Throwable failure) {
        return failure instanceof Unavailable && OUTDATED_RESERVATION.equals(failure.getMessage());
    }

    /** See {@link Reply.PlannedBeforeUpgrade}. */
    public static Unavailable plannedBeforeUpgrade() {
        return new Unavailable(PLANNED_BEFORE_UPGRADE, false);
    }

    public boolean wasPlannedBeforeUpgrade() {
        return PLANNED_BEFORE_UPGRADE.equals(getMessage());
    }

    /** Whether the request waits for a caller to send a lost request again, which may never happen. */
    public boolean namesLostId() {
        return LOST_ID.equals(getMessage());
    }

    /** Whether a full queue caused this, rather than a fault. */
    public boolean overloaded() {
        return overloaded;
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    public static Unavailable expiring() {
        return new Unavailable("the key is at the end of its retention", false);
    }

    static Unavailable ofUnconfirmedDate() {
        return new Unavailable("the date is unconfirmed, since the clocks have leapt by over ten minutes across a stop;"
                + " writes wait until they are corrected, or until a time daemon or " + UncheckedStop.CHECK
                + " confirms them", false);
    }
}
