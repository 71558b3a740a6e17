package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.WebElement;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewTransfer;
import org.payledger.tools.cluster.TestCluster;

/** The console's statements and trial balance. */
class ConsoleBooksTest extends ConsoleScript {
    ConsoleBooksTest(TestCluster cluster) {
        super(cluster);
    }

    @Test
    void pagesAStatementWhoseBalanceIsBeyondADouble() {
        client.createAccount(NewAccount.merchant("web-rich", "JPY")).join().orThrow();
        IntStream.range(0, 51).mapToObj(i -> client.transfer("web-rich-" + i,
                new NewTransfer("funding:JPY", "web-rich", (1L << 53) - 1, "JPY"))).toList()
                .forEach(outcome -> outcome.join().orThrow());
        search("web-rich");
        await("//button[.='Show more']").click();
        assertThat(await("//tr[51]/td[5]").getText()).isEqualTo("9,007,199,254,740,991 JPY");
        assertThat(await("//tbody/tr[1]").getText()).endsWith("459,367,161,991,790,541 JPY");
        assertThat(await("//h2[.='Balance']/../strong").getText()).isEqualTo("459,367,161,991,790,541 JPY");
    }

    /** Opens a merchant with entries of 0.01, 0.02 and so on. */
    private void openWithEntries(String shop, int entries) {
        client.createAccount(NewAccount.merchant(shop, "ZAR")).join().orThrow();
        for (int i = 1; i <= entries; i++)
            client.transfer(shop + i, new NewTransfer("funding:ZAR", shop, i, "ZAR")).join().orThrow();
    }

    @Test
    void givesAStatementForAnyDatesNewestFirstAndKeepsThemOnAReload() {
        openWithEntries("web-dated", 3);
        List<LocalDate> days = StreamSupport
                .stream(client.statement("web-dated", null, null).entries().spliterator(), false)
                .map(line -> LocalDate.ofInstant(line.time(), ZoneOffset.UTC)).toList();
        search("web-dated");
        showDates(days.getFirst(), days.getLast());
        browser.navigate().refresh();
        assertThat(await("//tbody/tr[1]").getText()).endsWith("+0.03 ZAR 0.06 ZAR");
        assertThat(await("//tbody/tr[3]").getText()).endsWith("+0.01 ZAR 0.01 ZAR");
        assertThat(await("//input[@name='to']").getDomProperty("value")).isEqualTo(days.getLast().toString());

        showDates(days.getFirst().minusDays(9), days.getFirst().minusDays(1));
        await("//p[.='No entries.']");
        assertThat(text()).contains("closes at 0.00 ZAR");
        showDates(days.getLast().plusDays(2), days.getLast().plusDays(2));
        await("//p[.='from is in the future']");

        await("//option[.='Oldest first']").click();
        showDates(days.getFirst(), days.getLast());
        assertThat(await("//tbody/tr[td[.='transfer']]").getText()).endsWith("+0.01 ZAR 0.01 ZAR");
    }

    @Test
    void anEmptyPeriodAfterTheLastEntryOpensAtTheBalance() {
        openWithEntries("web-idle", 3);
        Instant after = client.snapshot().asOf();
        // No whole day has begun since those entries, so the browser begins the chosen one just after them.
        browser.executeScript("""
                const real = fetch;
                window.fetch = (url, options) => real(url.replace(/from=[^&]*/, 'from=' + arguments[0]), options);
                """, after.toString());
        search("web-idle");
        LocalDate today = LocalDate.ofInstant(after, ZoneOffset.UTC);
        showDates(today, today);
        await("//p[starts-with(., 'Opens at 0.06 ZAR')]");
        await("//p[.='No entries.']");
    }

    @Test
    void keepsItsPlaceInALongStatementOnBackAndOnAReloadThoughEntriesHaveCome() {
        openWithEntries("web-long", 110);
        search("web-long");
        await("//button[.='Show more']").click();
        WebElement link = await("//tr[90]//a");
        browser.executeScript("arguments[0].scrollIntoView({block: 'center'})", link);
        String id = link.getText();
        Object scrolled = browser.executeScript("return scrollY");
        assertThat(scrolled).isNotEqualTo(0L);
        link.click();
        await("//h2[.='Entries']");
        client.transfer("web-long-late", new NewTransfer("funding:ZAR", "web-long", 1, "ZAR")).join().orThrow();

        for (Runnable comeBack : List.<Runnable>of(browser.navigate()::back, browser.navigate()::refresh)) {
            comeBack.run();
            assertThat(await("//tr[90]//a").getText()).isEqualTo(id);
            assertThat(browser.executeScript("return scrollY")).isEqualTo(scrolled);
            assertThat(await("//input[@name='query']").getDomProperty("value")).isEqualTo("web-long");
        }
    }

    @Test
    void keepsTheFirstPageOfAStatementOnceARowWasOpenedAndSaysThatItIsEarlier() {
        openWithEntries("web-busy", 3);
        search("web-busy");
        await("//tbody/tr[2]//a").click();
        await("//h2[.='Entries']");
        client.transfer("web-busy-late", new NewTransfer("funding:ZAR", "web-busy", 9, "ZAR")).join().orThrow();
        for (Runnable comeBack : List.<Runnable>of(browser.navigate()::back, browser.navigate()::refresh)) {
            comeBack.run();
            assertThat(await("//section[.//h2='Statement']//tbody/tr[1]").getText()).endsWith("+0.03 ZAR 0.06 ZAR");
        }
        await("//p[contains(., 'as you left it')]");
        await("//button[.='Show']").click();
        await("//tbody/tr[1][contains(., '0.15')]");
    }

    @Test
    void showsATrialBalanceThatClosesForAnyDates() {
        client.createAccount(NewAccount.customer("web-books", "MOP", 1234)).join().orThrow();
        await("//nav/a[.='Books']").click();
        assertThat(await("//section[.//h2='MOP']//tbody/tr[last()]").getText())
                .isEqualTo("Total 0.00 MOP 12.34 MOP 12.34 MOP 0.00 MOP");
        showDates(LocalDate.of(2001, 1, 1), LocalDate.of(2001, 1, 31));
        await("//p[.='No entries.']");
        showDates(LocalDate.of(2001, 2, 1), LocalDate.of(2001, 1, 1));
        await("//p[.='from is later than to']");
        showDates(LocalDate.of(2001, 1, 1), LocalDate.now(ZoneOffset.UTC).plusDays(1));
        await("//h2[.='MOP']");
        assertThat(text()).contains("has not ended");
    }
}
