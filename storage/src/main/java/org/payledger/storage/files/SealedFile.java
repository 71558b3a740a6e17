package org.payledger.storage.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;

/**
 * One kind of small file that is written whole: a magic number, a version, a body and a CRC-32C of all three. The
 * checksum is tested first, so a flipped bit in the version reads as damage and not as a later release.
 *
 * @param oldestVersion the first version whose body reads as that of the present one
 */
public record SealedFile(int magic, int oldestVersion, int version) {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    public SealedFile(int magic, int version) {
        this(magic, version, version);
    }

    /** Replaces the file atomically and durably. */
    public void write(Path file, byte[] body) throws IOException {
        Disk.replace(file, seal(body));
    }

    /** The bytes of such a file. */
    public byte[] seal(byte[] body) {
        ByteBuffer sealed = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
        sealed.putInt(magic).putInt(version).put(body);
        sealed.putInt(checksum(sealed.array(), sealed.position()));
        return sealed.array();
    }

    /** Returns the body. */
    public byte[] read(Path file) throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            throw new DamagedStore(file, "the file is missing");
        } catch (IOException e) {
            // A file that cannot be opened is named by its own exception.
            throw e instanceof FileSystemException ? e : new UnreadableFile(file, 0, Long.MAX_VALUE, e);
        }
        return open(file, bytes);
    }

    /** Returns the body of a file that has been read. */
    public byte[] open(Path file, byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        ByteBuffer sealed = ByteBuffer.wrap(bytes);
        if (end < HEADER_BYTES || sealed.getInt(end) != checksum(bytes, end)) {
            throw new DamagedStore(file, "the checksum does not match");
        }
        if (sealed.getInt() != magic) throw new UnknownFormat(file, "another kind of format");
        int found = sealed.getInt();
        if (found < oldestVersion || found > version) throw new UnknownFormat(file, "format version " + found);
        return Arrays.copyOfRange(bytes, HEADER_BYTES, end);
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
