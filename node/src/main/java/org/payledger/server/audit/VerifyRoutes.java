package org.payledger.server.audit;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** Starting a verification, and following it through any node. Its id names the node that runs it. */
record VerifyRoutes(Desk desk, Peers peers) {
    private static final Pattern ID = Pattern.compile("ver_([0-9a-f]{4})([0-9a-f]{12})");

    /** The report, or null if that node does not have it. */
    record Lookup(Verification.@Nullable Report report) {}

    record Document(String id, String stage, int replicas, long records, long subAccounts, long keys,
            List<Row> findings, List<String> unchecked) {}

    record Row(String kind, int node, int shard, String subject, String detail) {}

    void addTo(Routes routes) {
        routes.postBare("/v1/verifications", Permission.ADMIN, Logged.NO,
                request -> {
                    String history = Objects.requireNonNullElse(request.query("history").get("history"), "false");
                    if (!history.matches("true|false")) throw Problem.invalid("'history' must be true or false");
                    return lookUp("ver_%04x%012x".formatted(peers.self(), desk.verify(history.equals("true"))), 202);
                }, "history");
        routes.get("/v1/verifications/{id}", Permission.ADMIN, request -> {
            request.query();
            return lookUp(request.parameter(), 200);
        });
    }

    private CompletableFuture<Response> lookUp(String id, int status) {
        Problem missing = new Problem(404, "verification_not_found", "a node keeps only its latest verifications");
        Matcher parts = ID.matcher(id);
        if (!parts.matches()) throw missing;
        int node = Integer.parseInt(parts.group(1), 16);
        return peers.ask(node, new Question.Report(Long.parseLong(parts.group(2), 16)), Lookup.class)
                .handle((lookup, failure) -> {
                    if (failure != null) throw Problem.unavailable("node " + node + ", which runs it, does not answer");
                    Verification.Report report = lookup.report();
                    if (report == null) throw missing;
                    return Response.of(status, new Document(id, word(report.stage()), report.replicas(),
                            report.records(), report.subAccounts(), report.keys(),
                            report.findings().stream().map(finding -> new Row(word(finding.kind()), finding.node(),
                                    finding.shard(), finding.subject(), finding.detail())).toList(),
                            report.unchecked()));
                });
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
