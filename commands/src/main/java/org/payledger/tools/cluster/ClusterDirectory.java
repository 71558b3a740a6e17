package org.payledger.tools.cluster;

import static org.payledger.tools.cluster.NodeFiles.AUTHORITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.server.archive.AllAtOnce;
import org.payledger.server.archive.Restoration;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;

/** The directory that {@code init} and {@code up} write: the clients' credentials, and a directory for each node. */
public record ClusterDirectory(Path root) {
    /** {@code cluster.json}. The authority's file is named relative to it. */
    public record Access(List<String> urls, String apiKey, String webhookSecret, @Nullable String ca) {
        @Override
        public String toString() {
            return urls.toString();
        }
    }

    /**
     * How the nodes are reached.
     *
     * @param certificates a directory with the user's own {@code ca.pem}, and {@code HOST.pem} and {@code HOST.key}
     */
    public record Security(boolean tls, @Nullable Path certificates) {}

    /** Gives a restored cluster its shards' first states. */
    @FunctionalInterface
    public interface Seed {
        /** Fills an empty directory with a checkpoint's files. */
        void write(int shard, Path directory) throws IOException;
    }

    private interface Founding {
        void write(ClusterDirectory files, ClusterMap map) throws IOException;
    }

    public NodeDirectory node(int id) {
        return NodeDirectory.of(root, id);
    }

    public boolean holdsCluster() {
        return Files.exists(accessFile());
    }

    public Path accessFile() {
        return root.resolve("cluster.json");
    }

    /** The hashes of the API keys that an imported ledger starts with. Only a cluster that was written for an import has this file. */
    public Path importKeys() {
        return root.resolve("import-keys");
    }

    /** The cluster's map, as it was written or last changed from here. */
    public Path mapFile() {
        return root.resolve(OperatorsMap.FILE_NAME);
    }

    public Access access() throws IOException {
        return ConfigFiles.read(accessFile(), ConfigFiles.MAPPER, Access.class);
    }

    /** The numbers of the nodes whose directories are here. */
    public List<Integer> nodes() throws IOException {
        return Disk.list(root).stream().map(path -> path.getFileName().toString())
                .filter(name -> name.matches("node-[0-9]{1,9}"))
                .map(name -> Integer.valueOf(name.substring("node-".length()))).sorted().toList();
    }

    /**
     * Writes a new cluster, or nothing if it fails.
     *
     * @param empty a map with no nodes
     * @param seed null for an empty ledger
     */
    public ClusterMap found(ClusterMap empty, List<Site> sites, Security security, String jvmOptions,
            @Nullable Seed seed) throws IOException {
        return create(empty, sites, security, jvmOptions, (files, map) -> {
            for (int shard = 0; shard < map.placements().size(); shard++)
                files.found(map, shard, seed);
        });
    }

    /** The same with several shards at a time, since each may have a long log to replay. */
    public ClusterMap foundSideBySide(ClusterMap empty, List<Site> sites, Security security, String jvmOptions,
            Seed seed) throws IOException {
        return create(empty, sites, security, jvmOptions, (files, map) -> {
            try (ExecutorService threads = Executors.newFixedThreadPool(Restoration.AT_ONCE)) {
                AllAtOnce.run(IntStream.range(0, map.placements().size()).boxed().toList(), threads, shard -> {
                    files.found(map, shard, seed);
                    return true;
                });
            }
        });
    }

    /** The same for a restored cluster, whose nodes each fetch their shards and found them when they first start. */
    public ClusterMap foundOnNodes(ClusterMap empty, List<Site> sites, Security security, String jvmOptions,
            Restoration restoration) throws IOException {
        return create(empty, sites, security, jvmOptions, (files, map) -> {
            for (Member member : map.members()) {
                Disk.createDirectories(files.node(member.id()).data());
                restoration.write(files.node(member.id()).restoration());
            }
        });
    }

    /** The same for a cluster whose nodes wait for an import, and found their shards with what that has built. */
    ClusterMap foundForImport(ClusterMap empty, List<Site> sites, Security security, String jvmOptions)
            throws IOException {
        return create(empty, sites, security, jvmOptions, (files, map) -> {
            Files.createFile(files.importKeys());
            for (Member member : map.members()) {
                Disk.createDirectories(files.node(member.id()).data());
                Files.createFile(files.node(member.id()).awaitedImport());
            }
        });
    }

    private ClusterMap create(ClusterMap empty, List<Site> sites, Security security, String jvmOptions,
            Founding founding)
            throws IOException {
        Site.requireDistinct(sites);
        new TemporaryCluster(root).refuseIfLeftOver();
        createPrivately(root);
        if (!holdsCluster()) Draft.clearAbandoned(this);
        if (holdsCluster() || !nodes().isEmpty())
            throw new CommandFailure(root + " already holds a cluster, or part of one");
        ClusterMap map = empty;
        for (Site site : sites)
            map = map.adding(site.url(security.tls()), site.peer(), site.zone(), null);
        map = map.founded();
        var access = new Access(map.members().stream().map(Member::url).toList(), Secrets.newApiKey(),
                Secrets.newWebhookSecret(),
                security.tls() ? AUTHORITY : null);
        try (Draft draft = Draft.begin(this)) {
            ClusterDirectory files = draft.files();
            files.write(map, sites, access, security, jvmOptions);
            ConfigFiles.write(files.root.resolve(OperatorsMap.FILE_NAME), map);
            founding.write(files, map);
            ConfigFiles.write(files.accessFile(), access);
            draft.moveIntoPlace();
        }
        Disk.syncParents(root);
        return map;
    }

    /** Replaces the credentials of a cluster that has never run. Those that are null stay. */
    void setCredentials(@Nullable String apiKey, @Nullable String webhookSecret) throws IOException {
        Access old = access();
        var access = new Access(old.urls(), Objects.requireNonNullElse(apiKey, old.apiKey()),
                Objects.requireNonNullElse(webhookSecret, old.webhookSecret()), old.ca());
        if (access.equals(old)) return;
        for (int id : nodes()) {
            node(id).editConfig(json -> json.put("api_key_hash", Secrets.hash(access.apiKey()))
                    .putArray("webhook_secrets").add(access.webhookSecret()));
        }
        ConfigFiles.write(accessFile(), access);
    }

    /** The settings of a node here, from which those of a new one are made. */
    NodeDirectory model() throws IOException {
        if (nodes().isEmpty())
            throw new CommandFailure(root + " needs the directory of one of the cluster's nodes, to copy its settings");
        return node(nodes().getFirst());
    }

    /** Makes or finds a host's certificate. */
    Authority.Identity identityOf(String host, @Nullable Path certificates) throws IOException {
        if (certificates != null) return Authority.Identity.in(certificates, host);
        if (!canSign())
            throw new CommandFailure(authorityKey() + " is missing: give --certificates");
        return issue(host);
    }

    /** Signs one certificate for all of some hosts. */
    Authority.Identity issue(String... hosts) throws IOException {
        return Authority.issue(root.resolve(AUTHORITY), authorityKey(), hosts);
    }

    /** Writes the directory of a node that has just been added to the map. It holds no data. */
    void join(ClusterMap map, int id, Site site, Authority.@Nullable Identity identity,
            @Nullable Path certificates) throws IOException {
        NodeDirectory model = model();
        // The cluster may have changed its authority since it was written.
        Path authority = (certificates != null && Files.exists(certificates.resolve(AUTHORITY)) ? certificates : root)
                .resolve(AUTHORITY);
        new NodeFiles(map, model.readConfig(), Disk.readText(model.jvmOptions()),
                identity == null ? null : Disk.readText(authority)).write(node(id), id, site, identity);
    }

    /** Whether the authority's key is here. */
    boolean canSign() {
        return Files.exists(authorityKey());
    }

    /** Makes {@code cluster.json} list the nodes of a map. */
    void publishUrls(ClusterMap map) throws IOException {
        publish(urlsOf(map));
    }

    static List<String> urlsOf(ClusterMap map) {
        return map.present().stream().map(Member::url).distinct().toList();
    }

    /** Makes {@code cluster.json} list one more node. */
    void publishUrl(String url) throws IOException {
        List<String> urls = access().urls();
        if (!urls.contains(url)) publish(Stream.concat(urls.stream(), Stream.of(url)).toList());
    }

    private void publish(List<String> urls) throws IOException {
        Access old = access();
        if (!urls.equals(old.urls()))
            ConfigFiles.write(accessFile(), new Access(urls, old.apiKey(), old.webhookSecret(), old.ca()));
    }

    private void write(ClusterMap map, List<Site> sites, Access access, Security security, String jvmOptions)
            throws IOException {
        if (security.certificates() != null)
            Disk.writeText(root.resolve(AUTHORITY), Disk.readText(security.certificates().resolve(AUTHORITY)));
        else if (security.tls()) Authority.create(root.resolve(AUTHORITY), authorityKey());
        Site first = sites.getFirst();
        boolean exposed = !security.tls() && sites.stream().anyMatch(site -> !site.http().isLoopback());
        var model = new NodeConfig(NodeConfig.FORMAT, 0, first.http(), first.peer(), Secrets.newSecret(), null, null,
                security.tls() ? NodeFiles.TLS : null,
                exposed ? true : null, Secrets.hash(access.apiKey()), List.of(access.webhookSecret()), null, null,
                null);
        var files = new NodeFiles(map, model, jvmOptions,
                security.tls() ? Disk.readText(root.resolve(AUTHORITY)) : null);
        for (int id = 0; id < sites.size(); id++) {
            Site site = sites.get(id);
            files.write(node(id), id, site,
                    security.tls() ? identityOf(site.http().host(), security.certificates()) : null);
        }
    }

    private void found(ClusterMap map, int shard, @Nullable Seed seed) throws IOException {
        List<Integer> holders = map.holdersOf(shard);
        if (seed == null) {
            for (int id : holders)
                Consensus.found(node(id).consensus(), shard, id, holders);
            return;
        }
        Path state = Files.createDirectory(root.resolve("seed-" + shard));
        seed.write(shard, state);
        for (int id : holders)
            Consensus.found(node(id).consensus(), shard, id, holders, state);
        Disk.deleteTree(state);
    }

    private Path authorityKey() {
        return root.resolve("ca.key");
    }

    static void createPrivately(Path directory) throws IOException {
        if (Files.isDirectory(directory)) return;
        Disk.createDirectories(directory);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
}
