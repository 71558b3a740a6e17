package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.files.Disk;

/** The lock on a bucket, for which a directory stands in, under a key that may not delete. */
class BackupLockTest {
    @TempDir
    Path root;

    @Test
    void itIsReleasedAtOnce() throws IOException {
        try (Vault first = vault(); Vault second = vault()) {
            try (var _ = first.lock()) {
                assertThatThrownBy(second::lock).hasMessageContaining("another backup is writing");
            }
            try (var _ = second.lock()) {
                second.requireLock();
                assertThat(Disk.list(root.resolve("payledger-locks"))).hasSize(2);
            }
        }
    }

    @Test
    void anExpiredOneIsTakenAndItsHolderLearnsThat() throws IOException {
        try (Vault first = vault(); Vault second = vault(); var _ = first.lock()) {
            Files.setLastModifiedTime(Disk.list(root.resolve("payledger-locks")).getFirst(), FileTime.fromMillis(0));
            try (var _ = second.lock()) {
                assertThatThrownBy(first::requireLock).hasMessageContaining("has taken its lock");
            }
        }
    }

    private Vault vault() {
        ObjectStore store = Location.of(root).open();
        return new BucketVault(Location.of(root), (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(),
                new Class<?>[]{ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("delete")) throw new IOException("AccessDenied");
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
