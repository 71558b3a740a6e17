package org.payledger.tools.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.net.Address;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The tokens that {@code payledger cluster token} is to write. */
final class TokenOptions {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Each gets a token of its own.")
    private List<Path> files;

    @Option(names = "--host", paramLabel = "HOST", description = "With TLS, what the new node's certificate names: its host, or *.DOMAIN for any host in a domain.")
    private @Nullable String host;

    @Option(names = "--certificates", paramLabel = "DIR", description = "Take HOST.pem and HOST.key from here, in place of signing them.")
    private @Nullable Path certificates;

    @Option(names = "--life", paramLabel = "SECONDS", description = "How long it can be used, up to 90 days. Default: 86400")
    private @Nullable Long lifeSeconds;

    void write(ClusterOptions cluster, LedgerClient client, Consumer<String> say) throws IOException {
        var directory = new ClusterDirectory(cluster.directory());
        boolean tls = cluster.urls().stream().allMatch(url -> "https".equals(url.getScheme()));
        requireSense(directory, tls);
        Path ca = cluster.ca().orElse(null);
        String authority = tls && ca != null ? Disk.readText(ca) : null;
        String name = host;
        for (Path file : files) {
            if (Files.exists(file)) throw new CommandFailure(file + " exists already");
            Authority.Identity identity = name == null ? null : directory.identityOf(name, certificates);
            JsonNode made = client.post("/v1/cluster/tokens",
                    lifeSeconds == null ? Map.of() : Map.of("life_seconds", lifeSeconds), "token");
            var token = new TokenFile(TokenFile.FORMAT, made.path("id").asString(), made.path("token").asString(),
                    made.path("expires_at").asString(), tls, authority,
                    name == null || identity == null
                            ? null
                            : TokenFile.SealedIdentity.of(name, identity, made.path("seal").asString()));
            ConfigFiles.write(file, token);
            say.accept(file + ": token " + token.id() + " admits one node until " + token.expiresAt() + ".");
        }
    }

    private void requireSense(ClusterDirectory directory, boolean tls) {
        if (host == null) {
            if (certificates != null || (tls && directory.canSign()))
                throw new CommandFailure("give --host, for the new node's certificate");
            return;
        }
        if (!tls) throw new CommandFailure("--host is for a certificate, and this cluster does not use TLS");
        try {
            Address.parse(new Address(host.replaceFirst("^\\*\\.", "any."), 1).toString());
        } catch (IllegalArgumentException _) {
            throw new CommandFailure("--host takes a name, an address or *.DOMAIN, with no port");
        }
    }
}
