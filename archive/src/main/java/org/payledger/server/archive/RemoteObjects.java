package org.payledger.server.archive;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.RemoteFiles;

/** Reads a store's remote files, and opens each location when it is first needed. */
public final class RemoteObjects implements RemoteFiles, AutoCloseable {
    private final Function<Location, ObjectStore> opener;
    private final Map<String, ObjectStore> stores = new ConcurrentHashMap<>();

    public RemoteObjects(Function<Location, ObjectStore> opener) {
        this.opener = opener;
    }

    /** For files that are all in one store. */
    public static RemoteFiles in(ObjectStore store) {
        return (_, object, offset, length) -> store.read(object, offset, length);
    }

    @Override
    public byte[] read(String location, String object, long offset, int length) throws IOException {
        return stores.computeIfAbsent(location, text -> opener.apply(new Location(text))).read(object, offset, length);
    }

    @Override
    public void close() {
        stores.values().forEach(ObjectStore::close);
    }
}
