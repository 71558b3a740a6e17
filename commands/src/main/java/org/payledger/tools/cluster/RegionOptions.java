package org.payledger.tools.cluster;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.api.RegionStatus;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The regions of a cluster that is being written. */
public final class RegionOptions {
    static final String NONE = "none";
    static final String HELP = "Zones that each hold one replica of every shard. The first that is up leads.";

    @Option(names = "--regions", paramLabel = "A,B,C", description = HELP + " Default: none")
    private @Nullable String regions;

    /** Adds the regions to a map that has no nodes yet. History then stays on the nodes by default, since a bucket is in one region. */
    public ClusterMap applyTo(ClusterMap empty, List<Site> sites) {
        List<String> order = regions == null ? List.of() : parse(regions);
        if (order.isEmpty()) return empty;
        for (String zone : order) {
            if (sites.stream().noneMatch(site -> site.zone().equals(zone)))
                throw new CommandFailure("no node is in the region " + zone + ": give one as HOST@" + zone);
        }
        for (Site site : sites) {
            if (!order.contains(site.zone()))
                throw new CommandFailure(site.http() + " is in the zone " + site.zone() + ", which --regions lacks");
        }
        ArchiveSettings archive = empty.archive();
        try {
            return empty.withRegions(order)
                    .withArchive(archive == null ? null : archive.forRegions());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()));
        }
    }

    static List<String> parse(String text) {
        if (text.equals(NONE)) return List.of();
        List<String> order = List.of(text.split(",", -1)).stream().map(String::strip).toList();
        if (order.contains(""))
            throw new CommandFailure("give the regions' names with commas between them, or `none`", ExitCode.USAGE);
        return order;
    }

    /** What the loss of one of the status's regions would do, as a phrase. */
    static String describeLoss(JsonNode region) {
        String shards = region.path("shards_at_risk").valueStream().map(JsonNode::toString)
                .collect(Collectors.joining(" "));
        return switch (region.path("if_lost").asString("")) {
            case RegionStatus.SERVES -> "the ledger goes on";
            case RegionStatus.STOPS -> "shards may stop: " + shards;
            default -> "payments may be lost, and shards may stop: " + shards;
        };
    }
}
