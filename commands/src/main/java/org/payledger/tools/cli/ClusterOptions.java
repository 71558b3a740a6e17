package org.payledger.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.ClientBuilder;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.files.Disk;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/**
 * Which cluster a command talks to, and with what credentials. Options win over the environment. The environment
 * applies unless an option names a cluster file, and a file that nobody named is used only if no URL is given. So one
 * cluster's key is never sent to another by default.
 */
public final class ClusterOptions {
    private static final Path DEFAULT_DIR = Path.of(".payledger");
    private static final String FILE_NAME = "cluster.json";

    private record ClusterFile(@Nullable List<String> urls, @Nullable String apiKey, @Nullable String webhookSecret,
            @Nullable String ca) {}

    @Option(names = "--dir", paramLabel = "D", description = "Use D/cluster.json. Default: .payledger")
    private @Nullable Path dir;

    @Option(names = "--cluster", paramLabel = "FILE", description = "Use this cluster.json. Or set PAYLEDGER_CLUSTER.")
    private @Nullable Path cluster;

    @Option(names = "--url", split = ",", paramLabel = "URL", description = "Nodes to call. Or set PAYLEDGER_URL.")
    private @Nullable List<String> urls;

    @Option(names = "--api-key", paramLabel = "KEY", description = "Other users can see options: prefer PAYLEDGER_API_KEY.")
    private @Nullable String apiKey;

    @Option(names = "--ca", paramLabel = "PEM", description = "The authority to trust for TLS. Or set PAYLEDGER_CA.")
    private @Nullable Path ca;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to retry a request. Default: 30")
    private int timeoutSeconds = 30;

    /** Whether an option or the environment names a cluster. */
    public boolean given() {
        return namedFile().isPresent() || namedUrls().isPresent();
    }

    public List<URI> urls() {
        List<String> found = namedUrls().or(() -> fromFile(ClusterFile::urls).filter(list -> !list.isEmpty()))
                .orElseThrow(() -> new CommandFailure(file().orElseThrow() + " lists no urls"));
        try {
            return found.stream().map(String::strip).map(URI::create).toList();
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("bad URL: " + e.getMessage(), namedUrls().isPresent() ? ExitCode.USAGE : 1);
        }
    }

    public String apiKey() {
        return Optional.ofNullable(apiKey).or(() -> environment("PAYLEDGER_API_KEY"))
                .or(() -> fromFile(ClusterFile::apiKey))
                .orElseThrow(() -> new CommandFailure(
                        lacking("api_key") + "no API key: set PAYLEDGER_API_KEY, or give --cluster"));
    }

    public String webhookSecret() {
        return environment("PAYLEDGER_WEBHOOK_SECRET").or(() -> fromFile(ClusterFile::webhookSecret)).orElseThrow(
                () -> new CommandFailure(lacking("webhook_secret")
                        + "no webhook secret: set PAYLEDGER_WEBHOOK_SECRET, or give --cluster"));
    }

    private String lacking(String field) {
        return file().map(file -> file + " lacks " + field + ", so there is ").orElse("");
    }

    /** The PEM file of the authority to trust, if it is not one of the JVM's. */
    public Optional<Path> ca() {
        return Optional.ofNullable(ca).or(() -> environment("PAYLEDGER_CA").map(Path::of))
                .or(() -> file().flatMap(file -> fromFile(ClusterFile::ca).map(file::resolveSibling)))
                .map(ClusterOptions::readable);
    }

    /** The libraries that read certificates do not say why they could not. */
    private static Path readable(Path file) {
        try {
            // A pipe can be read only once.
            if (!Files.readAttributes(file, BasicFileAttributes.class).isOther()) Disk.read(file);
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The directory that holds the cluster file, which need not exist. */
    public Path directory() {
        return namedFile().map(file -> file.resolveSibling("")).orElse(DEFAULT_DIR);
    }

    /** How long each request is retried. */
    public Duration timeout() {
        if (timeoutSeconds < 1) throw new CommandFailure("--timeout must be at least 1", ExitCode.USAGE);
        return Duration.ofSeconds(timeoutSeconds);
    }

    /** A new client. Keep it for the whole command. */
    public LedgerClient client() {
        try {
            ClientBuilder builder = LedgerClient.builder(urls(), apiKey()).timeout(timeout());
            ca().ifPresent(builder::trust);
            return builder.build();
        } catch (IllegalArgumentException e) {
            boolean typed = namedUrls().isPresent() || apiKey != null;
            throw new CommandFailure(String.valueOf(e.getMessage()), typed ? ExitCode.USAGE : 1);
        }
    }

    private Optional<List<String>> namedUrls() {
        return Optional.ofNullable(urls).or(() -> environment("PAYLEDGER_URL").map(list -> List.of(list.split(","))));
    }

    private Optional<Path> namedFile() {
        if (dir != null && cluster != null)
            throw new CommandFailure("give --dir or --cluster, not both", ExitCode.USAGE);
        return Optional.ofNullable(dir == null ? cluster : dir.resolve(FILE_NAME))
                .or(() -> environment("PAYLEDGER_CLUSTER").map(Path::of));
    }

    private Optional<Path> file() {
        return given() ? namedFile() : Optional.of(DEFAULT_DIR.resolve(FILE_NAME));
    }

    private <T> Optional<T> fromFile(Function<ClusterFile, @Nullable T> field) {
        return file().map(ClusterOptions::read).flatMap(content -> Optional.ofNullable(field.apply(content)));
    }

    private Optional<String> environment(String name) {
        if (dir != null || cluster != null) return Optional.empty();
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }

    private static ClusterFile read(Path file) {
        try {
            return ConfigFiles.read(file, Json.MAPPER, ClusterFile.class);
        } catch (NoSuchFileException e) {
            throw new CommandFailure("no cluster at " + file
                    + ": start one with `payledger up`, or name one with --dir, --cluster or --url");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
