package org.payledger.server.objects;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.payledger.server.objects.ObjectStore.Listed;

/**
 * A folder of one shard's objects that cannot be made again, which are its log and its old history. Each has a second copy, its
 * <b>spare</b>, and only this class knows where.
 *
 * @param path ends with {@code /}
 */
public record Folder(ObjectStore store, String path) {
    /** Reads and checks one copy of something. */
    public interface Reading<T> {
        T from(Folder copy) throws IOException;
    }

    /** The folder with the spares of this one's objects, under the same names. */
    public Folder spares() {
        return new Folder(store, path.replaceFirst("/shard-", "/spare-"));
    }

    /**
     * Reads from here, or else from the spares. Any failure will do for that, since a bad sector looks like an outage. It throws
     * {@link BadObject} only if both copies are bad.
     */
    public <T> T readEither(Reading<T> reading) throws IOException {
        try {
            return reading.from(this);
        } catch (BadObject fault) {
            try {
                return reading.from(spares());
            } catch (BadObject ofSpare) {
                // A damaged object shows that something was written, which a missing one does not.
                throw fault.isMissing() && !ofSpare.isMissing() ? ofSpare : fault;
            }
        } catch (IOException failure) {
            try {
                return reading.from(spares());
            } catch (IOException _) {
                throw failure;
            }
        }
    }

    /** What is here or among the spares, by name, with the earlier date if it is in both. See {@link ObjectStore#list}. */
    public List<Listed> listEither(String after, String before) throws IOException {
        Map<String, Listed> all = new TreeMap<>();
        for (Folder copy : List.of(this, spares())) {
            for (Listed each : copy.list(after, before))
                all.merge(each.name(), each, (a, b) -> a.modifiedMillis() <= b.modifiedMillis() ? a : b);
        }
        return List.copyOf(all.values());
    }

    /** The spare goes first, since it is never the older copy unless the other has been mended. */
    public void deleteBoth(String name) throws IOException {
        spares().delete(name);
        delete(name);
    }

    public List<Listed> list(String after, String before) throws IOException {
        return store.list(path, after, before);
    }

    public byte[] read(String name) throws IOException {
        return store.read(path + name);
    }

    public byte[] read(String name, long from, int mostBytes) throws IOException {
        return store.read(path + name, from, mostBytes);
    }

    /** No bytes if it is missing. */
    public byte[] held(String name) throws IOException {
        try {
            return read(name);
        } catch (BadObject _) {
            return new byte[0];
        }
    }

    public boolean create(String name, byte[] bytes) throws IOException {
        return store.create(path + name, bytes);
    }

    /**
     * Writes an object in place of any other that has the name.
     *
     * @param scratch a file that it may write and delete
     */
    public void put(String name, byte[] bytes, Path scratch) throws IOException {
        if (create(name, bytes) || holds(name, bytes)) return;
        try {
            store.upload(path + name, Files.write(scratch, bytes));
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    /** An object on a bad sector must be replaced too. */
    private boolean holds(String name, byte[] bytes) {
        try {
            return Arrays.equals(read(name), bytes);
        } catch (IOException _) {
            return false;
        }
    }

    public void delete(String name) throws IOException {
        store.delete(path + name);
    }

    public String describe(String name) {
        return store.describe(path + name);
    }
}
