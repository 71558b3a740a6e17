package org.payledger.simulator.disk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The changes of names that are not yet durable. Each is atomic, and those of one directory reach the disk in order.
 * Different directories owe each other nothing, unless a rename has joined them.
 */
final class NameJournal {
    /** @param inode what the name now stands for, or null if it is removed */
    record Edit(Inode.Directory directory, String name, @Nullable Inode inode) {}

    private final List<List<Edit>> pending = new ArrayList<>();
    private boolean reorders;

    void reorder() {
        reorders = true;
    }

    void change(Edit... edits) {
        for (Edit edit : edits)
            edit.directory().entries.compute(edit.name(), (_, _) -> edit.inode());
        pending.add(List.of(edits));
    }

    void sync(Inode.Directory directory) {
        Set<Inode.Directory> needed = new HashSet<>(List.of(directory));
        List<List<Edit>> due = new ArrayList<>();
        for (int i = pending.size() - 1; i >= 0; i--) {
            if (!touches(pending.get(i), needed)) continue;
            pending.get(i).forEach(edit -> needed.add(edit.directory()));
            due.add(pending.remove(i));
        }
        due.reversed().forEach(NameJournal::persist);
    }

    void losePower(RandomGenerator random) {
        Set<Inode.Directory> stopped = new HashSet<>();
        Set<String> stoppedNames = new HashSet<>();
        double survival = random.nextDouble();
        for (List<Edit> change : pending) {
            boolean held = reorders
                    ? change.stream().anyMatch(edit -> stoppedNames.contains(edit.name()))
                    : touches(change, stopped);
            if (held || random.nextDouble() > survival) {
                change.forEach(edit -> stopped.add(edit.directory()));
                change.forEach(edit -> stoppedNames.add(edit.name()));
            } else {
                persist(change);
            }
        }
        pending.clear();
    }

    /** Takes on another journal's changes, as they apply to the twins of its inodes. */
    void imitate(NameJournal other, Map<Inode, Inode> twins) {
        for (List<Edit> change : other.pending) {
            pending.add(change.stream().map(edit -> new Edit(edit.directory().twin(twins), edit.name(),
                    edit.inode() == null ? null : edit.inode().twin(twins))).toList());
        }
    }

    void clear() {
        pending.clear();
    }

    private static boolean touches(List<Edit> change, Set<Inode.Directory> directories) {
        for (Edit edit : change) {
            if (directories.contains(edit.directory())) return true;
        }
        return false;
    }

    private static void persist(List<Edit> change) {
        change.forEach(edit -> edit.directory().durable.compute(edit.name(), (_, _) -> edit.inode()));
    }
}
