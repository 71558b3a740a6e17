package org.payledger.storage.lsm.run;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.lang.management.ManagementFactory;
import java.util.Random;

/**
 * Times asking eight filters of four million keys about new keys, 64 at a time. It prints nanoseconds for one key and filter.
 *
 * <pre>java ... org.payledger.storage.lsm.run.AskFilters SCRATCH</pre>
 */
public final class AskFilters {
    public static void main(String[] arguments) throws Exception {
        Path scratch = Files.createTempDirectory(Path.of(arguments[0]), "filters");
        for (RunLayout layout : new RunLayout[]{RunLayout.bloom(1, false, 26), new RunLayout(1, false, Filter.Kind.RIBBON, 16)}) {
            int keys = 4 << 20;
            Random random = new Random(1);
            var out = new ByteArrayOutputStream();
            try (Filter.Builder builder = layout.newFilter(keys, "claims-1.run", scratch.resolve("spool"))) {
                for (long key = 0; key < keys; key++) builder.add(Long.MIN_VALUE + (key << 42), random.nextLong());
                builder.writeTo(out);
            }
            Path file = Files.write(scratch.resolve("claims-1.run"), out.toByteArray());
            Filter[] filters = new Filter[8];
            for (int i = 0; i < filters.length; i++) {
                var sums = new PageSums(out.size(), 0);
                sums.note(0, out.toByteArray(), out.size());
                var region = new Region(new RunFile(file, false, () -> {}), 0, sums, new PageCache(8));
                region.want(true);
                region.load(null);
                filters[i] = Filter.read(new RunInfo("T", "claims-1.run", 1, 1, false, 1, 0, layout.filterKind(), 20, 0, 0, 0, 0), region);
            }
            Files.delete(file);
            long[] prefixes = new long[64], hashes = new long[64], places = new long[6 * 64];
            System.out.print(layout.filterKind());
            for (int round = 0; round < 4; round++) {
                long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), passed = 0;
                for (int window = 0; window < 10_000; window++) {
                    java.util.Arrays.setAll(prefixes, _ -> random.nextLong());
                    java.util.Arrays.setAll(hashes, _ -> random.nextLong());
                    for (Filter filter : filters) passed += Long.bitCount(filter.mayHold(prefixes, hashes, 64, places));
                }
                long took = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
                if (round > 0) System.out.printf(" %d ns (%d passed)", took / (10_000 * 64 * 8), passed);
            }
            System.out.println();
        }
        Files.delete(scratch);
    }
}
