package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeConfig;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code payledger cluster kubernetes}. It turns a cluster's directory into what the Helm chart needs, and calls nothing. */
@Command(name = "kubernetes", description = "Write the Secrets and the values for the Helm chart. Run it again after a secret changes, or to renew the certificate.")
final class KubernetesCommand implements Callable<Integer> {
    private static final Duration TIME_TO_FOUND = Duration.ofHours(1);
    private static final int LARGEST_SECRET_BYTES = 1 << 20;
    private static final String LABEL = "[a-z0-9](?:[-a-z0-9]*[a-z0-9])?";
    private static final Pattern HOST = Pattern
            .compile("(?<pod>" + LABEL + ")\\.(?<name>" + LABEL + ")\\.(?<namespace>" + LABEL + ")\\.svc");

    /** What all the pods' addresses have in common. */
    private record Release(String name, String namespace, int port) {}

    private record Pod(Release release, String zone, int ordinal) {
        String name() {
            return release.name + "-" + zone + "-" + ordinal;
        }
    }

    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", paramLabel = "D", description = "The directory that init or restore wrote. Default: .payledger")
    private Path dir = Path.of(".payledger");

    @Override
    public Integer call() throws IOException {
        var directory = new ClusterDirectory(dir);
        if (!directory.holdsCluster()) throw new CommandFailure(dir + " holds no cluster: run `payledger init` first");
        ClusterMap map = Maps.read(directory.mapFile());
        List<Pod> pods = map.present().stream().map(KubernetesCommand::podOf).toList();
        Release release = pods.getFirst().release;
        if (pods.stream().anyMatch(pod -> !pod.release.equals(release)))
            throw new CommandFailure("all nodes need the same name, namespace and port");
        NodeConfig model = directory.model().readConfig();
        if (model.tls() == null) throw new CommandFailure("the chart needs TLS, so leave --no-tls out");

        Path secrets = dir.resolve("secrets");
        ClusterDirectory.createPrivately(secrets);
        Map<Integer, byte[]> firstData = firstDataIn(directory);
        Path founding = secrets.resolve("founding.json");
        boolean isImport = firstData.keySet().stream()
                .anyMatch(node -> Files.exists(directory.node(node).awaitedImport()));
        // The pods may have used records that an earlier run took.
        Instant until = firstData.isEmpty()
                ? Instant.EPOCH
                : Instant.now().plus(TIME_TO_FOUND).truncatedTo(ChronoUnit.SECONDS);
        if (!firstData.isEmpty() && Files.notExists(founding))
            write(founding, release, "-founding", "Opaque", foundingFiles(firstData, isImport ? Instant.MAX : until));
        write(secrets.resolve("secrets.json"), release, "", "Opaque", sharedFiles(directory, model, map));
        if (directory.canSign())
            write(secrets.resolve("tls.json"), release, "-tls", "kubernetes.io/tls", tlsFiles(directory, release));
        PrintWriter out = spec.commandLine().getOut();
        out.printf("Wrote the Secrets. Apply them with%n  kubectl apply --server-side -f %s%n", secrets);
        Path values = dir.resolve("values.json");
        if (Files.notExists(values)) {
            ConfigFiles.write(values, valuesOf(release, pods, model, until));
            List<Pod> founders = firstData.keySet().stream().map(node -> podOf(map.member(node))).toList();
            if (!founders.isEmpty()) {
                out.printf(
                        "Then start the pods before %s, with%n  helm install %s deploy/helm -n %s -f %s --set image=IMAGE%n",
                        until, release.name, release.namespace, values);
                out.print(isImport
                        ? "Keep their first records until `payledger import finish` has succeeded. Then delete them:\n"
                        : awaitingFounders(release, founders));
                out.printf("  kubectl delete -f %1$s && rm %1$s%n", founding);
            }
        }
        // The records that found a cluster must be used once, so they leave the nodes' directories.
        for (int node : directory.nodes())
            Disk.deleteTree(directory.node(node).data());
        out.flush();
        return 0;
    }

    private static String awaitingFounders(Release release, List<Pod> founders) {
        return """
                They serve once each has taken its first records, and those have been deleted:
                  for pod in %s; do
                    until kubectl exec -n %s $pod -- test -f /var/lib/payledger/node.json; do sleep 2; done
                  done
                """.formatted(founders.stream().map(Pod::name).collect(joining(" ")), release.namespace);
    }

    private static Pod podOf(Member member) {
        Matcher host = HOST.matcher(member.http().host());
        if (host.matches() && member.peer().port() == member.http().port() + 1) {
            Matcher ordinal = Pattern
                    .compile(Pattern.quote(host.group("name") + "-" + member.zone()) + "-(0|[1-9][0-9]{0,3})")
                    .matcher(host.group("pod"));
            if (ordinal.matches()) {
                return new Pod(new Release(host.group("name"), host.group("namespace"), member.http().port()),
                        member.zone(), Integer.parseInt(ordinal.group(1)));
            }
        }
        throw new CommandFailure("node " + member.id() + " is at " + member.http()
                + ", and a pod is at NAME-ZONE-N.NAME.NAMESPACE.svc@ZONE, in lower case, with N from 0");
    }

    private static Map<Integer, byte[]> firstDataIn(ClusterDirectory directory) throws IOException {
        Map<Integer, byte[]> packed = new TreeMap<>();
        for (int node : directory.nodes()) {
            if (!directory.node(node).isNew())
                throw new CommandFailure("node " + node + " has run from its directory: back it up, and restore that");
            if (Files.exists(directory.node(node).data()))
                packed.put(node, PodSecrets.pack(directory.node(node).data()));
        }
        return packed;
    }

    private static Map<String, byte[]> foundingFiles(Map<Integer, byte[]> firstData, Instant expiry) {
        Map<String, byte[]> files = new TreeMap<>();
        firstData.forEach((node, data) -> files.put(PodSecrets.firstDataOf(node), data));
        files.put(PodSecrets.FOUNDING_EXPIRES, expiry.toString().getBytes(UTF_8));
        return files;
    }

    private static Map<String, byte[]> sharedFiles(ClusterDirectory directory, NodeConfig model, ClusterMap map)
            throws IOException {
        ObjectNode shared = ConfigFiles.MAPPER.valueToTree(model);
        shared.remove(List.of("format", "node", "http_listen", "peer_listen", "peer_overrides", "tls", "tuning"));
        ClusterDirectory.Access access = directory.access();
        return Map.of(PodSecrets.SHARED, ConfigFiles.MAPPER.writeValueAsBytes(shared), PodSecrets.MAP,
                ConfigFiles.MAPPER.writeValueAsBytes(map), PodSecrets.ACCESS,
                ConfigFiles.MAPPER.writeValueAsBytes(new ClusterDirectory.Access(ClusterDirectory.urlsOf(map),
                        access.apiKey(), access.webhookSecret(), PodSecrets.TLS.authority())));
    }

    /** One certificate names every pod, the clients' Service, and the end of a {@code kubectl port-forward}. */
    private static Map<String, byte[]> tlsFiles(ClusterDirectory directory, Release release) throws IOException {
        String domain = "." + release.namespace + ".svc";
        Authority.Identity identity = directory.issue("*." + release.name + domain, release.name + "-api" + domain,
                "localhost");
        return Map.of(PodSecrets.TLS.authority(), Disk.read(directory.root().resolve(NodeFiles.AUTHORITY)),
                PodSecrets.TLS.certificate(), identity.certificate().getBytes(UTF_8), PodSecrets.TLS.key(),
                identity.key().getBytes(UTF_8));
    }

    private static ObjectNode valuesOf(Release release, List<Pod> pods, NodeConfig model, Instant foundUntil) {
        ObjectNode values = ConfigFiles.MAPPER.createObjectNode().put("name", release.name)
                .put("namespace", release.namespace).put("port", release.port).put("foundUntil", foundUntil.toString());
        ObjectNode zones = values.putObject("zones");
        pods.forEach(pod -> zones.put(pod.zone, Math.max(zones.path(pod.zone).asInt(0), pod.ordinal + 1)));
        return values.set("tuning", ConfigFiles.MAPPER.valueToTree(model.tuningOrDefault()));
    }

    private static void write(Path file, Release release, String suffix, String type, Map<String, byte[]> data)
            throws IOException {
        if (data.values().stream().mapToLong(bytes -> bytes.length).sum() > LARGEST_SECRET_BYTES) {
            throw new CommandFailure(
                    "the Secret " + release.name + suffix + " would be over 1 MiB. A restore fits only if its"
                            + " nodes fetch their own shards");
        }
        ObjectNode secret = ConfigFiles.MAPPER.createObjectNode().put("apiVersion", "v1").put("kind", "Secret")
                .put("type", type);
        secret.putObject("metadata").put("name", release.name + suffix).put("namespace", release.namespace);
        ObjectNode files = secret.putObject("data");
        new TreeMap<>(data).forEach(files::put);
        ConfigFiles.write(file, secret);
    }
}
