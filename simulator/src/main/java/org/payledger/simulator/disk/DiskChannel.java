package org.payledger.simulator.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** An open file or directory on a simulated disk. */
final class DiskChannel extends FileChannel {
    private final SimulatedDisk disk;
    /** The same for all uses of the disk, so that a program with threads of its own can run on it. */
    private final Object lock;
    private final Path path;
    private final Inode inode;
    private final boolean syncsEachWrite;
    private long position;

    DiskChannel(SimulatedDisk disk, Path path, Inode inode, boolean syncsEachWrite) {
        this.disk = disk;
        lock = disk.fileSystem().provider();
        this.path = path;
        this.inode = inode;
        this.syncsEachWrite = syncsEachWrite;
    }

    @Override
    public int read(ByteBuffer into, long offset) throws IOException {
        synchronized (lock) {
            disk.beforeReadingBytes(file().badByte >= offset && file().badByte < offset + into.remaining());
            return file().read(into, Math.toIntExact(offset));
        }
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        int read = read(into, position);
        position += Math.max(0, read);
        return read;
    }

    @Override
    public int write(ByteBuffer from, long offset) throws IOException {
        synchronized (lock) {
            int length = from.remaining();
            disk.beforeChange(Change.WRITE, path, offset + length > size());
            file().write(from, Math.toIntExact(offset));
            file().changedAt = disk.nextChange();
            if (syncsEachWrite) force(false);
            return length;
        }
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
        int written = write(from, position);
        position += written;
        return written;
    }

    @Override
    public long write(ByteBuffer[] from, int offset, int length) throws IOException {
        long written = 0;
        for (int i = offset; i < offset + length; i++)
            written += write(from[i]);
        return written;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        synchronized (lock) {
            if (!isOpen()) throw new ClosedChannelException();
            try {
                if (!disk.beforeChange(Change.SYNC, path, false)) return;
            } catch (IOException e) {
                if (inode instanceof Inode.File file) file.failSync();
                throw e;
            }
            switch (inode) {
                case Inode.File file -> file.sync();
                case Inode.Directory directory -> disk.names.sync(directory);
            }
        }
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        synchronized (lock) {
            if (size < size()) {
                disk.beforeChange(Change.WRITE, path, false);
                file().resize((int) size);
                file().changedAt = disk.nextChange();
            }
            position = Math.min(position, size);
            return this;
        }
    }

    @Override
    public long size() throws IOException {
        synchronized (lock) {
            return file().size();
        }
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public FileChannel position(long next) {
        position = next;
        return this;
    }

    @Override
    protected void implCloseChannel() {}

    @Override
    public long read(ByteBuffer[] into, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long offset, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long offset, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long offset, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    private Inode.File file() throws IOException {
        if (!isOpen()) throw new ClosedChannelException();
        if (inode instanceof Inode.File file) return file;
        throw new FileSystemException(path.toString(), null, "Is a directory");
    }
}
