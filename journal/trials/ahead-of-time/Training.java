package org.payledger.tools.cluster;

import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.payledger.runtime.LowPriority;
import org.payledger.tools.Main;

/** Runs a throwaway cluster in a directory for some seconds, so that the JVM can record it. See journal/hardships.md. */
public final class Training {
    public static void main(String[] args) throws Exception {
        Main.commandLine().parseArgs("node", "--dir", args[0]);
        System.setProperty("logback.configurationFile", "logback-node.xml");
        HeapToucher.start();
        try (var threads = Executors.newCachedThreadPool()) {
            var stage = new ThrowawayCluster(Path.of(args[0]), ThrowawayCluster::freeSites, threads);
            Process load = stage.open(false, 1);
            if (load.waitFor(Long.parseLong(args[1]), TimeUnit.SECONDS)) System.out.println("LOAD ENDED");
            load.destroyForcibly();
            System.out.println("ENTRIES " + stage.entries());
            LowPriority.lowerOptimizingCompiler();
            stage.clear();
        }
        System.exit(0);
    }
}
