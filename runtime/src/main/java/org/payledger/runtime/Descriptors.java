package org.payledger.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The shares of this process's file descriptors that others can make it use. The rest are for storage and known peers. */
public final class Descriptors {
    private static final long ALL = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();

    public static final long FOR_CALLERS = ALL / 2;
    /** For connections to the peer port that have not yet proved themselves. */
    public static final long FOR_STRANGERS = ALL / 16;

    private Descriptors() {}
}
