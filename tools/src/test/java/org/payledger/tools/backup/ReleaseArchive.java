package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.payledger.client.Json;
import org.payledger.client.model.Balance;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;
import org.payledger.tools.cluster.LocalCluster;

/**
 * What a release answered, which is kept in one archive with its {@code cluster} directory and any {@code backups}.
 *
 * @param balances those of every account, apart from the ones in {@link #LOAD_CURRENCY}
 * @param payments those of the keys {@code key-0} and up
 * @param exchanges with the load that the cluster was killed under, if it was
 * @param apiKey a read-write key, which was created before the backup
 * @param revokedApiKey one that was revoked before the backup
 */
record ReleaseArchive(List<Balance> balances, List<Payment> payments, Recital recital, List<Exchange> exchanges,
        String apiKey, String revokedApiKey) {
    static final Path DIRECTORY = Path.of("src/test/releases");
    static final int CUSTOMERS = 4;
    /** The load has a currency of its own, as its balances depend on the requests that had no answer. */
    static final String LOAD_CURRENCY = "GBP";
    static final long LOAD_OPENING_BALANCE = 1_000_000;
    private static final String EXPECTED = "expected.json";

    static NewPayment payment(int number) {
        return new NewPayment("customer-" + number % CUSTOMERS, "shop", 1_000L + number, 30, "USD",
                Map.of("order", "n° " + number));
    }

    static ReleaseArchive unpack(Path archive, Path into) throws IOException {
        return unpack(archive, into, ReleaseArchive.class);
    }

    static <T> T unpack(Path archive, Path into, Class<T> expected) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copyTree(zip.getPath("/"), into);
        }
        return Json.MAPPER.readValue(into.resolve(EXPECTED), expected);
    }

    void pack(LocalCluster stopped, Path from, Path archive) throws IOException {
        pack(this, stopped, from, archive);
    }

    static void pack(Object expected, LocalCluster stopped, Path from, Path archive) throws IOException {
        assertThat(archive).doesNotExist();
        for (int node : stopped.nodes()) {
            Files.deleteIfExists(stopped.log(node));
            Files.deleteIfExists(stopped.directory(node).pid());
        }
        Json.MAPPER.writeValue(from.resolve(EXPECTED), expected);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            copyTree(from, zip.getPath("/"));
        }
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) Files.createDirectories(target);
                else
                    Files.copy(path, target);
            }
        }
    }
}
