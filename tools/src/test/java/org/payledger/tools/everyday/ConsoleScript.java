package org.payledger.tools.everyday;

import com.sun.security.auth.module.UnixSystem;
import java.time.Duration;
import java.time.LocalDate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.tools.cluster.TestCluster;

/** A test of the console in headless Chromium, served by a real node. */
@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@ResourceLock("the shared cluster")
abstract class ConsoleScript {
    static final String MARKUP = "<img src=x onerror=alert(1)><b>bold</b>";

    final TestCluster cluster;
    final LedgerClient client;
    final ChromeDriver browser;

    ConsoleScript(TestCluster cluster) {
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

    WebElement await(String xpath) {
        return browser.findElement(By.xpath(xpath));
    }

    String text() {
        return await("//main").getText();
    }

    void search(String query) {
        WebElement box = await("//input[@name='query']");
        box.clear();
        box.sendKeys(query + "\n");
    }

    void showDates(LocalDate from, LocalDate to) {
        WebElement form = await("//form[@class='range'][.//input[@name='from']]");
        browser.executeScript("arguments[0].from.value = arguments[1]; arguments[0].to.value = arguments[2]", form,
                from.toString(), to.toString());
        await("//button[.='Show']").click();
    }

    String pay(String name, long amount) {
        client.createAccount(NewAccount.customer(name + "-buyer", "NZD", amount)).join().orThrow();
        client.createAccount(NewAccount.merchant(name + "-shop", "NZD")).join().orThrow();
        return client.pay(name, new NewPayment(name + "-buyer", name + "-shop", amount, 0, "NZD")).join().orThrow()
                .id();
    }
}
