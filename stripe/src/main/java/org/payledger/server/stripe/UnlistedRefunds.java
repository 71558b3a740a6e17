package org.payledger.server.stripe;

import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;

/**
 * What the ledger is told of the refunds that only a charge's total shows, from cluster version 9.
 *
 * @param described how many refunds the file had
 * @param generation a ledger time that grows with each change
 */
record UnlistedRefunds(long amount, int described, long generation) {
    /** Notes what a file shows now. Call it once Stripe has been asked for the charge's refunds. */
    static void note(ChargeFile file, Docket docket) {
        UnlistedRefunds before = file.unlisted;
        long amount = file.version9 && !file.closed.contains(file.id) ? file.missingRefunds().leastAmount() : 0;
        if (before == null && (amount == 0 || docket.takeTotal(file))) return;
        int described = known(file, amount).size();
        if (before != null && before.amount == amount && before.described == described) return;
        file.unlisted = new UnlistedRefunds(amount, described,
                Math.max(Naming.now(docket.ledger()), before == null ? 0 : before.generation + 1));
    }

    Notice notice(ChargeFile file, Charge charge) {
        return new Notice.Unlisted(charge, amount, known(file, amount), generation);
    }

    private static List<String> known(ChargeFile file, long amount) {
        if (amount == 0) return List.of();
        return Stream.concat(file.all().stream().filter(Adjustment::isRefund).map(Adjustment::id),
                file.notes.takenBack().stream().map(id -> id + Stripe.AGAIN)).distinct().sorted().toList();
    }
}
