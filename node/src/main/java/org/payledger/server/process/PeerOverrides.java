package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.payledger.net.Address;
import org.payledger.storage.files.Disk;

/**
 * A node's {@code peer_overrides}, and the file that says for which peers it last had some. Those overrides may be all that has kept a copy
 * of a cluster's directories from the original, whose addresses are in its map.
 */
record PeerOverrides(Path file, Map<Integer, Address> addresses) {
    /** Whether the node now dials a peer at the map's address, and did not when it last served. It blocks. */
    boolean haveDroppedAny() throws IOException {
        return !peers().containsAll(saved());
    }

    /** It blocks. */
    void save() throws IOException {
        if (!peers().equals(saved())) Disk.replace(file, String.join("\n", peers()).getBytes(UTF_8));
    }

    private Set<String> peers() {
        return addresses.keySet().stream().map(String::valueOf).collect(toSet());
    }

    private Set<String> saved() throws IOException {
        return Files.exists(file) ? new String(Disk.read(file), UTF_8).lines().collect(toSet()) : Set.of();
    }
}
