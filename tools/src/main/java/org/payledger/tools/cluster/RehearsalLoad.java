package org.payledger.tools.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.tools.Main;

/**
 * The clients of a {@link Rehearsal}. They have a process of their own, or the node's compilers would spend their time
 * on the clients' code, and shape the libraries that both use to fit it. It ends when its standard input does.
 */
public final class RehearsalLoad {
    /** Short runs in turn, so that opening accounts and connections, and closing them, are compiled in too. */
    private static final String COMMON = "--shared --threads 1 --warm-up 0 --seconds 4 --customers 2000 --merchants 50";
    private static final List<String> LOADS = List.of(
            "--rate 1500 --in-flight 32 --connections 48",
            "--rate 4000 --in-flight 1000 --connections 12 --pipeline 16 --batch 500 --linger 40");

    private RehearsalLoad() {}

    static Process start(Path cluster) throws IOException {
        var builder = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1", "-Xmx96m", "-Xmn32m", "-XX:-UsePerfData", RehearsalLoad.class.getName(),
                cluster.toString());
        // The environment may name a real cluster, which must never get this load.
        builder.environment().keySet().removeIf(name -> name.startsWith("PAYLEDGER_") || name.endsWith("_OPTIONS"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true).redirectOutput(cluster.resolve("load.log").toFile()).start();
    }

    public static void main(String[] args) throws IOException {
        for (String load : LOADS) {
            String[] command = Stream.concat(Stream.of("bench", "--dir", args[0]),
                    Stream.of((COMMON + " " + load).split(" ", -1))).toArray(String[]::new);
            Thread.ofPlatform().start(() -> repeat(command));
        }
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    private static void repeat(String[] command) {
        int status = 0;
        while (status == 0)
            status = Main.run(command);
        Runtime.getRuntime().halt(status);
    }
}
