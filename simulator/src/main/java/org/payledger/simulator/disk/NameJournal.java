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
        List<Inode.Directory> needed = new ArrayList<>(List.of(directory));
        List<List<Edit>> due = new ArrayList<>();
        for (int i = pending.size() - 1; i >= 0; i--) {
            if (!touches(pending.get(i), needed) && !(reorders && sharesAName(pending.get(i), due))) continue;
            for (Edit edit : pending.get(i)) {
                if (!reorders && !needed.contains(edit.directory())) needed.add(edit.directory());
            }
            due.add(pending.remove(i));
        }
        boolean unlinked = false;
        for (List<Edit> change : due.reversed()) {
            for (Edit edit : change)
                unlinked |= persist(edit) instanceof Inode.Directory old && old.deleted && bury(old);
        }
        if (unlinked) pending.removeIf(change -> change.stream().allMatch(edit -> edit.directory().buried));
    }

    void losePower(RandomGenerator random) {
        survivors(random).forEach(NameJournal::persist);
        pending.clear();
    }

    /** Draws the edits that would reach the disk if the power failed now, in their order. */
    List<Edit> survivors(RandomGenerator random) {
        Set<Inode.Directory> stopped = new HashSet<>();
        Set<String> stoppedNames = new HashSet<>();
        List<Edit> kept = new ArrayList<>();
        double survival = random.nextDouble();
        for (List<Edit> change : pending) {
            boolean held = false;
            for (Edit edit : change)
                held |= reorders ? stoppedNames.contains(edit.name()) : stopped.contains(edit.directory());
            if (!held && random.nextDouble() <= survival) {
                kept.addAll(change);
                continue;
            }
            for (Edit edit : change) {
                stopped.add(edit.directory());
                stoppedNames.add(edit.name());
            }
        }
        return kept;
    }

    void clear() {
        pending.clear();
    }

    private static boolean touches(List<Edit> change, List<Inode.Directory> directories) {
        for (Edit edit : change) {
            if (directories.contains(edit.directory())) return true;
        }
        return false;
    }

    private static boolean sharesAName(List<Edit> change, List<List<Edit>> others) {
        for (List<Edit> other : others) {
            for (Edit theirs : other) {
                for (Edit edit : change) {
                    if (edit.directory().equals(theirs.directory()) && edit.name().equals(theirs.name())) return true;
                }
            }
        }
        return false;
    }

    /** Marks a directory whose deletion is durable, so that the changes within it can be forgotten. */
    private static boolean bury(Inode.Directory directory) {
        directory.buried = true;
        for (Inode inode : directory.durable.values()) {
            if (inode instanceof Inode.Directory below && below.deleted) bury(below);
        }
        return true;
    }

    /** Returns what the name stood for before. */
    private static @Nullable Inode persist(Edit edit) {
        Map<String, Inode> durable = edit.directory().durable;
        return edit.inode() == null ? durable.remove(edit.name()) : durable.put(edit.name(), edit.inode());
    }
}
