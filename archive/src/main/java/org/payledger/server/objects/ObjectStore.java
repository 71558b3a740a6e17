package org.payledger.server.objects;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Objects by name, with {@code /} between folders. An object appears whole or not at all, and is durable when its write returns.
 * A write that fails may still take effect, even later. Reading an object that does not exist, or is in cold storage,
 * throws {@link BadObject}.
 */
public interface ObjectStore extends AutoCloseable {
    /**
     * @param name within its folder. A folder's ends with {@code /}, and it has no size or date
     * @param modifiedMillis by the store's own clock
     * @param isCold whether it is in a storage class from which it can be read only while it is thawed
     */
    record Listed(String name, long bytes, long modifiedMillis, boolean isCold) {
        public Listed(String name, long bytes, long modifiedMillis) {
            this(name, bytes, modifiedMillis, false);
        }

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

    /** The size of each of a folder's objects that counts as a copy, by name. One in cold storage does not. */
    default Map<String, Long> sizes(String folder) throws IOException {
        return list(folder).stream().filter(each -> !each.isCold())
                .collect(Collectors.toMap(Listed::name, Listed::bytes));
    }

    /**
     * Tries what this interface promises and only a server can keep: a second creation fails, and listings go by name. It may leave
     * a few small objects in a folder, which is for nothing else.
     */
    default void requireFit(String folder) throws IOException {}

    /** Deletes an object or an empty folder, if it exists. */
    void delete(String name) throws IOException;

    /** Where an object is, for an operator. */
    String describe(String name);

    @Override
    default void close() {}
}
