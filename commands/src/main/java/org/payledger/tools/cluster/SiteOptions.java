package org.payledger.tools.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Where a new cluster's nodes run, and how they are reached. */
public final class SiteOptions {
    static final String CERTIFICATES = "Use your own: ca.pem, and HOST.pem and HOST.key for each host.";

    @Parameters(arity = "1..*", split = ",", paramLabel = Site.SYNTAX, hideParamSyntax = true, description = "The nodes. "
            + Site.HELP)
    private List<String> addresses;

    @Option(names = "--tls", negatable = true, description = "Default: on, unless every node is on loopback.")
    private @Nullable Boolean tls;

    @Option(names = "--certificates", paramLabel = "DIR", description = CERTIFICATES)
    private @Nullable Path certificates;

    public List<Site> sites() {
        List<Site> sites = addresses.stream().map(Site::parse).toList();
        if (sites.stream().map(site -> site.http().isLoopback()).distinct().count() > 1) {
            throw new CommandFailure("other machines cannot reach a node on loopback: give every node its own address");
        }
        if (sites.stream().map(site -> site.zone().isEmpty()).distinct().count() > 1)
            throw new CommandFailure("give every node a zone, as HOST@ZONE, or none of them");
        sites.forEach(site -> ClusterMap.faultOfSite(site.url(usesTls(site)), site.peer()).ifPresent(fault -> {
            throw new CommandFailure(fault);
        }));
        return sites;
    }

    public ClusterDirectory.Security security() {
        if (certificates != null && Boolean.FALSE.equals(tls))
            throw new CommandFailure("give --certificates or --no-tls, not both");
        return new ClusterDirectory.Security(usesTls(sites().getFirst()), certificates);
    }

    private boolean usesTls(Site site) {
        return tls != null ? tls : certificates != null || !site.http().isLoopback();
    }
}
