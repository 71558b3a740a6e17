package org.payledger.tools.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.ZoneSpread;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger init}. */
@Command(name = "init", description = "Write the configuration and credentials of a new cluster.")
public final class InitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", paramLabel = "D", description = "Where to write them. Default: .payledger")
    private Path dir = Path.of(".payledger");

    @Option(names = "--import", description = "Have the nodes wait for `payledger import`, and start with the history that it builds. Needs --archive.")
    private boolean awaitsImport;

    @Mixin
    private SiteOptions nodes;

    @Mixin
    private LedgerOptions ledger;

    @Mixin
    private RegionOptions regions;

    @Mixin
    private DemandOptions demand;

    @Override
    public Integer call() throws IOException {
        List<Site> sites = nodes.sites();
        var directory = new ClusterDirectory(dir);
        if (demand.isStated() && ledger.statesShards())
            throw new CommandFailure("give --shards, or --rate and --keys from which it follows, not both");
        int shards = demand.shards(sites.size());
        ClusterMap empty = regions.applyTo(ledger.newMap(sites.size(), shards), sites);
        ledger.archive().requireChoiceFor(sites);
        if (awaitsImport && empty.archive() == null)
            throw new CommandFailure("--import needs --archive, through which the nodes get the history",
                    ExitCode.USAGE);
        ClusterMap map = awaitsImport
                ? directory.foundForImport(empty, sites, nodes.security(), JvmOptions.forSites(sites))
                : directory.found(empty, sites, nodes.security(), JvmOptions.forSites(sites), null);
        PrintWriter out = spec.commandLine().getOut();
        report(out, directory, map, nodes.security());
        if (awaitsImport)
            out.println(
                    "The nodes serve nothing until `payledger import finish`. Until then, make keys with `payledger import key`.");
        return 0;
    }

    /** Says what was written, and what to do next. */
    public static void report(PrintWriter out, ClusterDirectory directory, ClusterMap map,
            ClusterDirectory.Security security) {
        out.printf("Wrote a cluster of %d %s and %d %s, with %s.%n", map.members().size(),
                map.members().size() == 1 ? "node" : "nodes",
                map.placements().size(), map.placements().size() == 1 ? "shard" : "shards",
                describeReplicas(map));
        IntSummaryStatistics held = map.members().stream().mapToInt(node -> map.shardsOn(node.id()).size())
                .filter(count -> count > 0).summaryStatistics();
        if (held.getCount() < map.members().size()) out.println(describeRoles(map, held.getCount()));
        if (held.getMax() > 1)
            out.printf("A node holds up to %d replicas, each of which can use a core.%n", held.getMax());
        if (map.regions() != null) {
            out.println("Each shard has a replica in each of the regions " + String.join(", ", map.regions().order())
                    + ". The first that is up leads.");
        }
        for (Member member : map.members())
            out.printf("  %s  %s%n", directory.root().resolve("node-" + member.id()), member.url());
        out.println(map.member(0).peer().isLoopback()
                ? "Start them with `payledger up --dir " + directory.root() + "`."
                : "Copy each directory to its machine, once, and run `payledger node --dir DIRECTORY` there.");
        out.println("The admin key is in " + directory.accessFile() + ". Give each service the URLs"
                + (security.tls() ? ", ca.pem" : "") + " and a key from `payledger keys create`.");
        ZoneSpread.warning(map).ifPresent(out::println);
        if (map.archive() == null) out.println(ArchiveOptions.NO_ARCHIVE);
        out.flush();
    }

    private static String describeRoles(ClusterMap map, long holders) {
        long gateways = map.gateways().stream().flatMap(List::stream).distinct()
                .filter(node -> map.shardsOn(node).isEmpty()).count();
        long idle = map.members().size() - holders - gateways;
        String roles = "Of the nodes, " + holders + " hold replicas, and " + gateways + " more will take callers.";
        return idle == 0
                ? roles
                : roles + " The other " + idle
                        + " will be idle, except as spares. Leave them out, or use them by adding"
                        + " shards: each has work for " + (map.replicas() + 1) + " nodes.";
    }

    static String describeReplicas(ClusterMap map) {
        return map.replicas() == 1
                ? "one replica (no fault tolerance: for development only)"
                : map.replicas() + " replicas of each";
    }
}
