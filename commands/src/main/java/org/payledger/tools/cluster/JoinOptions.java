package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.Absentees;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.api.JoinRoutes.Welcome;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.Location;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cli.LockFile;
import picocli.CommandLine.Option;

/** How {@code payledger node} joins a cluster, and so writes its own directory. */
final class JoinOptions {
    /** The launcher knows this name too. */
    static final String DEFAULT_DIRECTORY = "payledger-node";

    @Option(names = "--join", split = ",", required = true, paramLabel = "URL", description = "Join the cluster of these nodes, unless D holds a node already.")
    private List<URI> urls;

    @Option(names = "--token-file", required = true, paramLabel = "F", description = "From `payledger cluster token`.")
    private Path tokenFile;

    @Option(names = "--zone", paramLabel = "Z", description = "The new node's zone.")
    private String zone = "";

    @Option(names = "--address", paramLabel = "HOST[:PORT]", description = "Where others reach it. Default: the token's host, or else this machine's name. "
            + Site.HELP)
    private @Nullable String address;

    @Option(names = "--no-replicas", description = "Hold no replica, and only take callers.")
    private boolean noReplicas;

    @Option(names = "--certificates", paramLabel = "DIR", description = "Use your own HOST.pem and HOST.key, in place of the token's.")
    private @Nullable Path certificates;

    /** Does nothing if the directory holds a node. If it is cut off at any point, a repeat ends as the same node. */
    void join(NodeDirectory directory, boolean only, Consumer<String> say) throws IOException, InterruptedException {
        if (Files.exists(directory.config())) {
            if (only) say.accept(directory.root() + " holds node " + directory.readConfig().node() + " already.");
            return;
        }
        TokenFile token = TokenFile.read(tokenFile);
        Site site = site(token);
        requireSense(directory, token, site);
        Authority.Identity own = certificates == null ? null : Authority.Identity.in(certificates, site.http().host());
        ClusterDirectory.createPrivately(directory.root());
        try (FileChannel lock = LockFile.tryLock(directory.root().resolve("join.lock"))) {
            if (lock == null || Files.exists(directory.config()))
                throw new CommandFailure("another command is joining from " + directory.root());
            Welcome welcome = apply(directory, token, site, own != null || token.identity() != null, say);
            requireSameArchive(directory, welcome.map());
            TokenFile.SealedIdentity sealed = token.identity();
            new NodeFiles(welcome.map(), welcome.settings(), welcome.jvmOptions(), welcome.authority()).write(directory,
                    welcome.node(), site, own != null || sealed == null ? own : sealed.open(welcome.seal()));
            Files.delete(directory.joinAttempt());
            say.accept("Joined as node " + welcome.node() + ", in " + directory.root() + ".");
            if (only) {
                say.accept("Start it within " + Absentees.TIME_TO_START.toMinutes()
                        + " minutes, or the cluster may take its machine for lost and remove it.");
            }
        }
    }

    private Welcome apply(NodeDirectory directory, TokenFile token, Site site, boolean tls, Consumer<String> say)
            throws IOException, InterruptedException {
        Path authority = directory.root().resolve(NodeFiles.AUTHORITY);
        String trusted = token.authority();
        if (trusted != null) ConfigFiles.writePrivately(authority, trusted);
        try (var http = HttpClients.direct(trusted == null ? null : authority)) {
            return new JoinCall(http, urls, say).apply(directory, token.token(), site, tls, !noReplicas);
        }
    }

    /** The archive of {@code up} is named relative to each node's directory. */
    private static void requireSameArchive(NodeDirectory directory, ClusterMap map) throws IOException {
        Path archive = map.archive() == null ? null : new Location(map.archive().location()).directory();
        if (archive != null && !archive.isAbsolute() && OperatorsMap.find(directory, map, null).isEmpty()) {
            throw new CommandFailure("this cluster's nodes find their archive at " + archive + ", so move "
                    + directory.root() + " to beside the others, and give this command again with that --dir");
        }
    }

    private Site site(TokenFile token) throws IOException {
        if (address != null && address.contains("@")) throw new CommandFailure("give the zone with --zone");
        TokenFile.SealedIdentity sealed = token.identity();
        Site site = Site.parse(address != null
                ? address
                : sealed == null || sealed.isWildcard()
                        ? InetAddress.getLocalHost().getCanonicalHostName()
                        : sealed.host().contains(":") ? "[" + sealed.host() + "]" : sealed.host());
        return new Site(site.http(), site.peer(), zone);
    }

    /** A token can be used once, so all that can be found wrong is found first. */
    private void requireSense(NodeDirectory directory, TokenFile token, Site site) throws IOException {
        String scheme = token.tls() ? "https" : "http";
        for (URI url : urls) {
            if (url.getHost() == null || !scheme.equals(url.getScheme()))
                throw new CommandFailure("with this token, --join takes URLs such as " + scheme + "://HOST:7400");
        }
        TokenFile.SealedIdentity sealed = token.identity();
        if (certificates == null && sealed != null && !sealed.names(site.http().host())) {
            throw new CommandFailure("the token's certificate is for " + sealed.host() + ", and this node would be "
                    + site.http().host() + ": give --address, or make another token");
        }
        if (Files.isDirectory(directory.data()) && !Disk.list(directory.data()).isEmpty())
            throw new CommandFailure(directory.data() + " holds another node's files: join from an empty directory");
    }
}
