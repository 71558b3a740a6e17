package org.payledger.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class TimesTest {
    /** Every command must put what is dated at midnight into the day that starts then. */
    @ParameterizedTest
    @CsvSource({"lookup.TrialBalanceCommand, --from, 2025-02-01, 2025-01-31T23:59:59.999999Z",
            "lookup.TrialBalanceCommand, --to, 2025-02-01, 2025-01-31T23:59:59.999999Z",
            "lookup.StatementCommand, --from, 2025-02-01, 2025-01-31T23:59:59.999999Z",
            "lookup.StatementCommand, --to, 2025-02-01, 2025-01-31T23:59:59.999999Z",
            "export.ExportCommand, --from, 2025-02-01, 2025-01-31T23:59:59.999999Z",
            "export.ExportCommand, --as-of, 2025-02-01, 2025-01-31T23:59:59.999999Z",
            "export.ExportCommand, --as-of, 2025-02-01T00:00:00Z, 2025-02-01T00:00:00Z",
            "reconcile.ReconcileCommand, --from, 2025-02-01, 2025-02-01T00:00:00Z"})
    void aDateDividesTheLedgerJustBeforeItsMidnight(String command, String option, String given, Instant meant)
            throws Exception {
        CommandLine.ITypeConverter<?> converter = new CommandLine(Class.forName("org.payledger.tools." + command))
                .getCommandSpec().findOption(option).converters()[0];
        assertThat(converter.convert(given)).isEqualTo(meant);
    }
}
