package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.tools.cli.CommandFailure;

class ReportTest {
    private static final String STRIPE_HEADER = "balance_transaction_id,created_utc,currency,gross,fee,net,"
            + "reporting_category,source_id,customer_facing_amount,customer_facing_currency,"
            + "payment_metadata[payledger_payment],payment_metadata[payledger_key],refund_metadata[payledger_refund]\n";

    private static final String ID = "pay_" + "0123456789abcdef".repeat(3);

    @TempDir
    Path dir;

    private List<String> read(String text) throws IOException {
        var lines = new ArrayList<String>();
        try (var report = new Report(Files.writeString(dir.resolve("report.csv"), text), 0)) {
            for (Report.Line line = report.next(); line != null; line = report.next()) {
                Clue.Row row = line.row();
                lines.add(row.payment() + line.key() + " " + row.category().part + row.subject() + row.request() + " "
                        + row.amount() + " "
                        + row.currency());
            }
            lines.add(report.skipped().toString());
        }
        return lines;
    }

    @Test
    void readsStripesItemisedReportInMinorUnits() throws IOException {
        assertThat(read(STRIPE_HEADER + """
                txn_1,2027-01-01 10:00:00,usd,19.99,0.88,19.11,charge,ch_1,19.99,usd,pay_1,,
                txn_2,1/1/27 10:00,usd,-6.5,0,-6.5,refund,re_1,1000,jpy,,order 7,
                txn_3,46388.4,kwd,-1.234,0,-1.234,refund,re_2,,,pay_2,,ours
                txn_4,,isk,-500.00,15.00,-515.00,dispute,du_1,,,pay_3,,
                txn_5,,usd,-2.00,0.00,-2.00,fee,,,,,,
                Total,,,-490.74,,,,,,,,,
                ,,,-490.74,,,,,,,Grand total:,,
                ,,,,,,,,,,Checked on 2 May,,
                """)).containsExactly("pay_1 CHARGE 1999 USD", "order 7 REFUNDre_1 -1000 JPY",
                "pay_2 REFUNDre_2ours -1234 KWD", "pay_3 DISPUTEdu_1 -500 ISK", "{fee=1}");
    }

    @Test
    void aReleaseBelongsToItsChargeAndARefundIsItsOwnSource() throws IOException {
        Path file = Files.writeString(dir.resolve("report.csv"), """
                category,payment,currency,gross,source_id,charge_id
                partial_capture_reversal,,usd,-20,re_1,ch_1
                refund,,usd,-20,re_2,ch_1
                charge,,usd,100,ch_2,
                """);
        try (var report = new Report(file, 0)) {
            for (String source : List.of("ch_1", "re_2", "ch_2")) {
                assertThat(report.next()).isNotNull().extracting(line -> line.row().source()).isEqualTo(source);
            }
        }
    }

    @Test
    void aWideTitleIsNoRowButARowAboveTheHeaderIs() throws IOException {
        String header = "category,payment,currency,gross\n";
        assertThat(read("Account,acct_1,From,2027-01-04\n" + header + "charge,pay_1,usd,1\n"))
                .containsExactly("pay_1 CHARGE 100 USD", "{}");
        assertThatThrownBy(() -> read("charge,pay_1,usd,1\n" + header)).hasMessageContaining("above the header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Amounts in cents", "In thousands", ",,,EUR"})
    void aTitleThatMayGiveAnotherUnitIsRefused(String title) {
        assertThatThrownBy(() -> read(title + "\ncategory,payment,currency,gross\ncharge,pay_1,usd,1000\n"))
                .hasMessageContainingAll("line 3", "unit");
    }

    @Test
    void namesDamage() {
        refuses("t,,usd,20,1,18,charge,ch_1,,,pay_1,,", "line 2: net is not gross minus fee");
        refuses("t,,usd,20,,,charge,ch_1,,,,1.23457E+15,", "import that column as text");
        refuses("t,,usd,-20,,,refund,,,,pay_1,,", "needs its id in the column source_id");
        refuses("t,,dollars,20,,,charge,,,,pay_1,,", "line 2: \"DOLLARS\" is not an ISO 4217");
        refuses("t,,usd,20,,,,,,,pay_1,,", "has no category");
        refuses("t,,usd,20,,,,ch_1,,,,,", "has no category");
        refuses("t,,,-7,,,,,,,pay_1,,", "has no category");
        refuses("t,,,-7,,,,dp,,,,order,", "has no category");
        refuses("t,2027-02-30 10:00:00,usd,20,,,charge,,,,pay_1,,", "not a time that exists");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aCutInAnyLastColumnChangesNoRowOrIsNamed(int column) throws IOException {
        String header = withLast(column, STRIPE_HEADER.strip()) + "\n";
        for (String row : List.of("txn_1,2027-01-01 10:00:00,usd,19.99,0.88,19.11,charge,ch_1,19.99,usd," + ID + ",,",
                "txn_2,,usd,1250.50-,,,refund,re_1,1000,jpy,,order 7,ours", "t,,usd,-5,,,charge_failure,ch_1,,,,,",
                "t,,usd,-5,,,payout,po_1,,,pay_1,,", "t,,usd,-5,,,other_adjustment,,,,pay_1,,")) {
            String text = header + withLast(column, row);
            Report.Line whole = first(text + "\n");
            for (int length = text.lastIndexOf(',') + 1; length <= text.length(); length++) {
                try {
                    assertThat(first(text.substring(0, length))).isEqualTo(whole);
                } catch (CommandFailure refusal) {
                    assertThat(refusal).hasMessageContainingAll("line 2", "cut off");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 8, 9, 10, 11, 12})
    void aReportNeedsNoFinalLineEndIfItsLastCellIsWholeOrUnused(int column) throws IOException {
        String text = withLast(column, STRIPE_HEADER.strip()) + "\n"
                + withLast(column, "txn_1,2027-01-01 10:00:00,usd,1999.00,9,1990,charge,ch_1,1999,usd," + ID + ",,");
        assertThat(first(text)).isNotNull().isEqualTo(first(text + "\n"));
    }

    private static String withLast(int column, String row) {
        var cells = new ArrayList<>(List.of(row.split(",", -1)));
        cells.add(cells.remove(column));
        return String.join(",", cells);
    }

    private Report.@Nullable Line first(String text) throws IOException {
        try (var report = new Report(Files.writeString(dir.resolve("report.csv"), text), 0)) {
            return report.next();
        }
    }

    private void refuses(String row, String message) {
        assertThatThrownBy(() -> read(STRIPE_HEADER + row + "\n")).hasMessageContaining(message);
    }
}
