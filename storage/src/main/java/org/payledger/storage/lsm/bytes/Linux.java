package org.payledger.storage.lsm.bytes;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Set;

/** Links to the C library, for what Java lacks. */
public final class Linux {
    /** Callers use the constants and calling conventions of these systems. */
    public static final boolean IS_HERE = "Linux".equals(System.getProperty("os.name"))
            && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));

    private Linux() {}

    @SuppressWarnings("restricted")
    public static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
