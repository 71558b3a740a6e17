package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.net.Address;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.api.JoinRoutes.Welcome;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.HttpClients;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/**
 * How a pod of the Helm chart finds out which node it is. A volume that has a {@code node.json} stays that node. An empty one
 * founds the cluster only for a short time after that was written, and then runs only once the records that it used are gone. Volumes
 * that were all lost could otherwise begin a second, empty ledger. Any other joins under a new number, so that a pod which still runs on a
 * machine that is cut off never has a twin.
 */
final class PodOptions {
    private static final Duration PAUSE = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration TOKEN_PATIENCE = Duration.ofSeconds(10);
    private static final Duration TOKEN_LIFE = Duration.ofHours(1);

    /**
     * The chart's {@code pods.json}.
     *
     * @param keepNumber the pods that are to take the number which the map has at their address, though their volume is empty
     */
    record Terms(Instant foundUntil, List<String> keepNumber) {
        /** Whether a node may take its first records from the mounted Secrets. The chart's time can be moved, and theirs cannot. */
        boolean letFound(int node, Path secrets, Instant now) throws IOException {
            Path expiry = secrets.resolve(PodSecrets.FOUNDING_EXPIRES);
            return Files.exists(secrets.resolve(PodSecrets.firstDataOf(node))) && now.isBefore(foundUntil)
                    && Files.exists(expiry) && now.isBefore(Instant.parse(Disk.readText(expiry)));
        }
    }

    @Option(names = "--pod", required = true, paramLabel = Site.SYNTAX, description = "Run as a pod of the Helm chart, at this address. It founds or joins the cluster if D is empty.")
    private String address;

    @Option(names = "--settings", required = true, paramLabel = "DIR", description = "The chart's ConfigMap. It may be read-only.")
    private Path settings;

    @Option(names = "--secrets", required = true, paramLabel = "DIR", description = "The Secrets from `payledger cluster kubernetes`. It may be read-only.")
    private Path secrets;

    @Option(names = "--listen", paramLabel = "HOST", description = "The pod's address to listen on. Default: all")
    private String listen = "0.0.0.0";

    /** Returns once the directory holds a node. If it is cut off at any point, a repeat ends as the same node. */
    void prepare(NodeDirectory directory, Consumer<String> say) throws IOException, InterruptedException {
        ClusterDirectory.createPrivately(directory.root());
        Path draft = draftIn(directory);
        if (Files.exists(draft) && Files.exists(directory.data())) move(draft, directory.config());
        if (Files.notExists(directory.config()) && Files.exists(directory.data()))
            throw new CommandFailure(directory.data() + " has no node.json beside it, so its node is unknown");
        while (Files.notExists(directory.config())) {
            try {
                begin(directory, say);
            } catch (CommandFailure | LedgerException e) {
                say.accept("This pod's volume is empty, and it cannot join yet: " + CommandFailure.describe(e)
                        + ". If the cluster has never started, or waits for this node, see docs/operating/kubernetes.md.");
                Thread.sleep(PAUSE);
            }
        }
        ObjectNode own = ConfigFiles.read(directory.config(), ConfigFiles.MAPPER, ObjectNode.class);
        if (!own.path("node").isInt()) throw new CommandFailure(directory.config() + " has no node's number");
        ObjectNode wanted = identityOf(own.path("node").intValue());
        if (!own.equals(wanted)) ConfigFiles.write(directory.config(), wanted);
        // An import's records found nothing by themselves, and a pod that loses its volume needs them again.
        if (directory.isNew() && Files.exists(directory.data()) && Files.notExists(directory.awaitedImport()))
            awaitEndOfFounding(secrets.resolve(PodSecrets.firstDataOf(directory.readConfig().node())), say);
    }

    /** Nothing on a volume can show that an earlier one has served, so nothing is served while the records could be used again. */
    private void awaitEndOfFounding(Path firstData, Consumer<String> say) throws IOException, InterruptedException {
        Path secretsName = settings.resolve("founding-secret");
        if (Files.notExists(secretsName) || Files.notExists(firstData)) return;
        say.accept("This node starts once the Secret " + Disk.readText(secretsName)
                + " has been deleted. Delete it when"
                + " all the first pods have said this. If the cluster has served before, do not: this would be a second,"
                + " empty ledger. See docs/operating/kubernetes.md.");
        while (Files.exists(firstData))
            Thread.sleep(POLL);
    }

    private void begin(NodeDirectory directory, Consumer<String> say) throws IOException, InterruptedException {
        Site site = Site.parse(address);
        Terms terms = ConfigFiles.read(settings.resolve("pods.json"), ConfigFiles.MAPPER, Terms.class);
        ClusterMap map = Maps.read(secrets.resolve(PodSecrets.MAP));
        Member listed = map.present().stream().filter(member -> member.http().equals(site.http()))
                .reduce((_, later) -> later).orElse(null);
        if (listed != null && terms.keepNumber.contains(site.http().host().replaceFirst("\\..*", ""))) {
            write(directory, listed.id(), map, null);
            say.accept("Starts as node " + listed.id() + ", with an empty disk.");
        } else if (listed != null && terms.letFound(listed.id(), secrets, Instant.now())) {
            write(directory, listed.id(), map, secrets.resolve(PodSecrets.firstDataOf(listed.id())));
            say.accept("Founds the cluster as node " + listed.id() + ".");
        } else {
            Welcome welcome = join(directory, site, say);
            write(directory, welcome.node(), welcome.map(), null);
            Files.delete(directory.joinAttempt());
            Files.delete(tokenIn(directory));
            say.accept("Joined as node " + welcome.node() + ".");
        }
    }

    private Welcome join(NodeDirectory directory, Site site, Consumer<String> say)
            throws IOException, InterruptedException {
        var access = ConfigFiles.read(secrets.resolve(PodSecrets.ACCESS), ConfigFiles.MAPPER,
                ClusterDirectory.Access.class);
        List<URI> urls = access.urls().stream().map(URI::create).toList();
        Path authority = secrets.resolve(PodSecrets.TLS.authority());
        Path token = tokenIn(directory);
        if (Files.notExists(token)) {
            ConfigFiles.writePrivately(token,
                    LedgerClient.builder(urls, access.apiKey()).trust(authority).timeout(TOKEN_PATIENCE).build()
                            .post("/v1/cluster/tokens", Map.of("life_seconds", TOKEN_LIFE.toSeconds()), "token")
                            .path("token")
                            .asString());
        }
        try (var http = HttpClients.direct(authority)) {
            return new JoinCall(http, urls, say).apply(directory, Disk.readText(token), site, /* tls= */ true,
                    /* takesReplicas= */ true);
        } catch (CommandFailure e) {
            // A token that may have admitted this pod is kept. One that is refused may have expired.
            if (!CommandFailure.isRetryable(e)) Files.delete(token);
            throw e;
        }
    }

    /** The data arrives in one step, and the draft beside it then says whose it is. */
    private void write(NodeDirectory directory, int node, ClusterMap map, @Nullable Path firstData) throws IOException {
        ConfigFiles.writePrivately(directory.jvmOptions(), JvmOptions.forOwnMachine());
        ConfigFiles.write(directory.firstMap(), map);
        ConfigFiles.write(draftIn(directory), identityOf(node));
        if (firstData != null) {
            Path unpacked = directory.root().resolve("data.new");
            Disk.deleteTree(unpacked);
            PodSecrets.unpack(firstData, unpacked);
            move(unpacked, directory.data());
        }
        move(draftIn(directory), directory.config());
    }

    private ObjectNode identityOf(int node) {
        Site site = Site.parse(address);
        ObjectNode json = ConfigFiles.MAPPER.createObjectNode().put("format", NodeConfig.FORMAT).put("node", node)
                .put("http_listen", new Address(listen, site.http().port()).toString())
                .put("peer_listen", new Address(listen, site.peer().port()).toString());
        json.set("tls", ConfigFiles.MAPPER.valueToTree(new NodeConfig.TlsFiles(secret(PodSecrets.TLS.authority()),
                secret(PodSecrets.TLS.certificate()), secret(PodSecrets.TLS.key()))));
        json.putArray("include").add(settings.resolve("settings.json").toAbsolutePath().toString())
                .add(secret(PodSecrets.SHARED));
        return json;
    }

    private String secret(String name) {
        return secrets.resolve(name).toAbsolutePath().toString();
    }

    private static Path draftIn(NodeDirectory directory) {
        return directory.root().resolve("node.json.new");
    }

    private static Path tokenIn(NodeDirectory directory) {
        return directory.root().resolve("join-token");
    }

    private static void move(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(to.resolveSibling("."));
    }
}
