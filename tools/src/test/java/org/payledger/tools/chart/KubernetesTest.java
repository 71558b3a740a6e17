package org.payledger.tools.chart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.chart.ControlPlane.NAMESPACE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.cluster.TestCluster.Run;

/** Follows docs/operating/kubernetes.md on a real {@link ControlPlane}, with a {@link Kubelet} that stands in for the rest. */
@Timeout(600)
class KubernetesTest {
    private static final List<String> PODS = List.of("books-a-0", "books-b-0", "books-c-0");
    private static final String LIVE = "livenessProbe";
    private static final String READY = "readinessProbe";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final List<Path> freshnessMarkers = new ArrayList<>();
    private ControlPlane plane;
    private Kubelet kubelet;
    private int port;

    @BeforeEach
    void writeTheClusterAndItsSecrets() throws Exception {
        plane = new ControlPlane(dir.resolve("plane"));
        kubelet = new Kubelet(plane, dir.resolve("pods"), Path.of("target/test-image.tar"));
        plane.start();
        port = LocalCluster.freePorts(3);
        List<String> sites = PODS.stream().map(pod -> pod + ".books.ledger.svc:" + port + "@" + pod.charAt(6)).toList();
        payledger("init", "--archive", dir.resolve("archive").toString(), "--shards", "3", String.join(",", sites));
        applySecrets();
    }

    @AfterEach
    void stopEverything() throws IOException {
        kubelet.close();
        plane.close();
        for (Path freshnessMarker : freshnessMarkers)
            Disk.deleteTree(freshnessMarker);
    }

    @Test
    void podsFoundRestartAndJoinUnderLoad() throws Exception {
        install("install");
        for (String pod : PODS)
            kubelet.start(pod);
        endTheFounding();
        for (String pod : PODS)
            awaitReady(pod);
        assertThat(kubelet.volumeOf("books-a-0").resolve("node.json")).content().doesNotContain("secret\"");

        try (var load = new Load(kubelet.hostsFile(), dir.resolve("prod"))) {
            load.awaitProgress();
            restartAllAtOnce();
            stopBesideADeadPodWithWrongFiles();
            load.awaitProgress();

            install("upgrade", "--set", "foundUntil=2020-01-01T00:00:00Z");
            loseVolume("books-b-0");
            assertThat(kubelet.logOf("books-b-0")).contains("Joined as node 3.");
            renewTheCertificate();
            // The operator's directory is kept current through a forwarded port.
            kubelet.name("localhost", kubelet.addressOf("books-c-0"));
            inPod("payledger", "cluster", "wait", "--dir", dir.resolve("prod").toString(), "--url",
                    "https://localhost:" + port);
            load.awaitProgress();

            applySecrets();
            install("upgrade", "--set", "foundUntil=2020-01-01T00:00:00Z", "--set", "keepNumber={books-b-0}");
            assertThat(kubelet.runPreStop("books-b-0").waitFor()).isZero();
            loseVolume("books-b-0");
            assertThat(kubelet.logOf("books-b-0")).contains("Starts as node 3, with an empty disk.");
            load.awaitProgress();
            load.verify();
        }
        assertThat(inPod("payledger", "verify")).isNotEmpty();
    }

    @Test
    void theChartGuardsTheCluster() throws Exception {
        assertThat(helm("install", "--set", "replicas=3").err()).contains("replicas");
        assertThat(helm("install", "--set", "namespace=other").err()).contains("so install the chart there");
        // Only the proof on the host goes beyond this standard.
        plane.kubectl("label", "namespace", NAMESPACE, "pod-security.kubernetes.io/enforce=restricted");
        install("install", "--set", "proofOnHost=false", "--set", "foundUntil=2020-01-01T00:00:00Z");
        for (String pod : PODS) {
            assertThat(plane.get("pod/" + pod).at("/spec/nodeSelector").path("topology.kubernetes.io/zone").asString())
                    .isEqualTo(pod.substring(6, 7));
            plane.kubectl("patch", "pod", pod, "--subresource=status", "-p",
                    "status: {phase: Running, conditions: [{type: Ready, status: 'True'}]}");
        }
        plane.kubectl("wait", "pdb/books", "--for=jsonpath={.status.disruptionsAllowed}=1", "--timeout=100s");
        assertThat(evict("books-a-0").status()).isZero();
        assertThat(evict("books-b-0").err()).contains("disruption budget");

        // Volumes that are all lost must not begin a second ledger, and their pods must not be restarted for waiting.
        kubelet.start("books-c-0");
        kubelet.await("books-c-0", LIVE);
        while (!kubelet.logOf("books-c-0").contains("cannot join yet"))
            Thread.sleep(250);
        assertThat(kubelet.passes("books-c-0", LIVE)).isTrue();
        assertThat(kubelet.passes("books-c-0", READY)).isFalse();
        assertThat(kubelet.runPreStop("books-c-0").waitFor()).isZero();
        assertThat(kubelet.terminate("books-c-0")).isEqualTo(143);
        assertThat(kubelet.volumeOf("books-c-0")).isEmptyDirectory();
    }

    @Test
    void anUpgradeThatRaisesTheStorageChangesNothingUntilTheStatefulSetsAreGone() throws Exception {
        install("install", "--set", "storage=1024Gi");
        install("upgrade", "--set", "storage=1024Gi");
        String[] raised = {"--set", "storage=2Ti", "--set", "tuning.loops=7"};
        assertThat(helm("upgrade", raised).err()).contains("--cascade=orphan");
        assertThat(plane.get("configmap/books").toString()).doesNotContain("loops\\\":7");

        plane.kubectl("delete", "statefulsets", "-l", "app.kubernetes.io/instance=books", "--cascade=orphan");
        install("upgrade", raised);
        assertThat(plane.get("configmap/books").toString()).contains("loops\\\":7");
        assertThat(plane.get("statefulset/books-a").at("/spec/volumeClaimTemplates/0").toString()).contains("2Ti");
    }

    @Test
    void aPodListensOnAnIpv6Address() throws Exception {
        install("install", "--set", "listen=::", "--set", "foundUntil=2020-01-01T00:00:00Z");
        kubelet.start("books-a-0");
        kubelet.await("books-a-0", LIVE);
    }

    private void endTheFounding() throws IOException, InterruptedException {
        for (String pod : PODS) {
            while (!kubelet.logOf(pod).contains("once the Secret books-founding has been deleted"))
                Thread.sleep(250);
            assertThat(kubelet.passes(pod, LIVE)).isTrue();
            assertThat(kubelet.passes(pod, READY)).isFalse();
        }
        Path founding = dir.resolve("prod/secrets/founding.json");
        plane.kubectl("delete", "-f", founding.toString());
        Files.delete(founding);
        for (String pod : PODS)
            kubelet.refresh(pod);
    }

    /** Nothing but the hook keeps them apart. */
    private void restartAllAtOnce() throws Exception {
        var down = new AtomicInteger();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> restart : threads.invokeAll(PODS.stream().<Callable<Boolean>>map(pod -> () -> {
                assertThat(kubelet.runPreStop(pod).waitFor()).as("%s", kubelet.logOf(pod)).isZero();
                assertThat(down.incrementAndGet()).as("pods that are down").isEqualTo(1);
                assertThat(kubelet.terminate(pod)).isEqualTo(143);
                plane.kubectl("delete", "pod", pod, "--wait=false");
                kubelet.start(pod);
                down.decrementAndGet();
                awaitReady(pod);
                assertThat(kubelet.logOf(pod)).containsOnlyOnce("Founds the cluster").containsOnlyOnce("has stopped");
                return true;
            }).toList()))
                restart.get();
        }
    }

    /** A kubelet goes on however the hook ends. */
    private void stopBesideADeadPodWithWrongFiles() throws IOException, InterruptedException {
        kubelet.kill("books-b-0");
        Path files = dir.resolve("pods/books-a-0/etc/payledger");
        Files.writeString(files.resolve("settings/settings.json"), "{\"tuning\": {\"of_the_next_release\": 1}}");
        byte[] access = Files.readAllBytes(files.resolve("secrets/cluster.json"));
        Files.writeString(files.resolve("secrets/cluster.json"), "{");
        Process hook = kubelet.runPreStop("books-a-0");
        assertThat(hook.waitFor(5, TimeUnit.SECONDS)).as("the hook has ended").isFalse();

        Files.write(files.resolve("secrets/cluster.json"), access);
        kubelet.start("books-b-0");
        assertThat(hook.waitFor()).isZero();
        assertThat(kubelet.terminate("books-a-0")).isEqualTo(143);
        kubelet.start("books-a-0");
        awaitReady("books-a-0");
    }

    private void loseVolume(String pod) throws IOException, InterruptedException {
        kubelet.kill(pod);
        Disk.deleteTree(kubelet.volumeOf(pod));
        kubelet.start(pod);
        awaitReady(pod);
    }

    private void renewTheCertificate() throws IOException, InterruptedException {
        applySecrets();
        for (String pod : PODS)
            kubelet.refresh(pod);
        for (String pod : PODS) {
            while (!kubelet.logOf(pod).contains("Read its changed files"))
                Thread.sleep(250);
        }
    }

    private void awaitReady(String pod) throws IOException, InterruptedException {
        kubelet.await(pod, LIVE);
        kubelet.await(pod, READY);
        assertThat(kubelet.passes(pod, LIVE)).isTrue();
        var node = new NodeDirectory(kubelet.volumeOf(pod));
        synchronized (freshnessMarkers) {
            freshnessMarkers.add(node.freshnessMarker(node.readConfig()));
        }
    }

    private Run evict(String pod) throws IOException, InterruptedException {
        Path file = Files.writeString(dir.resolve("eviction.json"), """
                {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}""".formatted(pod));
        return plane.run("kubectl", "create", "--raw", "/api/v1/namespaces/" + NAMESPACE + "/pods/" + pod + "/eviction",
                "-f",
                file.toString());
    }

    private void applySecrets() throws IOException, InterruptedException {
        payledger("cluster", "kubernetes");
        plane.kubectl("apply", "--server-side", "-f", dir.resolve("prod/secrets").toString());
    }

    private void install(String verb, String... more) throws IOException, InterruptedException {
        Run run = helm(verb, more);
        assertThat(run.status()).as("%s", run).isZero();
    }

    private Run helm(String verb, String... more) throws IOException, InterruptedException {
        return plane.run("helm", Stream.concat(Stream.of(verb, "books", "../deploy/helm", "-n", NAMESPACE, "-f",
                dir.resolve("prod/values.json").toString(), "--set", "image=payledger", "--set", "listen=$(POD_IP)",
                "--set", "cores=1", "--set", "tuning.warm_up_seconds=0", "--set",
                "javaOptions=-Xmx400m -XX:TieredStopAtLevel=1"),
                Stream.of(more)).toArray(String[]::new));
    }

    private String inPod(String... command) throws IOException, InterruptedException {
        Path output = Files.createTempFile(dir, "exec", "");
        int status = kubelet.exec("books-a-0", output, command).waitFor();
        assertThat(status).as("%s", Files.readString(output)).isZero();
        return Files.readString(output);
    }

    private void payledger(String... arguments) {
        Run run = TestCluster
                .command(Stream.concat(Stream.of(arguments), Stream.of("--dir", dir.resolve("prod").toString()))
                        .toArray(String[]::new));
        assertThat(run.status()).as("%s", run).isZero();
    }
}
