package org.payledger.server.objects;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Objects by name, with {@code /} between folders. An object appears whole or not at all, and is durable when its write returns.
 * A write that fails may still take effect, even later. Reading an object that does not exist throws {@link BadObject}.
 */
public interface ObjectStore extends AutoCloseable {
    /**
     * @param name within its folder. A folder's ends with {@code /}, and it has no size or date
     * @param modifiedMillis by the store's own clock
     */
    record Listed(String name, long bytes, long modifiedMillis) {
        public boolean isFolder() {
            return name.endsWith("/");
        }
    }

    /** Writes an object unless it exists. Of several callers with one name, only one gets true. */
    boolean create(String name, byte[] bytes) throws IOException;

    /** Writes a file of any size as an object, in place of any that has the name. */
    void upload(String name, Path file) throws IOException;

    /** Reads so many of an object's bytes, or the rest if it has fewer. */
    byte[] read(String name, long from, int mostBytes) throws IOException;

    default byte[] read(String name, int mostBytes) throws IOException {
        return read(name, 0, mostBytes);
    }

    default byte[] read(String name) throws IOException {
        return read(name, Integer.MAX_VALUE);
    }

    /** Copies an object of any size to a file, which it does not sync. */
    void download(String name, Path file) throws IOException;

    /**
     * What lies directly in a folder, by name. A folder that does not exist is empty.
     *
     * @param folder ends with {@code /}, or is empty for the top
     * @param after only later names are listed
     * @param before only earlier names are, unless it is empty
     */
    List<Listed> list(String folder, String after, String before) throws IOException;

    default List<Listed> list(String folder, String after) throws IOException {
        return list(folder, after, "");
    }

    default List<Listed> list(String folder) throws IOException {
        return list(folder, "");
    }

    /** Deletes an object or an empty folder, if it exists. */
    void delete(String name) throws IOException;

    /** Where an object is, for an operator. */
    String describe(String name);

    @Override
    default void close() {}
}
