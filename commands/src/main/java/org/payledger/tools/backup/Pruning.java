package org.payledger.tools.backup;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.storage.lsm.CheckpointFiles;

/** Deletes the backups that a new one replaces, and then every shared file that no backup needs. A cluster prunes its archive itself. */
record Pruning(Vault vault, Consumer<String> warn) {
    /**
     * A backup is replaced only if it is known to be of the same cluster and earlier, and has not been renamed or linked to.
     *
     * @param keep how many stay, with the new one
     */
    void after(RestorePoint backup, int keep) throws IOException {
        vault.requireLock();
        List<Vault.Listed> unnamed = vault.listed().stream().filter(Vault.Listed::hasItsFirstName).toList();
        List<Vault.Listed> own = unnamed.stream().filter(each -> each.isOf(backup.history())).toList();
        if (own.size() < unnamed.size()) {
            warn.accept("--keep leaves alone " + (unnamed.size() - own.size()) + " of the backups in " + vault.location
                    + ", since they are not known to be this cluster's.");
        }
        Set<String> linked = vault.linkedAmong(unnamed.stream().map(Vault.Listed::name).toList());
        Set<String> lacking = vault.lackingIn(backup);
        for (Vault.Listed older : own.reversed().stream().filter(each -> each.timeMicros() < backup.timeMicros())
                .skip(keep - 1L).toList()) {
            // One from before some history left the nodes may be its only sound copy.
            boolean holdsMore = !lacking.isEmpty() && !vault.lackingIn(vault.read(older.name())).containsAll(lacking);
            if (!holdsMore && !linked.contains(older.name())) vault.store.delete(older.name());
        }
        deleteUnneededFiles(backup);
    }

    private void deleteUnneededFiles(RestorePoint newest) throws IOException {
        Set<String> files = new TreeSet<>(vault.shared.sizes().keySet());
        files.removeIf(name -> !CheckpointFiles.couldHave(DirectoryStore.withoutDraft(name)));
        spareNeeded(files, newest);
        if (files.isEmpty()) return;
        vault.requireLock();
        String notice = vault.deletions.announce(files);
        spareNeeded(files, newest);
        for (String name : files)
            vault.store.delete(vault.shared.folder() + name);
        vault.deletions.withdraw(notice);
    }

    private void spareNeeded(Set<String> files, RestorePoint newest) throws IOException {
        List<String> backups = vault.backups();
        if (!backups.contains(Vault.nameAt(newest.timeMicros())))
            throw new IOException("a listing of " + vault.location + " lacks the new backup, and so may lack others");
        for (String name : backups) {
            try {
                RestorePoint backup = vault.read(name);
                try (Vault holder = Vault.at(vault.holding(name, backup))) {
                    files.removeAll(holder.sharedFilesOf(backup));
                }
            } catch (BadObject e) {
                warn.accept(
                        vault.store.describe(name) + " is damaged, so no shared file is deleted until you delete it: "
                                + e.getMessage());
                files.clear();
            }
        }
    }
}
