package org.payledger.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class IdsTest {
    private static final Ids IDS = new Ids(LedgerRules.defaults(1));
    private static final TransactionId ID = new TransactionId(40_000, (1L << 48) - 1, -5);
    private static final String TEXT = IDS.format(Ids.PAYMENT, ID);

    @Test
    void parsesItsOwnText() {
        assertThat(IDS.parse(Ids.PAYMENT, TEXT)).isEqualTo(ID).isEqualTo(IDS.parse(TEXT));
    }

    @Test
    void findsNothingForAnotherLedgersIdOrAnyOneWrongCharacter() {
        assertThat(new Ids(LedgerRules.defaults(2)).parse(TEXT)).isNull();
        assertThat(IDS.parse(TEXT.replace(Ids.PAYMENT, Ids.TRANSFER))).isNull();
        for (int at = 0; at < TEXT.length(); at++) {
            for (char wrong = ' '; wrong < 127; wrong++) {
                String typed = TEXT.substring(0, at) + wrong + TEXT.substring(at + 1);
                if (!typed.equals(TEXT)) assertThat(IDS.parse(typed)).as(typed).isNull();
            }
        }
    }
}
