package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Split;
import org.payledger.tools.cluster.TestCluster;

/** With the longest ids and amounts, and at every width, the console cuts no amount, covers none and shows none that is wrong. */
class ConsoleLayoutTest extends ConsoleScript {
    private static final long LARGEST = (1L << 53) - 1;
    private static final List<Integer> WIDTHS = List.of(320, 360, 480, 701, 768, 900, 960, 1024, 1280, 1440);
    /** Describes each amount or id that leaves its card or its table's visible part, and each text that is crushed into a sliver. */
    private static final String FAULTS = """
            const faults = [];
            if (document.documentElement.scrollWidth > innerWidth) faults.push('the page is too wide');
            for (const one of document.querySelectorAll('.money, .id, td')) {
              const frame = (one.closest('.table') ?? one.closest('.card') ?? document.body).getBoundingClientRect();
              const rects = [...one.getClientRects()];
              if (rects.some(rect => rect.left < frame.left - 1 || rect.right > frame.right + 1))
                faults.push('cut: ' + one.textContent);
              if (one.matches('td') && one.textContent.length > 20 && rects[0].width < 60) faults.push('crushed: ' + one.textContent);
            }
            return faults;
            """;

    ConsoleLayoutTest(TestCluster cluster) {
        super(cluster);
    }

    @AfterEach
    void widen() {
        browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }

    private void assertFitsEveryWidth() {
        for (int width : WIDTHS) {
            browser.executeCdpCommand("Emulation.setDeviceMetricsOverride",
                    Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
            browser.executeAsyncScript("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))");
            assertThat((List<?>) browser.executeScript(FAULTS)).as("at %d px", width).isEmpty();
        }
    }

    @Test
    void aPaymentAnAccountAndTheBooksFitEveryWidth() {
        List<String> shops = List.of("w".repeat(64), "w".repeat(32));
        shops.forEach(id -> client.createAccount(NewAccount.merchant(id, "KWD")).join().orThrow());
        client.createAccount(NewAccount.customer("W".repeat(64), "KWD", LARGEST)).join().orThrow();
        String id = client.payForId("widest-cart", NewPayment.fromFunds("W".repeat(64),
                shops.stream().map(shop -> new Split(shop, LARGEST / 2, LARGEST / 4)).toList(), "KWD")).join()
                .orThrow();
        for (String shop : shops) {
            client.refund("widest-refund-" + shop.length(),
                    new NewRefund(id, LARGEST / 4).ofSplit(shop, "r".repeat(shop.length()))).join().orThrow();
        }

        search(id);
        await("//h2[.='Refunds']");
        assertFitsEveryWidth();
        search(shops.getFirst());
        await("//h2[.='Sub-accounts']");
        assertFitsEveryWidth();
        await("//nav/a[.='Books']").click();
        await("//h2[.='KWD']");
        assertFitsEveryWidth();
    }

    @Test
    void aLongNoteCrushesNoTable() {
        client.report(Notification.succeeded("evt", "web-noted")).join();
        String id = client.openExceptions().stream().filter(open -> open.subject().equals("web-noted")).findAny()
                .orElseThrow().id();
        client.closeException(id, "https://tickets.example/" + "x".repeat(300));

        await("//nav/a[.='Exceptions']").click();
        await("//a[.='Show closed']").click();
        await("//td[contains(., 'tickets.example')]");
        assertFitsEveryWidth();
    }

    @Test
    void aNodeThatWaitsForSilentPeersIsNotCalledSilent() {
        Object alerts = browser.executeAsyncScript("""
                const real = fetch, done = arguments[0];
                window.fetch = async (url, options) => {
                  if (url !== '/v1/status') return real(url, options);
                  await new Promise(wake => setTimeout(wake, 3200));
                  done(document.querySelectorAll('.outdates').length);
                  return real(url, options);
                };
                """);

        assertThat(alerts).isEqualTo(0L);
    }

    @Test
    void aFeeThatWasReturnedIsNotCalledKept() {
        client.createAccount(NewAccount.merchant("web-fee-shop", "NZD")).join().orThrow();
        String id = client
                .payForId("web-fee", NewPayment.byCard("acme", "web-fee-shop", 1000, 100, "NZD").keepingFee()).join()
                .orThrow();
        client.report(new Notification("evt", "payment.failed", id, null, null, null, null)).join().orThrow();

        search(id);

        assertThat(await("//h2[.='Fee']/..").getText()).contains("1.00 NZD", "0.00 NZD is kept now");
    }

    @Test
    void nothingOfABlockedMerchantIsCalledPayable() {
        client.createAccount(NewAccount.merchant("web-blocked-shop", "NZD")).join().orThrow();
        client.transfer("web-blocked-funds", new NewTransfer("funding:NZD", "web-blocked-shop", 500, "NZD")).join()
                .orThrow();
        search("web-blocked-shop");
        await("//button[.='Block debits']").click();
        await("//button[.='Unblock']");
        assertThat(text()).contains("nothing may be paid out").doesNotContain("all that is available");

        await("//input[@name='delay_days']").sendKeys("1");
        await("//button[.='Set terms']").click();

        assertThat(await("//section[.//th[.='Payable']]//td[3]").getText()).isEqualTo("0.00 NZD");
    }
}
