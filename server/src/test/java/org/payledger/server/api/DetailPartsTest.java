package org.payledger.server.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Case;
import org.payledger.server.api.DetailParts.Amount;
import org.payledger.server.api.DetailParts.Text;

class DetailPartsTest {
    /** Each amount is in brackets. A currency after a bar is one that the text does not give there. */
    @ParameterizedTest
    @ValueSource(strings = {
            "the processor reports payment.succeeded for [5000|USD] by charge ch_h, but the hold for [5000 USD] ended",
            "refund.succeeded 78 for [300] of charge 12, with [900] captured and [0] reinstated",
            "refund.succeeded 78 for [300] was not applied, as the payment has too many refunds",
            "refund.succeeded re for [300|EUR] of a payment of [900 EUR]",
            "the processor reports refund.succeeded re for [300 EUR] of charge 1, but the payment is for [900 USD]",
            "refunds and disputes exceed the payment by [5]: [10] refunded, [0] lost and [7] open, after 2 disputes",
            "charge 44 collected [500], but the payment is for [400]",
            "charge 44 is said to have collected [500] after it failed",
            "refund 9 was reported with different amounts, up to [70]",
            "dispute 5 was for both [100|EUR] and [200 EUR] while its money was withdrawn",
            "dispute 5 was lowered from [300|EUR] to [200 EUR], and the ledger keeps the larger amount",
            "the charge 3 has failed, but has paid out [20 USD] for the refund 4",
            "the charge belongs to 1001, and is now said to belong to 1002",
            "the charge began, and has neither succeeded nor failed, after 2 that failed",
            "charge 44 collected [500], after 0 disputes, and 1 refund has failed",
            "charge 44 collected [500], after 0 disputes, and 2 refunds have failed",
            "it cannot be read: 'amount' must be from 1 to 100"})
    void findsEachAmountAndNoIdOrCount(String marked) {
        String detail = marked.replaceAll("\\|[A-Z]{3}|[\\[\\]]", "");
        assertThat(DetailParts.of(Case.Kind.CONTRADICTION, detail).stream().map(part -> switch (part) {
            case Text(String text) -> text;
            case Amount amount -> "[" + amount.minorUnits() + (amount.currency() == null ? "" : " " + amount.currency())
                    + "]";
        }).collect(joining())).isEqualTo(marked.replace('|', ' '));
    }
}
