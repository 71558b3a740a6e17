package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.tools.cluster.TestCluster;

/** An alert on a misspelt metric never fires, and nothing else would say so. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
class AlertRulesTest {
    private final String rules = Files.readString(Path.of("../deploy/alerts.yml"));

    AlertRulesTest() throws IOException {}

    @Test
    void everyMetricIsOneThatANodeServes(TestCluster cluster) throws IOException {
        try (InputStream in = cluster.nodes().urls().getFirst().resolve("/metrics").toURL().openStream()) {
            List<String> served = new String(in.readAllBytes(), UTF_8).lines().map(line -> line.split("[ {]", 2)[0])
                    .distinct().toList();
            assertThat(find("\\b((payledger|disk|jvm)_\\w+)")).isNotEmpty().isSubsetOf(served);
        }
    }

    @Test
    void everyRunbookLinkNamesASection() throws IOException {
        List<String> sections = Files.readAllLines(Path.of("../docs/operating/runbook.md")).stream()
                .filter(line -> line.startsWith("## "))
                .map(line -> line.substring(3).toLowerCase(Locale.ROOT).replace(' ', '-')).toList();
        assertThat(find("runbook.md#(\\S+)")).isNotEmpty().isSubsetOf(sections);
    }

    @Test
    void everyAlertIsInTheRunbooksTableOfSymptoms() throws IOException {
        String runbook = Files.readString(Path.of("../docs/operating/runbook.md"));
        assertThat(find("alert: Payledger(\\w+)")).isNotEmpty()
                .allSatisfy(alert -> assertThat(runbook).contains("`" + alert + "`"));
    }

    @Test
    void noAlertGoesSilentWhenItsSeriesVanish() throws IOException, InterruptedException {
        Process promtool = new ProcessBuilder(Programs.find("promtool").toString(), "test", "rules",
                "src/test/resources/alerts-test.yml").redirectErrorStream(true).start();
        String said = new String(promtool.getInputStream().readAllBytes(), UTF_8);
        assertThat(promtool.waitFor()).as("%s", said).isZero();
    }

    private List<String> find(String regex) {
        return Pattern.compile(regex).matcher(rules).results().map(found -> found.group(1)).toList();
    }
}
