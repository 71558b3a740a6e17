package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Notification;
import org.payledger.tools.cluster.TestCluster;

/** No stopwatch has seen imported time pass, but the rules that keep a notice from the wrong payment must count it. */
@Timeout(300)
final class ImportedKeysTest {
    private static final int KEYS = 12;

    private final Instant now = Instant.now();
    private final List<String> lines = new ArrayList<>();

    @Test
    void aNoticeNamesNoPaymentByAReusedKeyOrFromBeforeItEvenOnANewShard(@TempDir Path root) throws Exception {
        add(200, "'account':{'id':'shop','kind':'merchant','currency':'USD'}");
        payAll(50, "reused");
        payAll(2, "reused");
        payAll(2, "once");
        add(0, "'account':{'id':'last','kind':'merchant','currency':'USD'}");
        Move move = Move.begin(root, 1, 1);
        move.write(1, String.join("\n", lines)
                + "\n{'balance':{'account':'shop','amount':%d}}\n{'balance':{'account':'last','amount':0}}\n{'end':{'records':%d}}"
                        .formatted(300 * KEYS,
                                lines.size()))
                .finishWell(1);
        try (TestCluster cluster = TestCluster.start(move.dir())) {
            cluster.run("cluster", "shards", "2");
            cluster.run("cluster", "wait");
            LedgerClient ledger = cluster.client().build();
            for (int i = 0; i < KEYS; i++) {
                assertThat(ledger.report(refund("reused" + i, "late")).join()).as("reused key %d", i)
                        .isInstanceOf(Outcome.Refused.class);
                assertThat(ledger.report(refund("once" + i, "old").at(daysAgo(10))).join()).as("old notice %d", i)
                        .isInstanceOf(Outcome.Refused.class);
                ledger.report(refund("once" + i, "right").at(daysAgo(1))).join().orThrow();
            }
            assertThat(ledger.account("shop").orElseThrow().balance()).isEqualTo(BigInteger.valueOf(290L * KEYS));
        }
    }

    private static Notification refund(String key, String id) {
        return new Notification(key + id, "refund.succeeded", null, key, id, null, 10L);
    }

    private void payAll(int daysAgo, String keyPrefix) {
        for (int i = 0; i < KEYS; i++) {
            add(daysAgo, "'key':'" + keyPrefix + i
                    + "','payment':{'processor':'adyen','merchant':'shop','amount':100,'fee':0,'currency':'USD'}");
        }
    }

    private void add(int daysAgo, String record) {
        lines.add("{'id':'r%d','time':'%s',%s}".formatted(lines.size(), daysAgo(daysAgo), record));
    }

    private Instant daysAgo(int days) {
        return now.minus(Duration.ofDays(days));
    }
}
