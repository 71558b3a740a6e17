package org.payledger.storage.lsm.bytes;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * Takes single huge pages straight from Linux. The C library aligns one by allocating twice its size, and its own header
 * in the padding then makes Linux back that too. So the stores would hold up to twice the memory that they count.
 */
public final class HugePages {
    public static final int BYTES = 2 << 20;
    private static final int READ_AND_WRITE = 0x3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long MAP_FAILED = -1;

    /** Linked on first use, and so only where they exist. */
    private static final class Calls {
        static final MethodHandle MMAP = Linux.link("mmap",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        static final MethodHandle MUNMAP = Linux.link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
        static final MethodHandle MADVISE = Linux.link("madvise",
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

        private Calls() {}
    }

    private HugePages() {}

    /** The address of a page of zeros. It has been touched, so its first user does not wait for that. */
    public static long take() {
        // The exact size comes first, since it fills the gap that a freed page has left.
        long page = map(BYTES);
        if (page % BYTES != 0) {
            unmap(page, BYTES);
            long start = map(2L * BYTES);
            page = (start + BYTES) / BYTES * BYTES;
            unmap(start, page - start);
            if (page < start + BYTES) unmap(page + BYTES, start + BYTES - page);
        }
        try {
            Calls.MADVISE.invokeExact(page, (long) BYTES, MADV_HUGEPAGE);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise", e);
        }
        Memory.slice(page, BYTES).fill((byte) 0);
        return page;
    }

    public static void free(long page) {
        unmap(page, BYTES);
    }

    private static long map(long bytes) {
        long address;
        try {
            address = (long) Calls.MMAP.invokeExact(0L, bytes, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call mmap", e);
        }
        if (address == MAP_FAILED) throw new OutOfMemoryError("the system has no memory left for the stores");
        return address;
    }

    private static void unmap(long address, long bytes) {
        try {
            Calls.MUNMAP.invokeExact(address, bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call munmap", e);
        }
    }
}
