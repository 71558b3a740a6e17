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
    private final WideSums bySlot;
    private final int slots;
    /** An entry adds to two figures, one after the other. */
    private String lastAccount = "";
    private String lastCurrency = "";
    private long lastHash;
    private int lastSlot;

    /** @param slots all of the slot map's, or 1 for a single sum */
    Sketch(int slots) {
        this.slots = slots;
        bySlot = new WideSums(slots);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void add(String account, String currency, Figure figure, long amount) {
        if (account != lastAccount || currency != lastCurrency) {
            lastAccount = account;
            lastCurrency = currency;
            lastHash = hash(account, currency);
            lastSlot = slots == 1 ? 0 : SlotMap.slotOf(account);
        }
        bySlot.addProduct(lastSlot, weight(lastHash, figure), amount);
    }

    /** Adds a row as the journal before it would have. */
    void add(int slot, String account, AccountRow row) {
        add(slot, account, row, 1);
    }

    void subtract(int slot, String account, AccountRow row) {
        add(slot, account, row, -1);
    }

    private void add(int slot, String account, AccountRow row, int sign) {
        long hash = hash(account, row.currency());
        for (Figure figure : Figure.ALL)
            bySlot.addProduct(slot, sign * weight(hash, figure), figure.in(row));
    }

    boolean agrees(int slot) {
        return bySlot.isZero(slot);
    }

    /** Equal for two accounts only by rare chance. */
    long hash(String account) {
        return hash(account, "");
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
