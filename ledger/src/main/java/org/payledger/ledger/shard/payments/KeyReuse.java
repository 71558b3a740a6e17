package org.payledger.ledger.shard.payments;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.UntracedKeys;
import org.payledger.ledger.shard.keys.BackfillWait;
import org.payledger.ledger.shard.keys.EarlierUses;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyUses;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.time.ClockJumps;
import org.payledger.ledger.store.Store;

/**
 * Keeps a notice that names a key from a payment that it may not be meant for. From version 6, a key with a use that has
 * ended names no payment. The earliest releases left no trace of a use, so a notice's own times and amounts can veto a
 * match too, and a ledger with {@link UntracedKeys} matches no key for a notice that could move money and has no such age.
 */
public final class KeyReuse {
    private final Store store;
    private final LedgerRules rules;
    private final Header header;
    private final ClockJumps jumps;
    private final KeyBook keys;
    private final KeyUses uses;
    private final EarlierUses earlier;

    public KeyReuse(Store store, LedgerRules rules, Header header, ClockJumps jumps, KeyBook keys, KeyUses uses) {
        this.store = store;
        this.rules = rules;
        this.header = header;
        this.jumps = jumps;
        this.keys = keys;
        this.uses = uses;
        earlier = new EarlierUses(store, header, keys, uses);
    }

    /** Whether a notice can move money, and says nothing of its payment's age. */
    public static boolean isAgeless(Notice notice) {
        Charge charge = Notice.chargeOf(notice);
        return charge == null ? !Payments.onlyConfirms(notice) : charge.created() == 0;
    }

    /** On the key's owner: replies like {@link #search} whether the notice could as well be about a use of the key that has expired. */
    public Reply screen(KeyHash key, Notice notice) {
        if (notice instanceof Notice.Claim(Notice content)) return screen(key, content);
        boolean collects = notice instanceof Notice.Captured || notice instanceof Notice.Processing;
        if (isAgeless(notice) && !collects && hasUntracedKeys())
            return Reply.ABSENT;
        if (header.follows(RuleVersion.V0_6)) return search(new Command.SettleKey(key, List.of(), List.of()));
        return wasAmbiguousAtVersion5(key, notice) ? Reply.ABSENT : Reply.OK;
    }

    private boolean hasUntracedKeys() {
        return UntracedKeys.exist(new Registers(store).get(UntracedKeys.REGISTER));
    }

    /** See {@link EarlierUses#search}. */
    public Reply search(Command.SettleKey answers) {
        return mayHaveForgottenAKey() ? earlier.search(answers) : Reply.OK;
    }

    /** See {@link EarlierUses#haveEndedLately}. */
    boolean hasLatelyEndedUse(KeyHash key) {
        return mayHaveForgottenAKey() && earlier.haveEndedLately(key);
    }

    /** Whether a backfill may yet find an ended use of any key. */
    boolean awaitsUses() {
        return mayHaveForgottenAKey() && BackfillWait.isOn(store);
    }

    /** Null if no notice of the next entry is expected to search. */
    public EarlierUses.@Nullable Foresight foresight() {
        boolean version6 = header.follows(RuleVersion.V0_6);
        return version6 && !mayHaveForgottenAKey()
                ? null
                : new EarlierUses.Foresight(uses.past(), keys.horizon(), version6);
    }

    private boolean wasAmbiguousAtVersion5(KeyHash key, Notice notice) {
        if (isAgeless(notice)) return uses.hasEnded(key, keys.reservation(RowKeys.key(key)));
        Charge charge = Notice.chargeOf(notice);
        if (charge == null || !header.follows(RuleVersion.V0_5)) return false;
        // The payment's shard leaves its downtime out of a charge's age. A key that has been used before gets no such benefit.
        long longAfter = charge.created() + rules.keyLifeMicros() / 2;
        if (header.clock <= longAfter) return false;
        KeyReservation reservation = keys.reservation(RowKeys.key(key));
        return (reservation == null || reservation.time() > longAfter) && uses.hasEnded(key, reservation);
    }

    /** @param listed the time before which the processor's list puts the notice, or 0 */
    public boolean isSuspect(Notice notice, long listed, Recorded payment) {
        if (!mayHaveForgottenAKey()) return false;
        long amount = amountOf(payment);
        Charge named = Notice.chargeOf(notice);
        if (named != null && named.hasOwnFormat() && isStale(listed, payment.time())) return true;
        if (notice instanceof Notice.Captured(Charge charge, _) && isAgeless(notice) && charge.captured() != 0
                && charge.captured() != amount && hasUntracedKeys()) {
            return true;
        }
        return switch (notice) {
            case Notice.Plain(Fact fact, long time) ->
                (fact.amount() > amount && hasRunForAKeysLife()) || isStale(time, payment.time())
                        || isStale(listed, payment.time());
            case Notice.Claim(Notice content) -> isSuspect(content, listed, payment);
            case Notice.Authorized(Charge charge) -> isSuspect(charge, 0, payment);
            case Notice.Unlisted unlisted -> isSuspect(unlisted.charge(), 0, payment);
            case Notice.Processing(Charge charge) -> isSuspect(charge, 0, payment);
            case Notice.Captured(Charge charge, Long time) -> isSuspect(charge, time == null ? 0 : time, payment);
            case Notice.Failed(Charge charge, Long time) -> isSuspect(charge, time == null ? 0 : time, payment);
            case Notice.Refund refund -> isSuspect(refund.charge(), refund.time(), payment);
            case Notice.Dispute dispute -> isSuspect(dispute.charge(), dispute.time(), payment);
        };
    }

    /** Whether something that was listed at a time is too old for any payment that is yet to be made. */
    public boolean isTooOldToWait(long listed) {
        return mayHaveForgottenAKey() && isStale(listed, header.clock);
    }

    /** The key's own shard may have run while this one was down, but no longer than the calendar says. */
    private boolean mayHaveForgottenAKey() {
        return hasRunForAKeysLife() || (header.follows(RuleVersion.V0_5)
                && header.clock - header.ageing.firstTime() + rules.windowMicros() > rules.keyLifeMicros());
    }

    /** The horizon passes 0 once this shard has run for a key's life. The key's own shard may have run a window longer. */
    private boolean hasRunForAKeysLife() {
        return header.follows(RuleVersion.V0_4) && header.ageing.horizonAlone(header.clock) + rules.windowMicros() > 0;
    }

    /**
     * A card may be authorised days before its payment is recorded. So a charge of the right amount is believed unless
     * it is nearer to the latest time at which the key could have been used before.
     */
    private boolean isSuspect(Charge charge, long eventTime, Recorded payment) {
        if (charge.created() == 0) return isStale(eventTime, payment.time());
        Cause.Earlier hold = payment.cause() instanceof Cause.Payment made ? made.hold() : null;
        long amount = amountOf(payment);
        boolean sameAmount = charge.amount() == amount || charge.captured() == amount;
        return lead(charge.created(), payment.time() - (hold == null ? 0 : hold.micros())) > (sameAmount
                ? rules.keyLifeMicros() / 2
                : rules.windowMicros());
    }

    private static long amountOf(Recorded payment) {
        return payment.cause() instanceof Cause.Hold hold ? hold.amount() : PaymentTerms.of(payment).amount();
    }

    /** Had such a fact come at once, it would have been given up before the payment came. */
    private boolean isStale(long processorTime, long ledgerTime) {
        return processorTime != 0 && lead(processorTime, ledgerTime) > rules.windowMicros();
    }

    /** No more than the time from one to the other, even if ledger time has followed a wrong date. */
    private long lead(long processorTime, long ledgerTime) {
        long date = ledgerTime - Math.max(0, header.clock - jumps.dateMicros());
        return leastSince(processorTime) - leastSince(date);
    }

    private long leastSince(long time) {
        long imported = header.importedUntil();
        return imported > Math.max(0, time)
                ? imported - time + header.ageing.leastSince(imported, header.clock)
                : header.ageing.leastSince(time, header.clock);
    }
}
