package org.payledger.ledger.shard;

import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.shard.accounts.DayNumbers;
import org.payledger.ledger.shard.keys.EarlierUses;
import org.payledger.ledger.shard.state.OwnedSlots;

/**
 * What a shard's state says about where a command may lead, beyond the rows that it names.
 *
 * @param parked whether any key has notices waiting for it
 * @param holds whether any hold may be open
 * @param overduePosition up to where payments may be listed as overdue
 * @param uses where a key's earlier uses are looked for, if they are
 * @param owes whether any account of a slot may owe
 * @param pending whether a notice is known to read nothing
 * @param idle whether a tick is known to have nothing to do
 */
record Outlook(OwnedSlots.Tenure tenure, boolean parked, boolean holds, long overduePosition,
        EarlierUses.@Nullable Foresight uses,
        IntPredicate owes, Predicate<SuccessNotice> pending, BooleanSupplier idle, DayNumbers days) {
    /** The same for another thread, which must not ask the shard. */
    Outlook forWorker(boolean anyDebts) {
        return new Outlook(tenure, parked, holds, overduePosition, uses, _ -> anyDebts, _ -> false, () -> false, days);
    }
}
