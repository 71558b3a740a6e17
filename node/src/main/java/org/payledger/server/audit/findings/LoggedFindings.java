package org.payledger.server.audit.findings;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Has each finding logged once while it lasts. It remembers only those that stand, which are bounded. */
public final class LoggedFindings {
    private final Set<String> names = new HashSet<>();

    /** Takes all the findings that stand, and returns those to log. */
    public List<Finding> newAmong(List<Finding> findings) {
        names.retainAll(findings.stream().map(LoggedFindings::nameOf).collect(Collectors.toSet()));
        return findings.stream().filter(finding -> names.add(nameOf(finding))).toList();
    }

    private static String nameOf(Finding finding) {
        return finding.kind() + " " + finding.node() + " " + finding.shard() + " " + finding.subject();
    }
}
