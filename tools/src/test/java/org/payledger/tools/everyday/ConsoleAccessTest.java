package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.client.model.ApiKey;
import org.payledger.tools.cluster.TestCluster;

/** The console's view of keys, actors, the administrative log and the chains' heads. */
class ConsoleAccessTest extends ConsoleScript {
    ConsoleAccessTest(TestCluster cluster) {
        super(cluster);
    }

    @Test
    void showsWhoMayDoWhatAndWhoDidAndToALesserKeyOnlyTheHeads() throws InterruptedException {
        String root = client.apiKeys().getFirst().id();
        ApiKey job = client.createApiKey(MARKUP, "read-only", List.of("payouts", "risk"));
        search(pay("web-actor", 5));
        await("//li/p[.='By " + root + "']");
        while (client.heads().isEmpty())
            Thread.sleep(100);

        await("//nav/a[.='Access']").click();
        assertThat(await("//section[.//h2='API keys']//tr[td[.='" + job.id() + "']]").getText())
                .contains(MARKUP, "read-only payouts, risk");
        assertThat(await("//section[.//h2='Administrative log']//tr[contains(., '" + job.id() + "')]").getText())
                .contains(root + " (root) api key create");

        browser.get("about:blank");
        browser.get(cluster.nodes().urls().getFirst() + "/#key=" + job.secret());
        await("//nav/a[.='Access']").click();
        await("//section[.//h2='Administrative log']//p[.='This needs an admin key.']");
        assertThat(await("//section[.//h2='Chain heads']//tbody/tr[1]").getText()).containsPattern("[0-9a-f]{64}");
    }
}
