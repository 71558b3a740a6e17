package org.payledger.tools.chaos.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views.Flags;

/** What the feed shows of when cluster version 8 began. Each partition took it up by itself, no later than its first record that needs it. */
final class Upgrade {
    private final Rules rules;
    /** The time of that record, for each partition that has one. */
    private final List<Instant> firstTimes = new ArrayList<>();
    private final Set<String> earlierRecords = new HashSet<>();
    private final int partitions;

    Upgrade(Journal journal, Rules rules) {
        this.rules = rules;
        partitions = journal.partitions().size();
        for (List<Commit> commits : journal.partitions()) {
            for (Commit commit : commits) {
                if (needsIt(commit)) {
                    firstTimes.add(commit.transaction().time());
                    break;
                }
                if (rules.upgrades()) earlierRecords.add(commit.transaction().id());
            }
        }
    }

    /** Whether the nodes are known to run this release, whatever the cluster's version. */
    boolean hasNewNodes() {
        return rules.finalized() || rules.upgrades() || !firstTimes.isEmpty();
    }

    /** Whether a record may be from before an upgrade that the run is known to have made. */
    boolean mayBeFromBefore(Commit commit) {
        return earlierRecords.contains(commit.transaction().id());
    }

    /** Whether it was certainly over at a ledger time, on every partition. */
    boolean wasOverAt(Instant time) {
        return rules.finalized() || firstTimes.stream().filter(first -> !first.isAfter(time)).count() == partitions;
    }

    private static boolean needsIt(Commit commit) {
        return commit.cause() instanceof Operation.SetTerms
                || (commit.cause() instanceof Operation.Pay pay && !pay.flags().equals(Flags.NONE));
    }
}
