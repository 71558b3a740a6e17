package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.payledger.tools.reconcile.Clue.Keyed;
import org.payledger.tools.reconcile.Clue.Nearby;
import org.payledger.tools.reconcile.Clue.Row;

/**
 * Places the rows that only a key names. The key may since have expired, or made another payment. But a payment's id shows
 * its key, so a row goes to the one that the period has news of.
 */
final class KeyUses {
    private KeyUses() {}

    /**
     * The clues of one family that are left to judge.
     *
     * @param found takes the rows that have no payment, or a choice of them
     */
    static List<Clue> place(List<Clue> family, Consumer<Difference> found) {
        List<Clue> left = new ArrayList<>(family.size());
        List<Keyed> keyed = new ArrayList<>();
        for (Clue clue : family) {
            if (clue instanceof Keyed row) keyed.add(row);
            else if (!(clue instanceof Nearby)) left.add(clue);
        }
        if (keyed.isEmpty()) return left;
        List<String> uses = family.stream().filter(clue -> !(clue instanceof Row || clue instanceof Keyed))
                .map(Clue::payment).distinct().sorted().toList();
        if (uses.size() > 1) {
            keyed.forEach(row -> found.accept(Difference.ofOneAmong(uses, row.row())));
            return List.of();
        }
        for (Keyed row : keyed) {
            if (!uses.isEmpty()) left.add(row.row().of(uses.getFirst()));
            else if (row.isRetained()) left.add(row.row());
            else
                found.accept(Difference.unknown(row.row()));
        }
        return left;
    }
}
