package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.payledger.client.model.Account;
import org.payledger.client.model.ExceptionCase;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payable;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Split;
import org.payledger.tools.cluster.TestCluster;

/** The console's searches, payments, exceptions and overview. */
class ConsoleTest extends ConsoleScript {
    ConsoleTest(TestCluster cluster) {
        super(cluster);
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
    void findsACardPaymentByItsReferenceAndShowsItsSplitsAndPendingMoney() {
        List.of("cart-a", "cart-b")
                .forEach(id -> client.createAccount(NewAccount.merchant(id, "HUF")).join().orThrow());
        client.pay("cart", NewPayment
                .byCard("acme", List.of(new Split("cart-a", 600, 0), new Split("cart-b", 400, 0)), "HUF")
                .withReference(MARKUP)).join().orThrow();
        client.setStatus("cart-block", "cart-b", Account.Status.DEBITS_BLOCKED).join().orThrow();

        search(MARKUP);
        await("//h2[.='Splits']");
        assertThat(text()).contains("processor:acme:HUF", "2 merchants", "cart-a", "6.00", MARKUP);
        await("//a[.='cart-b']").click();
        assertThat(await("//h2[.='Pending']/..").getText()).contains("4.00");
        assertThat(text()).containsIgnoringCase("debits blocked");
    }

    @Test
    void theConsoleAndShowFindAPayoutARefundAHoldAndABlockByTheirKeys() {
        client.createAccount(NewAccount.merchant("keyed-shop", "HUF")).join().orThrow();
        String paid = client
                .payForId("keyed-sale", NewPayment.byCard("acme", List.of(new Split("keyed-shop", 900, 0)), "HUF"))
                .join().orThrow();
        client.report(new Notification("evt", "dispute.lost", paid, null, null, "dp", 100L)).join().orThrow();
        Map<String, String> made = Map.of(
                "keyed-payout",
                client.transfer("keyed-payout",
                        new NewTransfer("keyed-shop", "funding:HUF", 5, "HUF").withReference("night 1")).join()
                        .orThrow().id(),
                "keyed-refund", client.refund("keyed-refund", new NewRefund(paid, 7)).join().orThrow().transaction(),
                "keyed-hold",
                cluster.run("hold", "place", "-", "keyed-shop", "5", "HUF", "--processor", "acme", "--key",
                        "keyed-hold")
                        .replaceFirst("(?s).*(hold_\\w+).*", "$1"),
                "keyed-block",
                client.setStatus("keyed-block", "keyed-shop", Account.Status.DEBITS_BLOCKED).join().orThrow().id());
        made.forEach((key, id) -> {
            search(key);
            await("//h1[.='" + id + "']");
            assertThat(cluster.run("show", "--key", key)).contains(id);
        });
        assertThat(cluster.run("show", "--reference", "night 1")).contains(made.get("keyed-payout"));
        search("keyed-shop");
        assertThat(await("//tbody[tr/td[.='dispute lost']]").getText()).contains("night 1");
    }

    @Test
    void theConsoleAndShowMarkARefundThatIsPairedOnlyByAmount() {
        client.createAccount(NewAccount.customer("paired-buyer", "CZK", 900)).join().orThrow();
        client.createAccount(NewAccount.merchant("paired-shop", "CZK")).join().orThrow();
        String id = client.pay("paired", new NewPayment("paired-buyer", "paired-shop", 900, 0, "CZK", Map.of())).join()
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
        assertThat(await("//h1[.='" + paid.id() + "']/..").getText()).containsIgnoringCase("payment");
    }

    @Test
    void showsEveryMatchSoAPaidOrderNeverReadsAsRefused() {
        pay("web-order", 5);
        var wallet = new NewPayment("web-order-buyer", "web-order-shop", 900, 0, "NZD");
        client.pay("web-order-77", wallet.withReference("web-order-77")).join();
        for (String reference : List.of("web-order-77", "web-order", "web-order-shop")) {
            String id = client.payForId("card-" + reference, NewPayment
                    .byCard("acme", List.of(new Split("web-order-shop", 900, 0)), "NZD").withReference(reference))
                    .join().orThrow();
            search(reference);
            await("//h1[.='" + id + "']");
            assertThat(text().contains("was refused")).isEqualTo(reference.equals("web-order-77"));
        }
    }

    @Test
    void theConsoleAndShowNameTheRefusalOfARefundWhosePaymentIsUnknown() {
        client.refund("web-mistyped", new NewRefund("pay_7", 5)).join();
        assertThat(
                TestCluster.command("show", "--key", "web-mistyped", "--dir", cluster.nodes().root().toString()).err())
                .contains("payment_not_found");
        search("web-mistyped");
        await("//p[contains(., 'was refused: there is no such payment')]");
    }

    @Test
    void showsWhatHasAPaymentsIdAsItsReferenceBesideThatPayment() {
        String id = pay("web-referred", 100);
        String fee = client
                .transfer("web-referred-fee",
                        new NewTransfer("web-referred-shop", "fees:NZD", 5, "NZD").withReference(id))
                .join().orThrow().id();
        search(id);
        await("//h2[.='Timeline']");
        assertThat(browser.getPageSource()).contains(fee);
    }

    @Test
    void findsAPaymentByItsRefundsId() {
        String id = pay("web-refunded", 100);
        client.refund("web-refunded-1", new NewRefund(id, 5, "re_web", Map.of())).join().orThrow();
        search("re_web");
        await("//h2[.='Timeline'] | //p[contains(., '“re_web”')]");
        assertThat(text()).as("what is found").contains(id);
    }

    @Test
    void namesWhatAPartialCaptureCollected() {
        client.createAccount(NewAccount.merchant("web-partial", "NZD")).join().orThrow();
        String id = client
                .payForId("web-part", NewPayment.byCard("acme", List.of(new Split("web-partial", 5000, 0)), "NZD"))
                .join().orThrow();
        client.report(Notification.succeeded("evt", id).ofCharge("ch_web", 3000)).join().orThrow();
        search(id);
        assertThat(await("//h2[.='Captured']/../strong").getText()).isEqualTo("30.00 NZD");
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
    void marksItsFiguresAsOldWhileItsNodeIsPaused() {
        browser.executeScript("window.fetch = () => new Promise(() => {})");
        await("//p[@role='alert' and contains(., 'out of date')]");
    }

    @Test
    void countsANodeThatRunsThoughItsShardHasNoMajority() {
        browser.executeScript(
                """
                        const nodes = ['up', 'catching_up', 'catching_up', 'down', 'down'].map((state, id) => ({id, state, url: '', zone: ''}));
                        const real = fetch;
                        window.fetch = async (url, options) => url !== '/v1/status' ? real(url, options)
                            : Response.json({...await (await real(url, options)).json(), nodes});
                        """);
        assertThat(await("//div[strong[contains(., 'of 5')]]").getText()).contains("3 of 5", "2 catching up");
    }

    @Test
    void saysWhatTheLossOfEachRegionWouldDo() {
        browser.executeScript(
                """
                        const region = {listed: true, leading: false, nodes: 2, nodes_up: 2, shards_led: 0};
                        const regions = [{...region, name: 'east', nodes_up: 0, if_lost: 'serves', shards_at_risk: []},
                            {...region, name: 'central', leading: true, if_lost: 'stops', shards_at_risk: [0, 1]}];
                        const real = fetch;
                        window.fetch = async (url, options) => url !== '/v1/status' ? real(url, options)
                            : Response.json({...await (await real(url, options)).json(), regions});
                        """);
        assertThat(await("//tr[td[.='east']]").getText()).contains("0 of 2").endsWith("The ledger goes on");
        assertThat(await("//tr[td[.='central']]").getText()).contains("Leading", "may stop", "2 shards at risk");
    }

    @Test
    void listsTheOtherShardsExceptionsWhileOneIsDown() {
        client.report(Notification.succeeded("evt", "web-reachable")).join();
        browser.executeScript("""
                const real = fetch;
                window.fetch = async (url, options) => !url.startsWith('/v1/exceptions') ? real(url, options)
                    : !url.includes('partial=true') ? Response.json({detail: 'shard 2 is down'}, {status: 503})
                    : Response.json({...await (await real(url, options)).json(), missing_shards: [2]});
                """);
        await("//nav/a[.='Exceptions']").click();
        await("//p[@role='alert' and contains(., 'shard 2')]");
        assertThat(text()).contains("web-reachable", "incomplete");
    }

    @Test
    void takesTheLastPaymentOffTheScreenDuringASlowSearch() {
        String id = pay("web-slow", 100);
        search(id);
        await("//h2[.='Timeline']");
        browser.executeScript("window.fetch = () => new Promise(() => {})");
        search("another");
        await("//main/p[.='Loading…']");
        assertThat(text()).doesNotContain(id);
    }

    @Test
    void namesItsOwnNodeWhenThatIsSilentAndLinksToAnother() {
        browser.executeScript(
                """
                        const real = fetch;
                        window.fetch = async (url, options) => {
                          if (url !== '/v1/status') return real(url, options);
                          const status = await (await real(url, options)).json();
                          window.fetch = () => Promise.reject(new TypeError());
                          return Response.json({...status, nodes: [...status.nodes, {id: 7, url: 'https://node7', state: 'up'}]});
                        };
                        """);
        String host = URI.create(cluster.nodes().urls().getFirst().toString()).getAuthority();
        assertThat(await("//p[@role='alert' and a[@href='https://node7/#/']]").getText())
                .startsWith("Node 0 (" + host + "), which serves this console, does not answer.")
                .contains("out of date");
    }

    @Test
    void showsTheAmountsOfExceptionsInMajorUnitsWhereItKnowsTheirCurrency() {
        String id = pay("web-excess", 120_000);
        client.report(new Notification("evt", "refund.succeeded", id, null, "77", null, 150_050L)).join().orThrow();
        client.report(new Notification("evt", "refund.succeeded", "pay_" + "8".repeat(32), null, "78", null, 300L))
                .join();
        await("//nav/a[.='Exceptions']").click();
        assertThat(await("//tr[contains(., '" + id + "')]").getText())
                .contains("by 300.50 NZD: 1,500.50 NZD refunded, 0.00 NZD lost and 0.00 NZD open, after 0 disputes");
        assertThat(text()).contains("refund.succeeded 78 for 300 minor units");
    }

    @Test
    void cutsNoAmountBesideALongMerchantsId() {
        String shop = "m".repeat(64);
        List.of(shop, "long-b").forEach(id -> client.createAccount(NewAccount.merchant(id, "HUF")).join().orThrow());
        search(client.payForId("long-cart", NewPayment.byCard("acme",
                List.of(new Split(shop, 123_456_789, 12_345), new Split("long-b", 400, 0)), "HUF")).join().orThrow());
        await("//h2[.='Splits']");
        assertThat(browser.executeScript(
                "return [...document.querySelectorAll('.table')].filter(one => one.scrollWidth > one.clientWidth).length"))
                .as("tables that are wider than their cards").isEqualTo(0L);
    }

    @Test
    void callsAnOutageOne() {
        browser.executeScript("""
                const real = fetch;
                window.fetch = async (url, options) => {
                  if (url !== '/v1/status') return real(url, options);
                  const status = await (await real(url, options)).json();
                  return Response.json({...status, traffic: {payments_per_second: 0, p50_ms: 0, p99_ms: 0},
                      shards: status.shards.map(shard => ({...shard, leader: null}))});
                };
                """);
        await("//p[starts-with(., 'outage')]");
        assertThat(text()).doesNotContain("0.0 ms");
    }

    @Test
    void showsAKeyThatIsANumberAsItIs() {
        String detail = "the charge belongs to 1001, and is now said to belong to 1002";
        browser.executeScript(
                """
                        const real = fetch, detail = arguments[0];
                        window.fetch = async (url, options) => !url.startsWith('/v1/exceptions') ? real(url, options)
                            : Response.json({missing_shards: [], next_cursor: null, data: [
                                {id: 'exc_1', kind: 'contradiction', subject: 'ch_1', created: new Date().toISOString(), detail}]});
                        """,
                detail);
        await("//nav/a[.='Exceptions']").click();
        assertThat(await("//tr[contains(., 'ch_1')]").getText()).contains(detail).doesNotContain("minor units");
    }

    @Test
    void showsEveryAmountWithinThePhonesScreen() {
        String id = pay("web-phone", 123_456_789);
        browser.executeCdpCommand("Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", true));
        try {
            for (String subject : List.of(id, "web-phone-buyer")) {
                search(subject);
                await("//h1[.='" + subject + "']");
                assertThat(browser.executeScript("return document.documentElement.scrollWidth")).isEqualTo(360L);
                assertThat(browser.findElements(By.className("money"))).hasSizeGreaterThan(5).allSatisfy(
                        amount -> assertThat(amount.getRect().getX() + amount.getRect().getWidth()).isBetween(1, 360));
            }
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void blocksAnAccountAndUnblocksIt() {
        pay("web-block", 5);
        search("web-block-shop");
        await("//button[.='Block debits']").click();
        WebElement unblock = await("//button[.='Unblock']");
        assertThat(cluster.run("show", "--json", "web-block-shop")).contains("debits_blocked");
        unblock.click();
        await("//button[.='Block debits']");
        assertThat(cluster.run("show", "--json", "web-block-shop")).contains("active");
    }

    @Test
    void setsAMerchantsTermsAndShowsWhatTheyWithhold() {
        pay("web-terms", 500);
        search("web-terms-shop");
        await("//input[@name='delay_days']").sendKeys("2");
        await("//button[.='Set terms']").click();
        assertThat(await("//section[.//th[.='Payable']]").getText()).contains("Delayed");
        Payable sums = client.payable("web-terms-shop");
        assertThat(sums.delayed()).isPositive().isEqualTo(sums.available());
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
