package org.payledger.server.archive;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.payledger.server.objects.ObjectStore;

/**
 * What a shard that has been away leaves in the archive before it elects a leader. It may pay and die before it uploads anything, so
 * only a new note shows that to a {@link Fence}. Each note replaces the shard's earlier ones. It blocks.
 */
public record ElectionNotes(ClusterArchive archive) {
    static final String FOLDER = "elections/";

    /** @param nonce random, so that the note's name is new */
    public void add(int shard, long nonce) throws IOException {
        archive.requireMounted();
        Set<String> earlier = of(shard);
        archive.store().create(archive.folder() + FOLDER + shard + "-" + HexFormat.of().toHexDigits(nonce),
                new byte[]{'\n'});
        try {
            for (String name : earlier)
                archive.store().delete(archive.folder() + FOLDER + name);
        } catch (IOException _) {
            // An old note does no harm, and the next election tries again.
        }
    }

    public Set<String> all() throws IOException {
        return archive.store().list(archive.folder() + FOLDER).stream().map(ObjectStore.Listed::name)
                .filter(name -> name.matches("[0-9]+-[0-9a-f]{16}")).collect(Collectors.toUnmodifiableSet());
    }

    Set<String> of(int shard) throws IOException {
        return all().stream().filter(name -> name.startsWith(shard + "-"))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
