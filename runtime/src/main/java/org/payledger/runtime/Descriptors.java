package org.payledger.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;

/** The shares of this process's file descriptors that others can make it use. The rest are for storage and known peers. */
public final class Descriptors {
    /** Each jar keeps one open, whatever the limit. */
    private static final int JARS = System.getProperty("java.class.path").split(File.pathSeparator, -1).length;
    private static final long ALL = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount() - JARS;

    public static final long FOR_CALLERS = ALL / 2;
    /** For connections to the peer port that have not yet proved themselves. */
    public static final long FOR_STRANGERS = ALL / 16;

    private Descriptors() {}
}
