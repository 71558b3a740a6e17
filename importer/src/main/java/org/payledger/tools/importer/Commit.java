package org.payledger.tools.importer;

import java.util.ArrayList;
import java.util.List;
import org.payledger.codec.Fixed;

/**
 * How far an import is. Writing this is what commits a file.
 *
 * @param importId random, and new when an import begins anew
 * @param from the export's location
 * @param files those that have been applied, from the first
 * @param closesWithEnd whether the last line of the last one is an {@code end}
 * @param isDecided whether the import is to finish with these files. Its final states may then be in the archive
 */
record Commit(String cluster, @Fixed long importId, String from, List<File> files, Tally tally, boolean closesWithEnd,
        boolean isDecided) {
    /** @param stamp while a listing still shows it, the file need not be read again */
    record File(String fingerprint, Export.Stamp stamp) {}

    int lastFile() {
        return files.size();
    }

    Commit adding(File file, Tally after, boolean closes) {
        List<File> all = new ArrayList<>(files);
        all.add(file);
        return new Commit(cluster, importId, from, all, after, closes, false);
    }

    Commit with(String location, List<File> restamped) {
        return new Commit(cluster, importId, location, restamped, tally, closesWithEnd, isDecided);
    }

    Commit decided() {
        return new Commit(cluster, importId, from, files, tally, closesWithEnd, true);
    }
}
