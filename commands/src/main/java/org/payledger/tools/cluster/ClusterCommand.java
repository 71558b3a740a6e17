package org.payledger.tools.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.server.api.ResendingRoutes;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.Placement;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.shipping.ArchiveRoutes;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.Waiver;
import org.payledger.storage.files.FileFailures;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;
import org.payledger.tools.cli.MapAnswers;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code payledger cluster}. The cluster carries each change out by itself, so a waiting command may be interrupted. */
@Command(name = "cluster", subcommands = {CanStopCommand.class,
        KubernetesCommand.class}, description = "Add, drain and replace nodes, add shards, list regions, set the archive, and finalize upgrades.")
public final class ClusterCommand {
    private static final long POLL_MILLIS = 250;
    private static final int POLLS_PER_LINE = 20;
    private static final int CLOCK_READINGS = 5;
    private static final String LONG_AGO = "2000-01-01T00:00:00Z";

    @Spec
    private CommandSpec spec;
    private boolean warned;

    @Command(name = "token", description = "Write tokens, each of which lets one machine run `payledger node --join`.")
    void token(@Mixin ClusterOptions cluster, @Mixin TokenOptions tokens) throws IOException {
        LedgerClient client = cluster.client();
        // Nodes that join by themselves do not tell the operator's files.
        publishUrls(cluster, record(cluster, client.get("/v1/cluster", "members")));
        tokens.write(cluster, client, this::say);
    }

    @Command(name = "revoke-token", description = "Keep a token from being used. A node that has joined with it stays.")
    void revokeToken(@Mixin ClusterOptions cluster,
            @Parameters(paramLabel = "ID", description = "As `cluster token` printed it, and as its file has it.") String id) {
        cluster.client().delete("/v1/cluster/tokens/" + URLEncoder.encode(id, StandardCharsets.UTF_8), "id");
        say("Token " + id + " admits no node from now on.");
    }

    @Command(name = "add", description = "Add nodes, and write their directories beside cluster.json.")
    void add(@Mixin ClusterOptions cluster,
            @Option(names = "--certificates", paramLabel = "DIR", description = SiteOptions.CERTIFICATES) @Nullable Path certificates,
            @Parameters(arity = "1..*", split = ",", paramLabel = Site.SYNTAX, hideParamSyntax = true, description = Site.HELP) List<String> addresses)
            throws IOException {
        join(cluster, addresses.stream().map(Site::parse).toList(), certificates, null);
    }

    @Command(name = "replace", description = "Add a node that takes another's place once it starts.")
    void replace(@Mixin ClusterOptions cluster,
            @Option(names = "--certificates", paramLabel = "DIR", description = SiteOptions.CERTIFICATES) @Nullable Path certificates,
            @Parameters(paramLabel = "NODE", description = "The number of the old node, which may be dead.") int old,
            @Parameters(paramLabel = Site.SYNTAX, description = Site.HELP) String address) throws IOException {
        join(cluster, List.of(Site.parse(address)), certificates, old);
    }

    @Command(name = "directory", description = {
            "Write a node's directory again, with no data, for a machine that has lost its disk.",
            "It asks no node, so it also serves while shard 0 waits for that one."})
    void directory(@Mixin ClusterOptions cluster,
            @Option(names = "--certificates", paramLabel = "DIR", description = SiteOptions.CERTIFICATES) @Nullable Path certificates,
            @Option(names = "--map", paramLabel = "FILE", description = "The map.json of a node that joined later, if cluster-map.json lacks this one.") @Nullable Path mapFile,
            @Parameters(paramLabel = "NODE", description = "Its number.") int node) throws IOException {
        var directory = new ClusterDirectory(cluster.directory());
        ClusterMap own = Maps.load(directory.model()).current();
        ClusterMap map = OperatorsMap.find(directory.model(), own, mapFile).orElse(own);
        Member member = map.present().stream().filter(each -> each.id() == node).findAny()
                .orElseThrow(() -> new CommandFailure("the map has no node " + node
                        + ": run `payledger cluster wait`, or give a later one with --map"));
        if (Files.exists(directory.node(node).root()))
            throw new CommandFailure(directory.node(node).root() + " exists already");
        directory.join(map, node, new Site(member.http(), member.peer(), member.zone()),
                directory.model().readConfig().tls() == null
                        ? null
                        : directory.identityOf(member.http().host(), certificates),
                certificates);
        say("Copy " + directory.node(node).root() + " to " + member.http().host() + ", and start it there.");
    }

    @Command(name = "drain", description = "Move a node's replicas to other nodes, and remove it from the cluster.")
    void drain(@Mixin ClusterOptions cluster,
            @Option(names = "--zone", paramLabel = "ZONE", description = "Drain every node of a zone, in place of one node.") @Nullable String zone,
            @Parameters(arity = "0..1", paramLabel = "NODE", description = "Its number.") @Nullable Integer node)
            throws IOException, InterruptedException {
        if (node != null && zone == null) drainNode(cluster, node);
        else if (node == null && zone != null && !zone.isEmpty()) drainZone(cluster, zone);
        else
            throw new CommandFailure("give either a node's number or --zone ZONE", ExitCode.USAGE);
    }

    private void drainZone(ClusterOptions cluster, String zone) throws IOException, InterruptedException {
        LedgerClient client = cluster.client();
        String path = "/v1/cluster/zones/" + URLEncoder.encode(zone, StandardCharsets.UTF_8).replace("+", "%20");
        List<Integer> nodes = record(cluster, client.delete(path, "members")).members().stream()
                .filter(member -> member.zone().equals(zone)).map(Member::id).toList();
        await(cluster, client, map -> nodes.stream().allMatch(id -> map.member(id).state() == Member.State.REMOVED));
        say("The nodes " + nodes + " hold nothing and have been removed. Stop them, and delete their directories.");
    }

    private void drainNode(ClusterOptions cluster, int node) throws IOException, InterruptedException {
        LedgerClient client = cluster.client();
        record(cluster, client.delete("/v1/cluster/nodes/" + node, "members"));
        await(cluster, client, map -> map.member(node).state() == Member.State.REMOVED);
        say("Node " + node + " holds nothing and has been removed. Stop it, and delete its directory.");
    }

    @Command(name = "regions", description = {
            "List the regions, and wait until the replicas and the lead have moved.",
            "Another order switches the leading region. Another zone, whose nodes have started, takes a region's place."})
    void regions(@Mixin ClusterOptions cluster,
            @Parameters(paramLabel = "A,B,C", description = RegionOptions.HELP
                    + " With `none`, replicas and leaders are spread over all zones.") String regions)
            throws IOException, InterruptedException {
        List<String> order = RegionOptions.parse(regions);
        LedgerClient client = cluster.client();
        record(cluster, client.post("/v1/cluster/regions", Map.of("regions", order), "members"));
        await(cluster, client, map -> map.placements().stream().allMatch(Placement::isSettled));
        JsonNode status = statusOf(client);
        var lead = new LeadWatch();
        for (int poll = 1; !order.isEmpty() && lead.isMoving(status, System.nanoTime()); poll++) {
            if (poll % POLLS_PER_LINE == 0) sayWaiting("the lead is moving to " + order.getFirst(), status);
            Thread.sleep(POLL_MILLIS);
            status = statusOf(client);
        }
        if (order.isEmpty()) say("The cluster lists no regions.");
        else
            LeadWatch.problem(status).ifPresent(problem -> say("Problem: " + problem));
        for (JsonNode region : status.path("regions")) {
            say("The region " + region.path("name").asString() + " leads " + region.path("shards_led").asInt()
                    + " shards. If it is lost now, " + RegionOptions.describeLoss(region) + ".");
        }
        status.path("problems").forEach(problem -> say("Problem: " + problem.asString()));
    }

    @Command(name = "shards", description = "Raise the number of shards, and move slots to the new ones.")
    void shards(@Mixin ClusterOptions cluster,
            @Parameters(paramLabel = "COUNT", description = "The new total.") int count)
            throws IOException, InterruptedException {
        LedgerClient client = cluster.client();
        record(cluster, client.post("/v1/cluster/shards", Map.of("count", count), "members"));
        await(cluster, client, ClusterMap::areSlotsEven);
        say("The slots are spread over " + count + " shards.");
    }

    @Command(name = "wait", description = "Wait until no node is joining, leaving or catching up, none that holds replicas is down, and nothing is being moved.")
    void awaitSettled(@Mixin ClusterOptions cluster) throws IOException, InterruptedException {
        LedgerClient client = cluster.client();
        long settled = await(cluster, client, ClusterMap::isSettled).version();
        for (int poll = 1;; poll++) {
            JsonNode status = statusOf(client);
            List<Integer> down = downWithReplicas(status);
            if (status.path("map_version").asLong(0) > settled) {
                // The replicas of a node that stays down are rebuilt elsewhere, which is one more move.
                settled = await(cluster, client, ClusterMap::isSettled).version();
            } else if (down.isEmpty() && !isCatchingUp(status)) {
                say("The cluster is settled.");
                status.path("problems").forEach(problem -> say("Problem: " + problem.asString()));
                return;
            } else if (poll % POLLS_PER_LINE == 0) {
                sayWaiting(down.isEmpty()
                        ? "a node is catching up"
                        : "the nodes " + down + " hold replicas and are down. Start or replace them", status);
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private static List<Integer> downWithReplicas(JsonNode status) {
        return status.path("shards").valueStream().flatMap(shard -> shard.path("replicas").valueStream())
                .filter(nodesThatAre("down", status)::contains).map(JsonNode::asInt).distinct().sorted().toList();
    }

    @Command(name = "finalize", description = {
            "Switch on the rules and formats of the release that every node now runs.",
            "After it, no node can go back to the release before."})
    void finalizeUpgrade(@Mixin ClusterOptions cluster,
            @Parameters(arity = "0..1", paramLabel = "VERSION", description = "The cluster version to go to. Default: the newest that some node supports.") @Nullable Integer version) {
        LedgerClient client = cluster.client();
        JsonNode status = client.get("/v1/status", "cluster_version", "nodes");
        int before = status.path("cluster_version").asInt();
        int newest = status.path("nodes").valueStream().mapToInt(node -> node.path("supports").path("newest").asInt(0))
                .reduce(before, Math::max);
        int wanted = version != null ? version : newest;
        JsonNode finalized = client.post("/v1/cluster/finalize", Map.of("version", wanted), "members");
        // The nodes may run a later release than this command, whose map it cannot read.
        if (finalized.path("format").asInt() <= ClusterMap.FORMAT) record(cluster, finalized);
        say(wanted > before
                ? "The cluster is now at version " + wanted + "."
                : "The cluster is at version " + before + " already.");
    }

    @Command(name = "archive", description = {
            "Set where the cluster keeps its archive, and wait until that could restore it.",
            "An earlier archive keeps what it holds, and the history that only it holds is copied."})
    void archive(@Mixin ClusterOptions cluster,
            @Option(names = "--restore-days", paramLabel = "N", description = ArchiveOptions.DAYS
                    + " Default: as it is, or 30") @Nullable Integer days,
            @Option(names = "--hot-days", paramLabel = "N", description = ArchiveOptions.HOT
                    + " Default: as it is") @Nullable String hot,
            @Option(names = "--spare", paramLabel = "LOCATION", description = "A second location for the history that leaves the nodes, or `none`. Default: as it is") @Nullable String spare,
            @Parameters(arity = "0..1", paramLabel = "LOCATION", description = ArchiveOptions.LOCATION
                    + " Default: as it is") @Nullable String location)
            throws InterruptedException {
        LedgerClient client = cluster.client();
        if (ArchiveOptions.NONE.equals(location)) {
            record(cluster, client.delete(ArchiveRoutes.PATH, "members"));
            say(ArchiveOptions.NO_ARCHIVE);
            return;
        }
        Map<String, Object> body = new HashMap<>();
        if (location != null) body.put("location", ArchiveOptions.locationOf(location));
        if (days != null) body.put("restore_days", days);
        if (hot != null) body.put("hot_days", ArchiveOptions.hotDaysOf(hot));
        if (spare != null)
            body.put("spare", spare.equals(ArchiveOptions.NONE) ? spare : ArchiveOptions.locationOf(spare));
        ClusterMap map = record(cluster, client.post(ArchiveRoutes.PATH, body, "members"));
        var progress = new ArchiveProgress(map.version(), client.snapshot().asOf());
        JsonNode status = statusOf(client);
        for (int poll = 1; !progress.isComplete(status); poll++) {
            if (poll % POLLS_PER_LINE == 0)
                sayWaiting("the first checkpoints, and any old history, are being uploaded", status);
            Thread.sleep(POLL_MILLIS);
            status = statusOf(client);
        }
        say(ArchiveOptions.describe(status.path("archive")));
    }

    @Command(name = "advance-time", description = {
            "Say that this machine's clock is right, after a restore or a reboot of every node.",
            "If the nodes agree, ledger time moves forward to it, writes go on, and earlier holds can be captured.",
            "Check the clocks first, since ledger time can never be moved back."})
    void advanceTime(@Mixin ClusterOptions cluster) {
        LedgerClient client = cluster.client();
        // The nodes' clocks are read first, and again if a slow answer may have made them look behind.
        Map<String, String> body = new HashMap<>();
        for (int tries = 0; tries < CLOCK_READINGS; tries++) {
            JsonNode clock = client.post("/v1/cluster/time", Map.of("to", LONG_AGO), "time").path("clock");
            Instant now = Instant.now();
            body.put("to", now.toString());
            body.put("clock", clock.asString());
            if (Instant.parse(clock.asString()).plusSeconds(1).isAfter(now)) break;
        }
        JsonNode moved = client.post("/v1/cluster/time", body, "time");
        say("Ledger time is now " + moved.path("time").asString() + ".");
    }

    @Command(name = "end-resending", description = {
            "Say that every request which a restore or a forced quorum lost has been sent again.",
            "From then on, an up_to payout chooses its amount afresh, and every refusal is final."})
    void endResending(@Mixin ClusterOptions cluster) {
        cluster.client().delete(ResendingRoutes.PATH, "ended");
        say("No shard waits for lost requests now.");
    }

    @Command(name = "force-quorum", description = {
            "Make one replica its shard's only member, when the others are gone for good.",
            "Run it on the replica's machine, while its node runs. The replica first takes whatever more the archive holds. Payments that only the lost replicas held are lost."})
    void forceQuorum(
            @Option(names = "--dir", paramLabel = "D", required = true, description = "The node's directory.") Path dir,
            @Option(names = "--accept-data-loss", required = true, description = "Says that the other replicas will never run again.") boolean accepted,
            @Option(names = "--gone", split = ",", paramLabel = "NODE", description = "Nodes whose machines do not answer, and that you know to be down for good.") @Nullable List<Integer> gone,
            @Option(names = "--map", paramLabel = "FILE", description = "A fresh copy of the cluster-map.json beside cluster.json. Default: the one beside D.") @Nullable Path map,
            @Option(names = "--archive", paramLabel = "LOCATION", description = "The cluster's present archive, or `none` to do without one and lose what only it holds. It must be given, since a map may be old.") @Nullable String archive,
            @Option(names = "--prefer", paramLabel = "replica|archive", description = "The copy that served last. Give it only if the command asks, and with one shard.") ArchiveTerms.@Nullable Preference preference,
            @Parameters(arity = "1..*", paramLabel = "SHARD") List<Integer> shards)
            throws IOException, InterruptedException {
        if (!accepted) throw new CommandFailure("give --accept-data-loss");
        var terms = new ArchiveTerms(
                archive == null || archive.equals(ArchiveTerms.NONE) ? archive : ArchiveOptions.locationOf(archive),
                preference);
        ForceRequests.give(new NodeDirectory(dir), shards, gone == null ? List.of() : gone, map, terms, this::say);
    }

    @Command(name = "skip-archive", description = {
            "Let shards that wait for the archive elect a leader, though it cannot be read.",
            "Run it on a node that waits for the archive. It counts on every node, for a minute. If a quorum was forced, a cluster restored or disks put back meanwhile, money can be spent twice."})
    void skipArchive(
            @Option(names = "--dir", paramLabel = "D", required = true, description = "The node's directory.") Path dir)
            throws IOException, InterruptedException {
        var directory = new NodeDirectory(dir);
        int node = directory.readConfig().node();
        var waiver = new Waiver(directory);
        waiver.give(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        for (int poll = 0; poll < 2 * POLLS_PER_LINE && waiver.isWaiting(); poll++)
            Thread.sleep(POLL_MILLIS);
        if (waiver.withdraw()) {
            throw new CommandFailure("node " + node + " is not running, or none of its replicas waits for the archive."
                    + " Run this on a node whose log or status says that it waits");
        }
        say("For a minute, shards start without the archive.");
    }

    private void join(ClusterOptions cluster, List<Site> sites, @Nullable Path certificates, @Nullable Integer replaces)
            throws IOException {
        var directory = new ClusterDirectory(cluster.directory());
        NodeConfig model = directory.model().readConfig();
        Site.requireDistinct(sites);
        boolean tls = model.tls() != null;
        List<Authority.@Nullable Identity> identities = new ArrayList<>();
        for (Site site : sites) {
            if (site.http().isLoopback() != model.httpListen().isLoopback()) {
                throw new CommandFailure("a cluster's nodes are all on loopback, or none is");
            }
            identities.add(tls ? directory.identityOf(site.http().host(), certificates) : null);
        }
        LedgerClient client = cluster.client();
        ClusterMap before = MapAnswers.parse(client.get("/v1/cluster", "members"));
        if (!before.cluster().equals(Maps.load(directory.model()).current().cluster())) {
            throw new CommandFailure(directory.model().root() + " belongs to another cluster");
        }
        for (int i = 0; i < sites.size(); i++) {
            Site site = sites.get(i);
            // A command that was interrupted is given again, and its first nodes may be running by then.
            Optional<Member> started = before.present().stream().filter(node -> node.state() == Member.State.ACTIVE
                    && site.equals(new Site(node.http(), node.peer(), node.zone()))).findAny();
            if (started.isPresent() && i < sites.size() - 1) {
                say("Node " + started.get().id() + " has started already, at " + site.http() + ".");
                continue;
            }
            Map<String, Object> body = new HashMap<>(
                    Map.of("url", site.url(tls), "peer", site.peer().toString(), "zone", site.zone()));
            if (replaces != null) body.put("replaces", replaces);
            ClusterMap map = record(cluster, client.post("/v1/cluster/nodes", body, "members"));
            int id = map.present().stream().filter(member -> member.peer().equals(site.peer())).findFirst()
                    .orElseThrow().id();
            try {
                directory.join(map, id, site, identities.get(i), certificates);
            } catch (IOException e) {
                throw new CommandFailure(CommandFailure.describe(e) + "\nNode " + id
                        + " has been added, but its directory is not written. Put that right, and run the same command again.",
                        CommandFailure.UNKNOWN);
            }
            keepUrls(map, () -> directory.publishUrls(map));
            say("Node " + id + ": copy " + directory.node(id).root() + " to " + site.http().host()
                    + ", and run `payledger node --dir DIRECTORY` there.");
        }
        say("Replicas move once a node has started. `payledger cluster wait` waits for that.");
    }

    private ClusterMap await(ClusterOptions cluster, LedgerClient client, Predicate<ClusterMap> done)
            throws IOException, InterruptedException {
        ClusterMap map = record(cluster, client.get("/v1/cluster", "members"));
        for (int poll = 1; !done.test(map); poll++) {
            if (poll % POLLS_PER_LINE == 0) sayWaiting(outstanding(map), statusOf(client));
            Thread.sleep(POLL_MILLIS);
            // The cluster leaves this to a command, since the operator's map must show whom a new shard has passed by.
            map = record(cluster, map.awaitsVacated()
                    ? client.post("/v1/cluster/shards", Map.of("count", map.placements().size()), "members")
                    : client.get("/v1/cluster", "members"));
        }
        for (int poll = 0; poll < POLLS_PER_LINE && isCatchingUp(statusOf(client)); poll++)
            Thread.sleep(POLL_MILLIS);
        publishUrls(cluster, map);
        return map;
    }

    private void publishUrls(ClusterOptions cluster, ClusterMap map) {
        var directory = new ClusterDirectory(cluster.directory());
        // Only a directory that has taken this cluster's map is known to be its own.
        if (!warned && directory.holdsCluster()) keepUrls(map, () -> directory.publishUrls(map));
    }

    private void keepUrls(ClusterMap map, FileFailures.Action publish) {
        Housekeeping.attempt("set the urls in cluster.json to " + ClusterDirectory.urlsOf(map),
                spec.commandLine().getErr()::println, publish);
    }

    /** Reads the map that the cluster has answered with, and keeps it. The change has been made, so it does not fail on a file. */
    private ClusterMap record(ClusterOptions cluster, JsonNode answer) {
        ClusterMap map = MapAnswers.parse(answer);
        try {
            if (!new OperatorsMap(new ClusterDirectory(cluster.directory())).record(map, cluster.urls()))
                warnOfMap("this command was not given the directory of the cluster's cluster.json");
        } catch (IOException | CommandFailure e) {
            warnOfMap(CommandFailure.describe(e));
        }
        return map;
    }

    private void warnOfMap(String why) {
        if (!warned) {
            spec.commandLine().getErr().println("Cannot keep " + OperatorsMap.FILE_NAME + " up to date (" + why
                    + "). A forced quorum needs it, so put that right and run `payledger cluster wait --dir D`.");
        }
        warned = true;
    }

    private static JsonNode statusOf(LedgerClient client) {
        return client.get("/v1/status", "nodes", "problems");
    }

    private void sayWaiting(String what, JsonNode status) {
        PrintWriter err = spec.commandLine().getErr();
        err.println("Waiting: " + what);
        status.path("problems").forEach(problem -> err.println("  " + problem.asString()));
        err.flush();
    }

    /** A new voter learns that it is one a moment after the map does. A new copy is compared once all its peers are up. */
    private static boolean isCatchingUp(JsonNode status) {
        Set<JsonNode> up = nodesThatAre("up", status);
        return !nodesThatAre("catching_up", status).isEmpty() || status.path("shards").valueStream()
                .anyMatch(shard -> shard.path("caught_up").size() < shard.path("replicas").size()
                        && shard.path("replicas").valueStream().allMatch(up::contains));
    }

    static Set<JsonNode> nodesThatAre(String state, JsonNode status) {
        return status.path("nodes").valueStream().filter(node -> node.path("state").asString().equals(state))
                .map(node -> node.path("id")).collect(Collectors.toSet());
    }

    private static String outstanding(ClusterMap map) {
        List<Integer> absent = map.members().stream().filter(node -> node.state() == Member.State.JOINING)
                .map(Member::id).toList();
        return (absent.isEmpty() ? "" : "the nodes " + absent + " have not joined; ")
                + (map.relieved().isEmpty() ? "" : "the nodes " + map.relieved() + " keep their logs for the archive; ")
                + map.placements().stream().filter(shard -> !shard.isSettled()).count() + " shards and "
                + map.slotsToMove()
                + " slots have yet to move";
    }

    private void say(String line) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(line);
        out.flush();
    }
}
