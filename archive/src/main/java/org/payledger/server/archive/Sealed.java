package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import org.payledger.codec.Codec;
import org.payledger.codec.LaterFormat;
import org.payledger.codec.MalformedException;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.SealedFile;

/** One kind of small object: a record with a checksum. */
record Sealed<T>(SealedFile format, Codec<T> codec) {
    Sealed(int magic, Class<T> type) {
        this(new SealedFile(magic, 1), Codec.of(type));
    }

    byte[] seal(T value) {
        return format.seal(codec.encode(value));
    }

    T read(ObjectStore store, String name) throws IOException {
        return open(store, name, store.read(name));
    }

    T open(ObjectStore store, String name, byte[] bytes) throws IOException {
        try {
            return codec.decode(format.open(Path.of("object"), bytes));
        } catch (DamagedStore _) {
            throw BadObject.damaged(store, name, "the checksum does not match");
        } catch (UnknownFormat | LaterFormat _) {
            throw new IOException(store.describe(name) + " is of another kind, or from a later release");
        } catch (MalformedException e) {
            throw BadObject.damaged(store, name, String.valueOf(e.getMessage()));
        }
    }
}
