package org.payledger.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IdsTest {
    private static final Ids IDS = new Ids(LedgerRules.defaults(1));

    @ParameterizedTest
    @ValueSource(longs = {KeyHash.NO_PREFIX, -77})
    void parsesItsOwnText(long keyPrefix) {
        TransactionId id = new TransactionId(40_000, (1L << 48) - 1, -5, keyPrefix);
        String text = IDS.format(Ids.PAYMENT, id);
        assertThat(IDS.parse(Ids.PAYMENT, text)).isEqualTo(id).isEqualTo(IDS.parse(text));
    }

    @ParameterizedTest
    @ValueSource(longs = {KeyHash.NO_PREFIX, -77})
    void findsNothingForAnotherLedgersIdOrAnyOneWrongCharacter(long keyPrefix) {
        String text = IDS.format(Ids.PAYMENT, new TransactionId(40_000, (1L << 48) - 1, -5, keyPrefix));
        assertThat(IDS.parse(text.substring(0, text.length() - 16))).isNull();
        assertThat(IDS.parse(text + "0".repeat(16))).isNull();
        assertThat(new Ids(LedgerRules.defaults(2)).parse(text)).isNull();
        assertThat(IDS.parse(text.replace(Ids.PAYMENT, Ids.TRANSFER))).isNull();
        for (int at = 0; at < text.length(); at++) {
            for (char wrong = ' '; wrong < 127; wrong++) {
                String typed = text.substring(0, at) + wrong + text.substring(at + 1);
                if (!typed.equals(text)) assertThat(IDS.parse(typed)).as(typed).isNull();
            }
        }
    }
}
