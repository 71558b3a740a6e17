package org.payledger.tools.chart;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.files.Disk;
import tools.jackson.databind.JsonNode;

/**
 * Stands in for a kubelet and a container runtime. It runs the pods that the API server has, from the image's files, with their
 * own arguments, environment, probes and hook. There is no container: paths are moved under a directory for each pod, each start
 * gets a new loopback address, a hosts file is the DNS, and the shell and the JDK are this machine's.
 */
final class Kubelet implements AutoCloseable {
    private record Pod(JsonNode spec, String address, Path root, Map<String, String> environment, Process process) {}

    private final ControlPlane plane;
    private final Path dir;
    private final Path image;
    private final List<String> entrypoint;
    private final String imagePath;
    private final Map<String, Pod> pods = new ConcurrentHashMap<>();
    private final Map<String, String> hosts = new HashMap<>();
    private int addresses = 1;

    Kubelet(ControlPlane plane, Path dir, Path imageTar) throws IOException, InterruptedException {
        this.plane = plane;
        this.dir = dir;
        image = Files.createDirectories(dir.resolve("image"));
        Path layers = Files.createDirectories(dir.resolve("layers"));
        untar(imageTar, layers);
        JsonNode manifest = ConfigFiles.MAPPER.readTree(layers.resolve("manifest.json")).path(0);
        for (JsonNode layer : manifest.path("Layers"))
            untar(layers.resolve(layer.asString()), image);
        JsonNode config = ConfigFiles.MAPPER.readTree(layers.resolve(manifest.path("Config").asString()))
                .path("config");
        entrypoint = strings(config.path("Entrypoint")).map(path -> image + path).toList();
        imagePath = strings(config.path("Env")).filter(line -> line.startsWith("PATH=")).findFirst().orElseThrow()
                .substring("PATH=".length()).replace("/opt/payledger", image + "/opt/payledger");
        Files.createFile(hostsFile());
    }

    Path hostsFile() {
        return dir.resolve("hosts");
    }

    /** Its volume outlives it, unless the test deletes it. */
    Path volumeOf(String name) {
        return dir.resolve(name + "/var/lib/payledger");
    }

    String logOf(String name) throws IOException {
        return Files.readString(dir.resolve(name + ".log"));
    }

    String addressOf(String name) {
        return pod(name).address;
    }

    /** Adds a line to the DNS. */
    synchronized void name(String host, String address) throws IOException {
        hosts.put(host, address);
        ConfigFiles.writePrivately(hostsFile(),
                hosts.entrySet().stream().map(each -> each.getValue() + " " + each.getKey() + "\n")
                        .collect(Collectors.joining()));
    }

    synchronized void start(String name) throws IOException, InterruptedException {
        JsonNode spec = plane.get("pod/" + name).path("spec");
        JsonNode container = spec.at("/containers/0");
        String address = "127.0.62." + ++addresses;
        Path root = dir.resolve(name);
        Files.createDirectories(volumeOf(name));
        mount(spec, root);
        name(spec.path("hostname").asString() + "." + spec.path("subdomain").asString() + "." + ControlPlane.NAMESPACE
                + ".svc", address);
        Map<String, String> environment = new HashMap<>(
                Map.of("PATH", imagePath, "JAVA_HOME", System.getProperty("java.home"), "JAVA_TOOL_OPTIONS",
                        "-Djdk.net.hosts.file=" + hostsFile()));
        Map<String, String> fields = Map.of("metadata.name", name, "status.podIP", address);
        for (JsonNode variable : container.path("env")) {
            environment.put(variable.path("name").asString(), moved(root,
                    fields.getOrDefault(variable.at("/valueFrom/fieldRef/fieldPath").asString(""),
                            variable.path("value").asString(""))));
        }
        List<String> command = new ArrayList<>(entrypoint);
        for (String argument : strings(container.path("args")).toList()) {
            for (Map.Entry<String, String> variable : environment.entrySet())
                argument = argument.replace("$(" + variable.getKey() + ")", variable.getValue());
            command.add(moved(root, argument));
        }
        pods.put(name,
                new Pod(spec, address, root, environment, launch(command, environment, dir.resolve(name + ".log"))));
    }

    /** Gives a running pod the present contents of its Secrets and ConfigMap. */
    void refresh(String name) throws IOException, InterruptedException {
        mount(pod(name).spec, pod(name).root);
    }

    /** @param probe the name of its field */
    boolean passes(String name, String probe) throws IOException {
        Pod pod = pod(name);
        JsonNode container = pod.spec.at("/containers/0");
        JsonNode get = container.path(probe).path("httpGet");
        int port = container.path("ports").valueStream().filter(each -> each.path("name").equals(get.path("port")))
                .findFirst().orElseThrow().path("containerPort").asInt();
        var call = (HttpURLConnection) URI
                .create(get.path("scheme").asString().toLowerCase(Locale.ROOT) + "://" + pod.address + ":" + port
                        + get.path("path").asString())
                .toURL().openConnection(Proxy.NO_PROXY);
        if (call instanceof HttpsURLConnection secure) {
            // A kubelet does not check the certificate.
            secure.setSSLSocketFactory(((JdkSslContext) SslContextBuilder.forClient().sslProvider(SslProvider.JDK)
                    .trustManager(InsecureTrustManagerFactory.INSTANCE).build()).context().getSocketFactory());
        }
        call.setReadTimeout(1000 * container.path(probe).path("timeoutSeconds").asInt());
        try {
            return call.getResponseCode() == 200;
        } catch (IOException _) {
            return false;
        } finally {
            call.disconnect();
        }
    }

    void await(String name, String probe) throws IOException, InterruptedException {
        while (!passes(name, probe)) {
            assertThat(pod(name).process.isAlive()).as("%s", logOf(name)).isTrue();
            Thread.sleep(250);
        }
    }

    /** As {@code kubectl exec} would. Its output goes to a file of its own. */
    Process exec(String name, Path output, String... command) throws IOException {
        Pod pod = pod(name);
        return launch(
                Stream.concat(Stream.of("/usr/bin/env"), Stream.of(command).map(word -> moved(pod.root, word)))
                        .toList(),
                pod.environment, output);
    }

    Process runPreStop(String name) throws IOException {
        return exec(name, dir.resolve(name + ".log"),
                strings(pod(name).spec.at("/containers/0/lifecycle/preStop/exec/command")).toArray(String[]::new));
    }

    /** What follows the hook. Returns the exit status. */
    int terminate(String name) throws IOException, InterruptedException {
        Process process = pod(name).process;
        process.destroy();
        assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("%s", logOf(name)).isTrue();
        return process.exitValue();
    }

    void kill(String name) {
        Process process = pod(name).process;
        List<ProcessHandle> children = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        children.forEach(ProcessHandle::destroyForcibly);
    }

    @Override
    public void close() {
        pods.keySet().forEach(this::kill);
    }

    private Pod pod(String name) {
        return Objects.requireNonNull(pods.get(name));
    }

    /** As a kubelet does, it links each file through one link to a directory, and swaps that. */
    private void mount(JsonNode spec, Path root) throws IOException, InterruptedException {
        for (JsonNode mount : spec.at("/containers/0/volumeMounts")) {
            if (!mount.path("readOnly").asBoolean(false)) continue;
            JsonNode volume = spec.path("volumes").valueStream()
                    .filter(each -> each.path("name").equals(mount.path("name")))
                    .findFirst().orElseThrow();
            Path target = Files.createDirectories(Path.of(root + mount.path("mountPath").asString()));
            Path contents = Files.createTempDirectory(target, "..");
            if (volume.has("configMap")) {
                for (var file : plane.get("configmap/" + volume.at("/configMap/name").asString()).path("data")
                        .properties())
                    Files.writeString(contents.resolve(file.getKey()), file.getValue().asString());
            }
            for (JsonNode source : volume.at("/projected/sources")) {
                String secret = "secret/" + source.at("/secret/name").asString();
                if (source.at("/secret/optional").asBoolean(false) && plane.run("kubectl", "get", secret).status() != 0)
                    continue;
                for (var file : plane.get(secret).path("data").properties())
                    Files.write(contents.resolve(file.getKey()), file.getValue().binaryValue());
            }
            Files.move(Files.createSymbolicLink(target.resolve("..next"), contents.getFileName()),
                    target.resolve("..data"),
                    StandardCopyOption.ATOMIC_MOVE);
            for (Path file : Disk.list(contents)) {
                Path link = target.resolve(file.getFileName());
                if (Files.notExists(link))
                    Files.createSymbolicLink(link, Path.of("..data").resolve(file.getFileName()));
            }
        }
    }

    private static String moved(Path root, String text) {
        return text.replace("/var/lib/payledger", root + "/var/lib/payledger").replace("/etc/payledger",
                root + "/etc/payledger");
    }

    private static Process launch(List<String> command, Map<String, String> environment, Path output)
            throws IOException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()));
        builder.environment().clear();
        builder.environment().putAll(environment);
        return builder.start();
    }

    private static void untar(Path file, Path into) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("tar", "-xf", file.toString(), "-C", into.toString()).start().waitFor()).isZero();
    }

    private static Stream<String> strings(JsonNode array) {
        return array.valueStream().map(JsonNode::asString);
    }
}
