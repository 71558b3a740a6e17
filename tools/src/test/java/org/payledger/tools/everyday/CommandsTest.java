package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.cluster.TestCluster.Run;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
record CommandsTest(TestCluster cluster) {
    private Run attempt(String line) {
        return TestCluster.command(Stream.concat(Stream.of(line.split(" ")),
                Stream.of("--dir", cluster.nodes().root().toString())).toArray(String[]::new));
    }

    private String run(String line) {
        return cluster.run(line.split(" "));
    }

    private JsonNode json(String line) {
        return Json.MAPPER.readTree(run(line + " --json"));
    }

    @Test
    void paysOnceRefundsAndShowsTheResult() {
        run("account create ann customer usd --opening-balance 500000");
        run("account create cafe merchant USD");
        String pay = "pay ann cafe 125000 USD --fee 1000 --key coffee --metadata note=\033[2J";
        String id = json(pay).get("id").asString();
        assertThat(attempt(pay).err()).contains("replayed");
        run("refund " + id + " 25000");
        run("transfer cafe funding:USD 200 USD");

        assertThat(run("show --key coffee")).contains(id, "1,250.00 USD", "\\u001b[2J").doesNotContain("\033");
        assertThat(run("show " + id + " --timeline")).contains("refund.succeeded", "-248.00 USD");
        assertThat(run("show cafe")).containsPattern("balance +990.00 USD");
        assertThat(run("statement ann").lines()).hasSize(6).last().asString().endsWith("4,000.00 USD");
        assertThat(json("statement ann --limit 2").get("entries")).hasSize(2);
        assertThat(json("payments --merchant cafe").at("/0/amount_refunded").asLong()).isEqualTo(25_000);
        assertThat(run("snapshot")).containsPattern("total USD +0.00 USD");
    }

    @Test
    void takesACardForTwoSellersAndPaysOutOnlyWhatIsConfirmedAndNotBlocked() {
        run("account create potter merchant ZAR");
        run("account create weaver merchant ZAR");
        String id = json("pay - potter 1000 ZAR --processor acme --fee 60 --split weaver:400:40 --reference cart-9")
                .get("id").asString();
        assertThat(run("show " + id)).contains("acme", "cart-9", "4.00 ZAR, fee 0.40 ZAR");
        assertThat(run("show potter")).containsPattern("pending +5.40 ZAR");
        assertThat(attempt("transfer potter funding:ZAR 9999 ZAR --up-to").err()).contains("insufficient_funds");

        cluster.client().build().report(new Notification("evt", "payment.succeeded", id, null, null, null, null)).join()
                .orThrow();
        run("account block potter");
        assertThat(attempt("transfer potter funding:ZAR 9999 ZAR --up-to").err()).contains("account_blocked");
        run("account unblock potter");
        assertThat(attempt("transfer potter funding:ZAR 9999 ZAR --up-to --exactly 541").err())
                .contains("insufficient_funds");
        assertThat(json("transfer potter funding:ZAR 9999 ZAR --up-to").get("amount").asLong()).isEqualTo(540);
        run("refund " + id + " 100 --merchant potter --refund re_1 --allow-owed");
        assertThat(json("show potter").get("owed").asLong()).isEqualTo(90);
        assertThat(json("payments --reference cart-9").at("/0/id").asString()).isEqualTo(id);
        assertThat(run("trial-balance")).containsPattern("processor +0.00 ZAR +10.00 ZAR +1.00 ZAR +-9.00 ZAR");
        assertThat(run("statement potter")).contains("owed at the end: 0.90 ZAR");
        List<String> rows = run("statement potter --format csv").lines().toList();
        assertThat(rows.getLast()).endsWith("Z,,owed,,,,,ZAR,0,0,90");
        assertThat(run("statement potter --format csv --newest-first").lines()).hasSameSizeAs(rows).element(1)
                .asString().endsWith("Z,,owed,,,,,ZAR,0,0,90");
    }

    @Test
    void setsPayoutTermsAndShowsWhatIsPayable() {
        run("account create tenant customer NOK --opening-balance 1000");
        run("account create glazier merchant NOK");
        run("pay tenant glazier 1000 NOK");
        assertThat(run("account terms glazier --reserve-bps 1000 --reserve-days 90 --key terms-1"))
                .contains("reserve of 1000 bps for 90 days");
        assertThat(json("show glazier").at("/terms/reserve_days").asInt()).isEqualTo(90);
        assertThat(run("account payable glazier")).containsPattern("reserved +1.00 NOK\\s+payable +9.00 NOK");
        assertThat(attempt("account terms glazier --reserve-bps 1").err()).contains("reserve_days must be more");
        assertThat(json("transfer glazier funding:NOK 9999 NOK --up-to").get("amount").asLong()).isEqualTo(900);
        run("account terms glazier");
        assertThat(json("account payable glazier").get("payable").asLong()).isEqualTo(100);
    }

    @Test
    void paysWithFlagsAndReconcilesNoConfirmedWalletPayment(@TempDir Path dir) throws IOException {
        run("account create lodger customer DKK --opening-balance 2000");
        run("account create inn merchant DKK");
        String id = json("pay lodger inn 1000 DKK --fee 100 --keep-fee --confirmed").get("id").asString();
        run("refund " + id + " 500");
        assertThat(json("show inn").get("balance").asLong()).isEqualTo(400);
        String hold = json("hold place lodger inn 50 DKK").get("id").asString();
        assertThat(run("hold capture " + hold + " 50 --confirmed")).containsPattern("status +succeeded");
        Path report = Files.writeString(dir.resolve("report.csv"), "category,payment,source_id,currency,gross\n");
        run("reconcile " + report + " --currency DKK");
    }

    @Test
    void reconcilesARefundWhoseNoticeBoreAnotherId(@TempDir Path dir) throws IOException {
        run("account create buyer customer CHF --opening-balance 1000");
        run("account create kiosk merchant CHF");
        String id = json("pay buyer kiosk 1000 CHF").get("id").asString();
        String noticed = json("refund " + id + " 300").get("id").asString();
        String unnoticed = json("refund " + id + " 200").get("id").asString();
        cluster.client().build().report(new Notification("evt", "refund.succeeded", id, null, "re_1", null, 300L))
                .join().orThrow();
        Path report = Files.writeString(dir.resolve("report.csv"), """
                category,payment,source_id,currency,gross
                charge,#,,CHF,10.00
                refund,#,re_1,CHF,-3.00
                """.replace("#", id));
        for (String period : List.of("", " --from 2020-01-01")) {
            assertThat(
                    attempt("reconcile " + report + " --json" + period).out().lines().filter(line -> line.contains(id)))
                    .singleElement().asString().contains("missing_in_report", unnoticed).doesNotContain(noticed);
        }
    }

    @Test
    void holdsAndReversalsMoveWhatTheySay() {
        run("account create guest customer GBP --opening-balance 1000");
        run("account create hotel merchant GBP");
        run("hold void " + json("hold place guest hotel 1000 GBP").get("id").asString());
        String hold = json("hold place guest hotel 600 GBP --expires-in 600").get("id").asString();
        assertThat(run("show guest")).containsPattern("held +6.00 GBP");
        run("hold capture " + hold + " 500 --fee 50");
        assertThat(run("show " + hold)).containsPattern("status +captured");

        String payout = json("transfer hotel funding:GBP 450 GBP").get("id").asString();
        assertThat(run("reverse " + payout)).containsPattern("hotel +4.50 GBP");
        assertThat(json("show guest").get("available").asLong()).isEqualTo(500);
    }

    @Test
    void exitCodesTellRefusedFromMistypedFromUnknown() throws IOException {
        assertThat(attempt("pay nobody nowhere 1 USD")).returns(1, Run::status).extracting(Run::err).asString()
                .contains("refused: account_not_found");
        assertThat(attempt("pay a b 12.50 USD")).returns(2, Run::status).extracting(Run::err).asString()
                .contains("minor units");
        assertThat(attempt("pay a b 1 USD --key k1 --timeout 1 --url http://127.0.0.1:" + LocalCluster.freePorts(1)))
                .returns(3, Run::status).extracting(Run::err).asString().contains("again with --key 'k1'");
        assertThat(attempt("pay a b 1 USD --metadata a=1 --metadata a=2").status()).isEqualTo(2);
    }

    @Test
    void aKeyThatMayHavePaidIsNeverCalledRefused() {
        run("account create payer customer NOK --opening-balance 100");
        run("account create payee merchant NOK");
        run("pay payer payee 1 NOK --key it's-paid");
        assertThat(List.of("--api-key revoked", "--fee 1", "--fee 2", "--ca missing.pem")).allSatisfy(
                change -> assertThat(attempt("pay payer payee 1 NOK --key it's-paid " + change)).returns(3, Run::status)
                        .extracting(Run::err).asString().contains("may have paid", "--key 'it'\\''s-paid'"));
    }

    @Test
    void listsShowEveryRowOnceThoughBatchedRowsShareATime() {
        LedgerClient client = cluster.client().build();
        run("account create stall merchant DKK");
        IntStream.range(0, 6).forEach(i -> run("account create queue" + i + " customer DKK --opening-balance 999"));
        List<String> paid = IntStream.range(0, 1_200)
                .mapToObj(i -> client.pay("queue-" + i, new NewPayment("queue" + i % 6, "stall", 1, 0, "DKK"))).toList()
                .stream().map(outcome -> outcome.join().orThrow().id()).toList();
        assertThat(run("statement stall").lines()).hasSize(1_203);
        assertThat(json("statement stall").get("entries")).hasSize(1_200);

        var listed = new ArrayList<String>();
        long balance = 0;
        for (String from = "--from 2020-01-01"; !from.isEmpty();) {
            Run page = attempt("statement stall --json --limit 170 " + from);
            JsonNode statement = Json.MAPPER.readTree(page.out());
            assertThat(statement.get("opening_balance").asLong()).isEqualTo(balance);
            balance = statement.get("closing_balance").asLong();
            json("payments --merchant stall --limit 170 " + from).forEach(row -> listed.add(row.get("id").asString()));
            assertThat(listed).hasSize((int) balance);
            from = page.err().strip().replaceFirst(".*Go on with ", "");
        }
        assertThat(listed.stream().sorted()).isEqualTo(paid.stream().sorted().toList());

        var backwards = new ArrayList<String>();
        for (String to = "--to 2100-01-01"; !to.isEmpty();) {
            Run page = attempt("statement stall --json --newest-first --limit 170 " + to);
            JsonNode statement = Json.MAPPER.readTree(page.out());
            assertThat(statement.get("closing_balance").asLong()).isEqualTo(balance);
            balance = statement.get("opening_balance").asLong();
            json("payments --merchant stall --newest-first --limit 170 " + to)
                    .forEach(row -> backwards.add(row.get("id").asString()));
            assertThat(backwards).hasSize(1_200 - (int) balance);
            to = page.err().strip().replaceFirst(".*Go on with ", "");
        }
        assertThat(backwards).isEqualTo(listed.reversed());
        assertThat(run("statement stall --newest-first").lines().skip(2).map(line -> line.replaceAll(" +", " ")))
                .containsExactlyElementsOf(run("statement stall").lines().skip(1).limit(1_201)
                        .map(line -> line.replaceAll(" +", " ")).toList().reversed());
    }

    @Test
    void closingAnExceptionAgainShowsTheFirstNote() {
        String payment = "pay_" + "7".repeat(32);
        cluster.client().build().report(Notification.succeeded("lost", payment)).join();
        String id = json("exceptions --partial").valueStream().filter(one -> one.toString().contains(payment))
                .findFirst()
                .orElseThrow().get("id").asString();
        run("exceptions --close " + id + " --note first");
        run("exceptions --close " + id + " --note first");
        assertThat(attempt("exceptions --close " + id + " --note second")).returns(1, Run::status).extracting(Run::err)
                .asString().contains("Already closed", "first");
    }

    @ParameterizedTest
    @EnumSource
    void anImportDoesNotCountItsOwnRetriesAsExistingAccounts(LossyGateway.Resender resender, @TempDir Path dir)
            throws IOException {
        run("account create " + resender + "0 merchant PLN");
        Path file = Files.writeString(dir.resolve("accounts.csv"), IntStream.range(0, 20)
                .mapToObj(i -> resender.name() + i + ",merchant,PLN\n")
                .collect(Collectors.joining("", "id,kind,currency\n", "")));
        try (var gateway = new LossyGateway(cluster.nodes().urls().getFirst(), resender)) {
            JsonNode summary = json("account import " + file + " --url " + gateway.url());
            assertThat(List.of(summary.get("created").asInt(), summary.get("existing").asInt())).containsExactly(19, 1);
        }
    }

    @Test
    void aWorkbookHoldsIdsAsText(@TempDir Path dir) throws IOException {
        run("account create 007 customer HUF --opening-balance 1234567890123456");
        run("account create a_x0041_ customer HUF --opening-balance 86421");
        run("export balances -o " + dir.resolve("balances.xlsx"));
        try (FileSystem zip = FileSystems.newFileSystem(dir.resolve("balances.xlsx"))) {
            assertThat(Files.readString(zip.getPath("xl/worksheets/sheet1.xml"))).contains("<t>007</t>",
                    "<t>1234567890123456</t>", "<t>a_x005F_x0041_</t>", "<v>86421</v>");
        }
    }

    @Test
    void aWorkbookKeepsCharactersThatXmlLacks(@TempDir Path dir) throws IOException {
        run("account create odd merchant NOK");
        run("transfer funding:NOK odd 5 NOK --metadata note=a\uFFFFb\uFFFEc");
        run("export entries -o " + dir.resolve("entries.xlsx"));
        try (FileSystem zip = FileSystems.newFileSystem(dir.resolve("entries.xlsx"))) {
            assertThat(Files.readString(zip.getPath("xl/worksheets/sheet1.xml"))).contains("a_xFFFF_b_xFFFE_c");
        }
    }

    @Test
    void aWorkbookContinuesMetadataThatIsTooLongForACell(@TempDir Path dir) throws IOException {
        run("account create wordy merchant DKK");
        run("transfer funding:DKK wordy 5 DKK" + IntStream.range(0, 16)
                .mapToObj(i -> " --metadata k" + i + "=" + "\u0001".repeat(400) + "x").collect(Collectors.joining()));
        run("export entries -o " + dir.resolve("entries.xlsx"));
        try (FileSystem zip = FileSystems.newFileSystem(dir.resolve("entries.xlsx"))) {
            List<String> cells = Pattern.compile("<t[^>]*>([^<]*u0001[^<]*)</t>")
                    .matcher(Files.readString(zip.getPath("xl/worksheets/sheet1.xml"))).results()
                    .map(cell -> cell.group(1).replace("&quot;", "\"")).toList();
            assertThat(cells).map(String::length).allMatch(length -> length <= 32_767);
            assertThat(String.join("", cells).split("u0001", -1)).hasSize(2 * 16 * 400 + 1);
        }
    }

    @Test
    void importsWhatASpreadsheetSavedAndCanBeRepeated(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("accounts.csv"), """
                \uFEFFOur accounts;;;

                Account ID;Kind;Currency;Opening Balance
                i1;Customer;chf;1.234,50
                i2;customer;JPY;700
                ;;;
                i3;merchant;CHF;
                """);
        assertThat(json("account import --major-units " + file).get("created").asInt()).isEqualTo(3);
        assertThat(json("account import --major-units " + file).get("existing").asInt()).isEqualTo(3);
        assertThat(json("show i1").get("balance").asLong()).isEqualTo(123_450);
        assertThat(json("show i2").get("balance").asLong()).isEqualTo(700);

        Files.writeString(file, "id,kind,currency\ni4,merchant,CHF\ni3,customer,CHF\n");
        assertThat(attempt("account import " + file)).returns(1, Run::status).extracting(Run::err).asString()
                .contains("line 3: account_exists");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            opening_balance | b,customer,USD,100.00 | line 3: opening_balance "100.00" looks like major units
            opening_balance | b,customer,KWD,5.000  | "5.000" could have a decimal mark
            opening_balance | b,customer,USD,9.0000 | line 3: opening_balance "9.0000" looks like major units
            opening_balance | b,customer,CLP,12.000 | "12.000" could have a decimal mark
            opening_balance | b,customer,USD,-1     | line 3: opening_balance "-1" is not between 0 and
            opening_balance | b,buyer,USD,1         | line 3: the kind "buyer"
            opening_balance | b,customer,US,1       | line 3: "US" is not an ISO 4217
            opening_balance | b c,customer,USD,1    | line 3: the id "b c"
            opening_balanse | b,customer,USD,1      | the column "opening_balanse" would not be read
            """)
    void aBadFileCreatesNothing(String column, String row, String error, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("bad.csv"),
                "id,kind,currency," + column + "\nnever-made,customer,USD,1\n" + row + "\n");
        assertThat(attempt("account import " + file).err()).contains(error);
        assertThat(attempt("show never-made").err()).contains("found no account");
    }

    @Test
    void aPeriodThatHasNotEndedDoesNotPassForAClosedOne() {
        run("account create unclosed customer MXN --opening-balance 900");
        String past = json("snapshot").get("as_of").asString();
        assertThat(run("trial-balance --to " + past)).contains("MXN");
        assertThat(attempt("statement unclosed --format csv --to " + past).err()).isEmpty();

        var early = attempt("trial-balance --to 2999-01-01");
        assertThat(early.status()).isOne();
        assertThat(early.err()).contains("to is in the future");
        assertThat(attempt("statement unclosed --format csv --to 2999-01-01").err()).contains("this statement ends at");
    }

    @Test
    void aFileOfAccountsMayHoldInternalOnes(@TempDir Path folder) throws IOException {
        run("account import "
                + Files.writeString(folder.resolve("own.csv"), "id,kind,currency\ncsv-bank,Internal,MXN\n"));
        assertThat(json("show csv-bank").get("kind").asString()).isEqualTo("internal");
    }

    @Test
    void aStatementAsCsvNamesEachFactAndKeepsUsersTextFromBeingAFormula() {
        run("account create csv-buyer customer MXN --opening-balance 900");
        run("account create csv-shop merchant MXN");
        String id = json("pay csv-buyer csv-shop 900 MXN --reference +1").get("id").asString();
        cluster.client().build().report(new Notification("evt", "refund.succeeded", id, null, "=1,2", null, 300L))
                .join()
                .orThrow();
        List<String> lines = run("statement csv-shop --format csv").lines().toList();
        assertThat(lines).hasSize(3).first()
                .isEqualTo("time,transaction,type,payment,fact,fact_id,reference,currency,amount,balance,owed");
        assertThat(lines.get(1)).contains("Z," + id + ",payment,").endsWith(",'+1,MXN,900,900,");
        assertThat(lines.get(2)).endsWith(",notification," + id + ",refund.succeeded,\"'=1,2\",,MXN,-300,600,");
        assertThat(run("statement csv-shop --format csv --newest-first").lines())
                .containsExactly(lines.get(0), lines.get(2), lines.get(1));
        assertThat(attempt("statement csv-shop --format csv --json").status()).isEqualTo(2);
    }

    @Test
    void anExportFromTheTimeOfTheLastHasExactlyTheEntriesThatItLacked() {
        run("account create daily merchant ILS");
        run("transfer funding:ILS daily 1 ILS");
        String time = json("statement daily").at("/entries/0/time").asString();
        run("transfer funding:ILS daily 2 ILS");
        assertThat(run("export entries --as-of " + time).lines().filter(line -> line.contains(",daily,")))
                .singleElement()
                .asString().contains(",ILS,1,");
        assertThat(run("export entries --from " + time).lines().filter(line -> line.contains(",daily,")))
                .singleElement()
                .asString().contains(",ILS,2,");
        assertThat(attempt("export entries --from 2999-01-01").err()).contains("later than");
        assertThat(attempt("export balances --from " + time).err()).contains("only for entries");
    }

    @Test
    void exportsAgreeWithEachOtherAndStopAtTheirTime(@TempDir Path dir) throws IOException {
        LedgerClient client = cluster.client().build();
        IntStream.range(0, 3_500).mapToObj(i -> client.createAccount(NewAccount.customer("-x" + i, "SEK", i + 1)))
                .toList().forEach(outcome -> outcome.join().orThrow());
        client.transfer("noted", new NewTransfer("-x9", "-x1", 3, "SEK", Map.of("a", "=1,\"2\"\n"))).join().orThrow();
        String asOf = " --as-of " + json("snapshot").get("as_of").asString();
        client.transfer("later", new NewTransfer("-x9", "-x1", 1, "SEK")).join().orThrow();

        Path entries = dir.resolve("entries.jsonl");
        run("export entries -o " + entries + asOf);
        Map<String, Long> sums = Files.readAllLines(entries).stream().map(Json.MAPPER::readTree)
                .filter(row -> row.get("currency").asString().equals("SEK")).collect(Collectors
                        .toMap(row -> row.get("account").asString(), row -> row.get("amount").asLong(), Long::sum));
        assertThat(sums).hasSize(3_501).containsEntry("-x1", 5L);
        assertThat(run("export balances" + asOf).lines().filter(line -> line.contains(",SEK,") && !line.endsWith(",0"))
                .collect(Collectors.toSet())).isEqualTo(sums.entrySet().stream()
                        .map(sum -> sum.getKey().replace("-x", "'-x") + ",SEK," + sum.getValue())
                        .collect(Collectors.toSet()));
        assertThat(run("export entries" + asOf))
                .contains(",'-x1,SEK,3,,\"{\"\"a\"\":\"\"=1,\\\"\"2\\\"\"\\n\"\"}\"\r\n");

        byte[] before = Files.readAllBytes(entries);
        assertThat(attempt("export entries --as-of 2999-01-01 -o " + entries).err()).contains("in the future");
        assertThat(dir.toFile().list()).containsExactly("entries.jsonl");
        assertThat(entries).hasBinaryContent(before);
    }
}
