package org.payledger.server.audit;

import java.security.SecureRandom;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.AccountRow;

/**
 * Compares every account with the journal in fixed memory. Each figure of each account has a random weight. For each
 * slot, the journal adds its weighted amounts and the rows subtract theirs, which leaves zero if they agree. The
 * weights are new in each pass, so an alteration cannot be chosen to cancel out.
 */
final class Sketch implements Figure.Sink {
    private final long seed = new SecureRandom().nextLong();
    private final WideSums bySlot = new WideSums(SlotMap.SLOTS);

    @Override
    public void add(String account, String currency, Figure figure, long amount) {
        bySlot.addProduct(SlotMap.slotOf(account), weight(hash(account, currency), figure), amount);
    }

    void subtract(int slot, String account, AccountRow row) {
        long hash = hash(account, row.currency());
        for (Figure figure : Figure.ALL) {
            bySlot.addProduct(slot, -weight(hash, figure), figure.in(row));
        }
    }

    boolean agrees(int slot) {
        return bySlot.isZero(slot);
    }

    private long hash(String account, String currency) {
        long hash = Hashes.mix(seed + currency.hashCode());
        for (int i = 0; i < account.length(); i++) {
            hash = Long.rotateLeft((hash ^ account.charAt(i)) * 0x9E3779B97F4A7C15L, 29);
        }
        return hash;
    }

    /** Odd, so that no change to one figure can vanish. */
    private static long weight(long hash, Figure figure) {
        return Hashes.mix(hash + figure.ordinal()) | 1;
    }
}
