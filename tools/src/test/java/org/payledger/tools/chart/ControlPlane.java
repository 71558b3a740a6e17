package org.payledger.tools.chart;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.server.auth.Secrets;
import org.payledger.server.config.ConfigFiles;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster.Run;
import org.payledger.tools.everyday.Programs;
import tools.jackson.databind.JsonNode;

/** A real etcd, API server and controller manager on loopback. Every client is given their kubeconfig, and can find no other. */
final class ControlPlane implements AutoCloseable {
    static final String NAMESPACE = "ledger";

    private final Path dir;
    private final Path kubeconfig;
    private final List<Process> servers = new ArrayList<>();

    ControlPlane(Path dir) throws IOException {
        this.dir = Files.createDirectories(dir);
        kubeconfig = dir.resolve("kubeconfig");
    }

    void start() throws IOException, InterruptedException, GeneralSecurityException {
        int port = LocalCluster.freePorts(3);
        String etcd = "http://127.0.0.1:" + (port + 1);
        String etcdPeers = "http://127.0.0.1:" + (port + 2);
        String token = Secrets.newSecret();
        Path tokens = Files.writeString(dir.resolve("tokens"), token + ",admin,admin,system:masters\n");
        Path key = Files.writeString(dir.resolve("accounts.key"), "-----BEGIN PRIVATE KEY-----\n"
                + Base64.getMimeEncoder()
                        .encodeToString(KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded())
                + "\n-----END PRIVATE KEY-----\n");
        Files.writeString(kubeconfig,
                """
                        apiVersion: v1
                        kind: Config
                        current-context: test
                        clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: apiserver.crt}}]
                        users: [{name: test, user: {token: "%s"}}]
                        contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]
                        """
                        .formatted(port, token, NAMESPACE));
        serve("etcd", "--data-dir=" + dir.resolve("etcd"), "--unsafe-no-fsync", "--listen-client-urls=" + etcd,
                "--advertise-client-urls=" + etcd, "--listen-peer-urls=" + etcdPeers,
                "--initial-advertise-peer-urls=" + etcdPeers, "--initial-cluster=default=" + etcdPeers);
        serve("kube-apiserver", "--etcd-servers=" + etcd, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
                "--endpoint-reconciler-type=none", "--secure-port=" + port, "--cert-dir=" + dir,
                "--token-auth-file=" + tokens, "--service-account-key-file=" + key,
                "--service-account-signing-key-file=" + key, "--service-account-issuer=https://127.0.0.1",
                "--service-cluster-ip-range=10.96.0.0/24");
        while (run("kubectl", "get", "--raw=/readyz").status() != 0) {
            assertThat(servers).as("%s", Files.readString(dir.resolve("kube-apiserver.log")))
                    .allMatch(Process::isAlive);
            Thread.sleep(300);
        }
        serve("kube-controller-manager", "--kubeconfig=" + kubeconfig, "--secure-port=0", "--leader-elect=false",
                "--controllers=statefulset,disruption,serviceaccount,pvc-protection,garbagecollector");
        kubectl("create", "namespace", NAMESPACE);
    }

    /** It must succeed. */
    String kubectl(String... arguments) throws IOException, InterruptedException {
        Run run = run("kubectl", arguments);
        assertThat(run.status()).as("%s", run).isZero();
        return run.out();
    }

    /** Waits until the object exists. */
    JsonNode get(String object) throws IOException, InterruptedException {
        for (Run run = run("kubectl", "get", object, "-o", "json");; run = run("kubectl", "get", object, "-o",
                "json")) {
            if (run.status() == 0) return ConfigFiles.MAPPER.readTree(run.out());
            Thread.sleep(200);
        }
    }

    Run run(String program, String... arguments) throws IOException, InterruptedException {
        Path errors = Files.createTempFile(dir, program, ".err");
        Process process = command(program, Stream.concat(Stream.of("--kubeconfig=" + kubeconfig), Stream.of(arguments)))
                .redirectError(errors.toFile()).start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), out, Files.readString(errors));
    }

    @Override
    public void close() {
        servers.forEach(server -> server.destroyForcibly().onExit().join());
    }

    private void serve(String program, String... arguments) throws IOException {
        servers.add(command(program, Stream.of(arguments)).redirectErrorStream(true)
                .redirectOutput(dir.resolve(program + ".log").toFile()).start());
    }

    private ProcessBuilder command(String program, Stream<String> arguments) {
        var builder = new ProcessBuilder(
                Stream.concat(Stream.of(Programs.find(program).toString()), arguments).toList());
        builder.environment().clear();
        builder.environment().put("HOME", dir.toString());
        builder.environment().put("KUBECONFIG", kubeconfig.toString());
        return builder;
    }
}
