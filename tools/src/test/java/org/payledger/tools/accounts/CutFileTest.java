package org.payledger.tools.accounts;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.csv.Conventions;

/** Files of accounts that have no final line end. A slash ends a line. */
class CutFileTest {
    @TempDir
    private Path dir;

    private List<NewAccount> read(byte[] bytes, boolean majorUnits) throws IOException {
        var accounts = new ArrayList<NewAccount>();
        var source = new AccountFile.Source(Files.write(dir.resolve("accounts.csv"), bytes), majorUnits, List.of());
        try (var file = new AccountFile(source, new Conventions())) {
            while (file.next()) {
                accounts.add(file.account());
            }
        }
        return accounts;
    }

    private List<NewAccount> read(String text) throws IOException {
        return read(text.replace('/', '\n').getBytes(UTF_8), isMajor(text));
    }

    @Test
    void aFileThatWasCutBetweenRowsGivesJustTheRowsBeforeTheCut() throws IOException {
        String whole = "id,kind,currency/a,customer,USD/b,customer,USD/";
        assertThat(read(whole.substring(0, whole.indexOf("b,")))).containsExactly(read(whole).getFirst());
    }

    private static boolean isMajor(String text) {
        return !text.contains("credit_limit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,kind,currency,credit_limit/a,customer,USD,1250/b,merchant,USD,/c,customer,USD,70/",
            "id,kind,currency,credit_limit/a,customer,USD,100/b,customer,USD,\"007\"/c,customer,USD,070/",
            "kind,currency,id/customer,USD,ann/merchant,EUR,shop12/", "id,currency,kind/a,USD,customer/b,EUR,merchant/",
            "id,kind,currency/a,customer,USD/", "id,kind,currency,balance,name/a,customer,USD,125,Ann/",
            "id,kind,currency,balance/a,customer,USD,0.55/b,customer,USD,\"1,250.75\"/c,customer,USD,12.55/",
            "id,kind,currency,balance/a,customer,USD,1.25000E+03/b,customer,USD,2.25000E+03/",
            "id,kind,currency,balance/a,customer,KWD,1.255/b,customer,JPY,1255/",
            "id;kind;currency;balance/a;customer;EUR;1.250.000/b;customer;EUR;1.250,75 €/c;customer;EUR;1 250,75/",
            "id;kind;currency;balance/a;customer;INR;₹12,50,000.25/b;customer;INR;₹1,25,000/"})
    void aFileCutAtAnyByteGivesOnlyTheWholeFilesAccountsOrSaysThatItMayBeCut(String text) throws IOException {
        String lines = text.replace("/", "\r\n");
        List<NewAccount> whole = read(text);
        for (byte[] bytes : List.of(lines.getBytes(UTF_8), lines.getBytes(UTF_16),
                ("\ufeff" + lines).getBytes(UTF_16LE))) {
            int header = bytes.length < 2 * lines.length() ? text.indexOf('/') + 2 : 2 * text.indexOf('/') + 6;
            for (int length = header; length < bytes.length; length++) {
                try {
                    assertThat(read(Arrays.copyOf(bytes, length), isMajor(text))).isSubsetOf(whole);
                } catch (CommandFailure refusal) {
                    assertThat(refusal).hasMessageContainingAll(", line ", "cut off");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,kind,currency/a,customer,USD", "id,currency,kind/a,USD,customer",
            "id,kind,currency,balance,name/a,customer,USD,1,An", "id,kind,currency,balance,name/a,customer,USD,1,",
            "kind,currency,id/customer,USD,\"ann\"", "id,kind,currency,credit_limit/a,customer,USD,\"12\"",
            "id,kind,currency,credit_limit/a,customer,USD,12,", "id,kind,currency,credit_limit/a,customer,USD,0",
            "id,kind,currency,credit_limit/a,customer,USD,12/,,,", "id,kind,currency,balance/a,customer,USD,1250.50",
            "id,kind,currency,balance/a,customer,USD,0.00", "id,kind,currency,balance/a,customer,USD, $-   ",
            "id,kind,currency,balance/a,customer,USD,1.5/b,customer,USD,12.50",
            "id;kind;currency;balance/a;customer;EUR;12 €", "id;kind;currency;balance/a;customer;SEK;12 kr"})
    void aFileNeedsNoFinalLineEndIfItsLastCellIsWholeOrUnused(String text) throws IOException {
        assertThat(read(text)).isNotEmpty().isEqualTo(read(text + "/"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"kind,currency,id/customer,USD,ann", "id,kind,currency,credit_limit/a,customer,USD,12",
            "id,kind,currency,credit_limit/a,customer,USD,", "id,kind,currency,balance/a,customer,USD,0"})
    void aLastCellThatMayBeCutIsReadOnceItsLineIsEnded(String text) throws IOException {
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 2", "may have been cut off", "press Enter");
        assertThat(read(text + "/")).hasSize(1);
    }
}
