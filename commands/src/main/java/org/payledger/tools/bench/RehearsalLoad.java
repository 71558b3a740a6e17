package org.payledger.tools.bench;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * The clients of a node's rehearsal. They have a process of their own, or the node's compilers would spend their time
 * on the clients' code, and shape the libraries that both use to fit it. It ends when its standard input does.
 */
public final class RehearsalLoad {
    /** Short runs in turn, so that opening accounts and connections, and closing them, are compiled in too. */
    private static final String COMMON = "--shared --threads 1 --warm-up 0 --seconds 4 --customers 2000 --merchants 50";
    private static final List<String> LOADS = List.of(
            "--rate 1500 --in-flight 32 --connections 48",
            "--rate 500 --in-flight 32 --http2",
            "--rate 1500 --in-flight 200 --client",
            "--rate 4000 --in-flight 1000 --connections 12 --pipeline 16 --batch 500 --linger 40");

    private RehearsalLoad() {}

    public static void main(String[] args) throws IOException {
        for (String load : LOADS) {
            String[] command = Stream.concat(Stream.of("--dir", args[0]),
                    Stream.of((COMMON + " " + load).split(" ", -1))).toArray(String[]::new);
            Thread.ofPlatform().start(() -> repeat(command));
        }
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    private static void repeat(String[] command) {
        int status = 0;
        while (status == 0)
            status = new CommandLine(new BenchCommand()).setExpandAtFiles(false).execute(command);
        Runtime.getRuntime().halt(status);
    }
}
