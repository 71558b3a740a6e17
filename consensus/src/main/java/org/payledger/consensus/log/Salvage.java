package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.UnreadableFile;

/**
 * Gives up a closed log's old files as far as they are damaged. Each file restates the log's state, so the rest is a whole log, as
 * it is after {@link Log#tidy}.
 */
public final class Salvage {
    @FunctionalInterface
    private interface Need {
        boolean isMetBy(Contents rest, Log.Format format) throws IOException;
    }

    private Salvage() {}

    /** Returns false, and deletes nothing, unless sound files hold all that comes after a checkpoint's last entry. */
    public static boolean after(Position checkpoint, Path directory, Supplier<Log.Format> earlier) throws IOException {
        return keep((rest, format) -> goesOnFrom(checkpoint, rest, format), directory, earlier);
    }

    /** The same for another replica's checkpoint, whose last entry must be sound too. The damage may be in that entry's own file. */
    public static boolean holding(Lineage lineage, Position last, Path directory, Supplier<Log.Format> earlier)
            throws IOException {
        Need need = (rest, _) -> {
            Change.Start start = rest.restate();
            Contents.Slot slot = rest.slot(last.index());
            return start != null && start.state().lineage().equals(lineage) && slot != null
                    && slot.entry().position().equals(last);
        };
        return keep(need, directory, earlier)
                || (SoundTail.copy(lineage, last, directory, earlier.get()) && keep(need, directory, earlier));
    }

    private static boolean keep(Need need, Path directory, Supplier<Log.Format> earlier) throws IOException {
        List<Path> all = SegmentFiles.in(directory);
        long suspect = 0;
        for (int first = 0; first < all.size(); first++) {
            if (Segment.number(all.get(first)) < suspect) continue;
            try (var files = new SegmentFiles(directory)) {
                Log.Format format = earlier.get();
                var scan = new Scan(format);
                try {
                    files.load(scan, Segment.number(all.get(first)));
                } catch (Damaged | UnreadableFile _) {
                    // Damage to the end of a file shows only in the next, so that one may be sound.
                    suspect = files.highestNumber();
                    continue;
                }
                if (first == 0 || !need.isMetBy(scan.contents, format)) return false;
            }
            for (Path old : all.subList(0, first)) {
                Files.delete(old);
                Disk.sync(directory);
            }
            return true;
        }
        return false;
    }

    private static boolean goesOnFrom(Position checkpoint, Contents rest, Log.Format earlier) throws IOException {
        long next = checkpoint.index() + 1;
        if (rest.restate() == null || rest.firstIndex() > next) return false;
        return rest.firstIndex() < next || Log.read(rest, next, next, 1, earlier).stream().allMatch(entry -> entry
                .position()
                .equals(Entry.after(checkpoint, entry.position().term(), entry.kind(), entry.data()).position()));
    }
}
