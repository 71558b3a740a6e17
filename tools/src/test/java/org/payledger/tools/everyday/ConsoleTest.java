package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.ExceptionCase;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.tools.cluster.TestCluster;

/** The console in headless Chromium, served by a real node. */
@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@ResourceLock("the shared cluster")
class ConsoleTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)><b>bold</b>";

    private final TestCluster cluster;
    private final LedgerClient client;
    private final ChromeDriver browser;

    ConsoleTest(TestCluster cluster) {
        this.cluster = cluster;
        client = cluster.client().build();
        var options = new ChromeOptions()
                .setBinary(Programs.find("chromium", "chromium-browser", "google-chrome").toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                        "--disable-background-networking", "--disable-component-update", "--window-size=1360,1200");
        // Chromium's sandbox does not start as root.
        if (new UnixSystem().getUid() == 0) options.addArguments("--no-sandbox");
        browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(Programs.find("chromedriver").toFile()).build(),
                options);
        browser.manage().timeouts().implicitlyWait(Duration.ofSeconds(30));
    }

    @AfterAll
    void quit() {
        browser.quit();
    }

    @BeforeEach
    void open() {
        browser.get("about:blank");
        browser.get(cluster.nodes().urls().getFirst() + "/#key=" + cluster.nodes().apiKey());
        await("//h2[.='Shards and replicas']");
    }

    private WebElement await(String xpath) {
        return browser.findElement(By.xpath(xpath));
    }

    private String text() {
        return await("//main").getText();
    }

    private void search(String query) {
        WebElement box = await("//input[@name='query']");
        box.clear();
        box.sendKeys(query + "\n");
    }

    @Test
    void showsNothingWithoutAValidKey() {
        assertThat(browser.getCurrentUrl()).doesNotContain(cluster.nodes().apiKey());
        await("//button[.='Sign out']").click();
        await("//input[@id='key']").sendKeys("wrong\n");
        await("//p[.='That key was not accepted.']");
        assertThat(text()).doesNotContain("Nodes up");
        await("//input[@id='key']").sendKeys(cluster.nodes().apiKey() + "\n");
        await("//h2[.='Nodes up']");
        assertThat(text()).contains("1 of 1", "3 of 3 shards");
    }

    @Test
    void theConsoleAndShowMarkARefundThatIsPairedOnlyByAmount() {
        client.createAccount(NewAccount.customer("paired-buyer", "SEK", 900)).join().orThrow();
        client.createAccount(NewAccount.merchant("paired-shop", "SEK")).join().orThrow();
        String id = client.pay("paired", new NewPayment("paired-buyer", "paired-shop", 900, 0, "SEK", Map.of())).join()
                .orThrow().id();
        client.refund("paired-refund", new NewRefund(id, 300, null, Map.of())).join().orThrow();
        client.report(new Notification("evt", "refund.succeeded", id, null, "re_1", null, 300L)).join().orThrow();

        search(id);
        await("//h2[.='Timeline']");
        assertThat(text()).contains("re_1", "presumed to be a request with no id");
        assertThat(cluster.run("show", id)).contains("succeeded, presumed to be a request with no id");
    }

    @Test
    void followsAPaymentToItsAccountAndKeepsUsersTextAsText() {
        client.createAccount(NewAccount.customer("web-buyer", "HUF", 900_000)).join().orThrow();
        client.createAccount(NewAccount.merchant("web-shop", "HUF")).join().orThrow();
        Payment paid = client.pay(MARKUP, new NewPayment("web-buyer", "web-shop", 123_456, 456, "HUF",
                Map.of(MARKUP, MARKUP))).join().orThrow();
        client.refund("web-refund", new NewRefund(paid.id(), 123_456, MARKUP, Map.of())).join().orThrow();

        search(MARKUP);
        await("//h2[.='Timeline']");
        assertThat(text()).contains(paid.id(), MARKUP, "+1,230.00 HUF", "−1,230.00 HUF", "refund succeeded",
                "not reported by the processor");
        assertThat(cluster.run("show", paid.id())).contains("succeeded, not reported by the processor");
        assertThat(browser.executeScript("return document.querySelectorAll('main img, main b').length")).isEqualTo(0L);

        await("//a[.='web-buyer']").click();
        await("//h2[.='Sub-accounts']");
        assertThat(text()).contains("−1,234.56 HUF 7,765.44 HUF", "closes at 9,000.00 HUF");
    }

    @Test
    void findsAPaymentWhoseKeyIsAlsoAnAccount() {
        client.createAccount(NewAccount.customer("web-1001", "HUF", 100)).join().orThrow();
        client.createAccount(NewAccount.merchant("web-1002", "HUF")).join().orThrow();
        Payment paid = client.pay("web-1001", new NewPayment("web-1001", "web-1002", 100, 0, "HUF")).join().orThrow();
        search("web-1001");
        await("//h2[.='Sub-accounts']");
        assertThat(text()).contains("This is also the key of payment " + paid.id());
    }

    @Test
    void findsAKeyAndAnAccountThatLookLikeIds() {
        String key = "pay_" + "7".repeat(32);
        String shop = "txn_" + "7".repeat(32);
        client.createAccount(NewAccount.customer("web-shaped", "HUF", 100)).join().orThrow();
        client.createAccount(NewAccount.merchant(shop, "HUF")).join().orThrow();
        Payment paid = client.pay(key, new NewPayment("web-shaped", shop, 100, 0, "HUF")).join().orThrow();
        assertThat(cluster.run("show", shop)).contains("merchant");

        search(key);
        await("//h2[.='Timeline']");
        assertThat(text()).contains(paid.id());
        search(shop);
        await("//h2[.='Sub-accounts']");
    }

    @Test
    void pagesAStatementWhoseBalanceIsBeyondADouble() {
        client.createAccount(NewAccount.merchant("web-rich", "JPY")).join().orThrow();
        IntStream.range(0, 51).mapToObj(i -> client.transfer("web-rich-" + i,
                new NewTransfer("funding:JPY", "web-rich", (1L << 53) - 1, "JPY"))).toList()
                .forEach(outcome -> outcome.join().orThrow());
        search("web-rich");
        await("//button[.='Show more']").click();
        assertThat(await("//tr[51]").getText()).endsWith("459,367,161,991,790,541 JPY");
        assertThat(await("//h2[.='Balance']/../strong").getText()).isEqualTo("459,367,161,991,790,541 JPY");
    }

    @Test
    void closesAnException() {
        client.report(Notification.succeeded("evt", "web-" + MARKUP)).join();
        await("//nav/a[.='Exceptions']").click();
        await("//tr[contains(., 'web-<img')]//input").sendKeys("sent by mistake\n");
        await("//span[.='closed']");
        assertThat(client.closedExceptions()).extracting(ExceptionCase::note).contains("sent by mistake");
    }

    @Test
    void showsTheFirstNoteToAnOperatorWhoClosesAnExceptionSecond() {
        client.report(Notification.succeeded("evt", "web-raced")).join();
        await("//nav/a[.='Exceptions']").click();
        WebElement note = await("//tr[contains(., 'web-raced')]//input");
        String id = client.openExceptions().stream().filter(open -> open.subject().equals("web-raced")).findAny()
                .orElseThrow().id();
        client.post("/v1/exceptions/" + id + "/close", Map.of("note", "first note"));
        note.sendKeys("second note\n");
        assertThat(await("//tr[contains(., 'web-raced')]//p[@role='alert']").getText())
                .contains("Already closed: first note", "not kept: second note");
    }

    @Test
    void showsAllOfARefundThatTheMerchantAndTheFeeShare() {
        client.createAccount(NewAccount.customer("web-returner", "CHF", 10_000)).join().orThrow();
        client.createAccount(NewAccount.merchant("web-seller", "CHF")).join().orThrow();
        Payment paid = client.pay("web-sale", new NewPayment("web-returner", "web-seller", 1000, 88, "CHF", Map.of()))
                .join().orThrow();
        client.refund("web-return", new NewRefund(paid.id(), 413, "re", Map.of())).join().orThrow();
        // The page samples the last few seconds of one shard at a time, which a busy machine could let pass.
        browser.executeScript("""
                const [real, timeline] = [fetch, `/v1/payments/${arguments[0]}/timeline`];
                window.fetch = (url, options) => real(url.startsWith('/v1/feed/') ? timeline : url, options);
                """, paid.id());
        assertThat(await("//tr[td[.='refund succeeded'] and contains(., 'web-returner')]").getText())
                .endsWith("4.13 CHF");
    }

    @Test
    void fitsAThousandNodesOnOneScreenAndNamesThoseInTrouble() {
        browser.executeScript(
                """
                        const nodes = Array.from({length: 1000}, (_, id) =>
                            ({id, url: `https://node${id}`, zone: `zone-${id % 3}`, state: id === 402 ? 'down' : 'up'}));
                        const shards = Array.from({length: 333}, (_, id) => [3 * id, 3 * id + 1, 3 * id + 2]).map((replicas, id) =>
                            ({id, replicas, leader: replicas[1], caught_up: replicas.filter(node => node !== 402)}));
                        const real = fetch;
                        window.fetch = async (url, options) => url !== '/v1/status' ? real(url, options)
                            : Response.json({...await (await real(url, options)).json(), nodes, shards});
                        """);
        WebElement map = await("//div[@class='map dense']");
        assertThat(map.findElements(By.className("node"))).hasSize(1_000);
        assertThat(map.getRect().getHeight()).isLessThan(600);
        new Actions(browser).moveToElement(await("//div[@class='shard warn']")).perform();
        assertThat(map.getText()).contains("1 node: 402", "1 shard: 134", "nodes 402, 403 (leader), 404");
    }
}
