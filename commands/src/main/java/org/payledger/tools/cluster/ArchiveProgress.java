package org.payledger.tools.cluster;

import java.time.Instant;
import java.util.regex.Pattern;
import org.payledger.tools.cli.CommandFailure;
import tools.jackson.databind.JsonNode;

/**
 * What {@code cluster archive} waits for. A location that was the archive before can restore some old time at once.
 *
 * @param changedAt a ledger time after the change
 */
record ArchiveProgress(long mapVersion, Instant changedAt) {
    private static final Pattern BAD_HISTORY = Pattern.compile("cannot be put in the archive: .* is (damaged|missing)");

    private static boolean hasSpares(JsonNode archive) {
        return !archive.path("spare").isString() || archive.path("volumes_without_spare").asInt(-1) == 0;
    }

    /** It fails if waiting cannot help. */
    boolean isComplete(JsonNode status) {
        JsonNode until = status.path("archive").path("restorable_until");
        if (status.path("map_version").asLong() < mapVersion || !until.isString()
                || Instant.parse(until.asString()).isBefore(changedAt))
            return false;
        if (status.path("archive").path("history_elsewhere").isEmpty()) return hasSpares(status.path("archive"));
        for (JsonNode problem : status.path("problems")) {
            if (BAD_HISTORY.matcher(problem.asString()).find()) {
                throw new CommandFailure(
                        "the new archive can restore the cluster, but lacks some old history, so keep the"
                                + " former one. The nodes go on trying to copy it. " + problem.asString());
            }
        }
        return false;
    }
}
