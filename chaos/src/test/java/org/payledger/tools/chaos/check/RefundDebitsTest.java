package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.CheckerTest.breaks;
import static org.payledger.tools.chaos.check.CheckerTest.holds;
import static org.payledger.tools.chaos.check.Promise.TRUE_REFUSALS;
import static org.payledger.tools.chaos.check.Story.created;
import static org.payledger.tools.chaos.check.Story.entries;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views.Split;

/** A refund of half a cart takes 25 from the fees and 75 from the stall, and may be refused only if one of them lacks that. */
final class RefundDebitsTest {
    @Test
    void theFeesMustLackTheirTrueShare() {
        holds(refusedAfterPayingOut("fees:USD", 110 - 24));
        breaks(TRUE_REFUSALS, refusedAfterPayingOut("fees:USD", 110 - 25));
    }

    @Test
    void aMerchantMustLackItsTrueShare() {
        holds(refusedAfterPayingOut("stall", 150 - 74));
        breaks(TRUE_REFUSALS, refusedAfterPayingOut("stall", 150 - 75));
    }

    private static Story refusedAfterPayingOut(String account, long amount) {
        var cart = new Pay("k2", "ann", "shop", 400, 50, "USD", null, null,
                List.of(new Split("shop", 200, 0), new Split("stall", 200, 50)));
        return new Story().ask(new OpenAccount("stall", "merchant", "USD", 0, 0), created("stall"))
                .ask(cart, created("pay_2"))
                .post(0, "pay_2", "payment", entries("ann -400, shop 200, stall 150, fees:USD 50"))
                .ask(new Transfer("k3", account, "funding:USD", amount, "USD"), created("txn_out"))
                .post(0, "txn_out", "transfer", entries(account + " -" + amount + ", funding:USD " + amount))
                .ask(new Refund("k4", "pay_2", "re", 200), Story.refused(402, "insufficient_funds"));
    }
}
