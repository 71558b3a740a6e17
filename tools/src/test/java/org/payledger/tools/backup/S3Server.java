package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.objects.S3Store;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.everyday.Programs;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** SeaweedFS on loopback, with its telemetry off and one bucket. Its clients are given everything, so they look nowhere else. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "ledger";

    private static final String KEY = "payledger-test";
    private static final String SECRET = "not-a-secret";
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    private final Path directory;
    private final URI endpoint;
    private final Process process;

    S3Server(Path directory) throws IOException, InterruptedException {
        Path weed = Programs.find("weed");
        this.directory = Files.createDirectories(directory);
        int port = LocalCluster.freePorts(2 * SERVICES.size());
        endpoint = URI.create("http://127.0.0.1:" + port);
        Path identities = Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}""".formatted(KEY, SECRET));
        List<String> command = new ArrayList<>(List.of(weed.toString(), "server", "-dir=" + directory, "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256",
                "-volume.max=32", "-volume.minFreeSpace=1MiB", "-s3", "-s3.config=" + identities,
                "-s3.port.iceberg=0"));
        for (String service : SERVICES) {
            command.add("-" + service + ".port=" + port++);
            command.add("-" + service + ".port.grpc=" + port++);
        }
        var builder = new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile());
        builder.environment().clear();
        builder.environment().put("HOME", directory.toString());
        process = builder.start();
        try {
            awaitBucket();
        } catch (RuntimeException | AssertionError | InterruptedException e) {
            close();
            throw e;
        }
    }

    ObjectStore store(String prefix) {
        return new S3Store(BUCKET, prefix, this::configure);
    }

    /** For a node or a command. */
    Map<String, String> environment() {
        return Map.of("AWS_ENDPOINT_URL", endpoint.toString(), "AWS_ENDPOINT_URL_S3", endpoint.toString(), "AWS_REGION",
                "us-east-1",
                "AWS_ACCESS_KEY_ID", KEY, "AWS_SECRET_ACCESS_KEY", SECRET, "AWS_SESSION_TOKEN", "",
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_CONFIG_FILE", directory.resolve("none").toString(), "AWS_SHARED_CREDENTIALS_FILE",
                directory.resolve("none").toString());
    }

    /** A paused server takes connections and answers nothing. */
    void setPaused(boolean paused) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + (paused ? "STOP " : "CONT ") + process.pid()).start()
                .waitFor()).isZero();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private void configure(S3ClientBuilder builder) {
        builder.endpointOverride(endpoint).region(Region.US_EAST_1).forcePathStyle(true)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)));
    }

    private void awaitBucket() throws InterruptedException {
        try (S3Client client = S3Client.builder().httpClientBuilder(UrlConnectionHttpClient.builder())
                .applyMutation(this::configure).build(); ObjectStore store = store("")) {
            for (;; Thread.sleep(200)) {
                assertThat(process.isAlive()).as("the server runs: see %s", directory.resolve("log")).isTrue();
                try {
                    if (client.listBuckets().buckets().isEmpty()) client.createBucket(create -> create.bucket(BUCKET));
                    store.create("ready", new byte[1 << 16]);
                    return;
                } catch (SdkException | IOException _) {
                    // It is still starting.
                }
            }
        }
    }
}
