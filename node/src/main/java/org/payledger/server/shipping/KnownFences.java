package org.payledger.server.shipping;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.payledger.server.archive.ArchiveFences;

/**
 * What a node knows of the archive's fences, from listings that may overlap. Of two that do, either may show the later state. So
 * every listing adds its names, and only one that began after a name was last seen shows that it has been deleted. One thread
 * changes it, and any may read it.
 */
final class KnownFences {
    private final Map<String, Long> seenNanos = new HashMap<>();
    private final Set<String> held = new HashSet<>();
    private volatile ArchiveFences listed = ArchiveFences.NONE;
    private volatile ArchiveFences current = ArchiveFences.NONE;

    ArchiveFences current() {
        return current;
    }

    /** Those that a later listing could show to be deleted. */
    ArchiveFences listed() {
        return listed;
    }

    void learn(ArchiveFences listing, long beganNanos, long endedNanos) {
        seenNanos.values().removeIf(seen -> seen - beganNanos < 0);
        listing.names().forEach(name -> seenNanos.put(name, endedNanos));
        publish();
    }

    /** For a fence that this node's replica has held or withdrawn, which counts even if the archive loses it or is moved. */
    void hold(String name) {
        if (held.add(name)) publish();
    }

    private void publish() {
        listed = new ArchiveFences(Set.copyOf(seenNanos.keySet()));
        current = listed.and(new ArchiveFences(held));
    }
}
