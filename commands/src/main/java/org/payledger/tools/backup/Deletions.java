package org.payledger.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;

/**
 * The notices of the shared files that are being deleted from a vault. A command that was paused can go on after its lock has
 * passed to another, so no backup depends on the lock. Pruning gives notice before it reads the backups, and a backup is written
 * before it reads the notices. One of the two therefore sees the other, however long either is paused.
 */
record Deletions(ObjectStore store) {
    private static final String FOLDER = "payledger-deleting/";

    /** Returns the notice's name. */
    String announce(Collection<String> files) throws IOException {
        String notice = FOLDER + UUID.randomUUID();
        store.create(notice, String.join("\n", files).getBytes(UTF_8));
        return notice;
    }

    /** Call it only if every deletion has been answered, since one that failed may still take effect. */
    void withdraw(String notice) throws IOException {
        store.delete(notice);
    }

    /** Why a backup cannot rely on some files, if a notice names one of them. */
    Optional<String> threatTo(Set<String> files) throws IOException {
        for (ObjectStore.Listed notice : store.list(FOLDER)) {
            if (notice.isFolder()) continue;
            try {
                if (new String(store.read(FOLDER + notice.name()), UTF_8).lines().anyMatch(files::contains)) {
                    return Optional.of("another backup has begun to delete files that this one needs. Once that command"
                            + " has ended, delete " + store.describe(FOLDER + notice.name())
                            + " if it is still there, and run the backup again");
                }
            } catch (BadObject e) {
                // A missing one has been withdrawn since the listing.
                if (!e.isMissing()) throw e;
            }
        }
        return Optional.empty();
    }
}
