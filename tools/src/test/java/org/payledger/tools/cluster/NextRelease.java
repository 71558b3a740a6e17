package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * An imaginary next release, made by editing a few of this one's sources as docs/internals/adding-an-operation.md says. A
 * transfer gains a {@code memo}, a new rule refuses transfers of {@link #UNLUCKY}, and reports gain a hint.
 */
final class NextRelease {
    static final long UNLUCKY = 13;

    private static final String SINCE = "@org.payledger.codec.Since";
    private static final String TEXT = " @org.jspecify.annotations.Nullable String ";

    private final Path directory;
    private final List<String> sources = new ArrayList<>();

    private NextRelease(Path directory) {
        this.directory = directory;
    }

    /** Compiles the release that brings a cluster version, and returns its class path. */
    static String build(Path directory, int version) throws IOException {
        var release = new NextRelease(Files.createDirectories(directory));
        String memo = ", " + SINCE + "(" + version + ")" + TEXT + "memo)";
        release.edit("ledger", "shard/state/RuleVersion", "(V0_2, [^;]*);", "$1, NEXT;");
        release.edit("ledger", "model/Operation", "(record Transfer\\(.*?exactly)\\)([^{]*\\{)", "$1" + memo + "$2"
                + "public Transfer(String f, String t, long a, String c, Metadata m, IfShort s, Long e) { this(f, t, a, c, m, s, e, null); }");
        release.edit("ledger", "model/Cause", "(record Transfer\\(.*?upTo)\\)([^{]*\\{)",
                "$1" + memo + "$2 public Transfer(Metadata m, IfShort s, Long u) { this(m, s, u, null); }");
        release.edit("ledger", "shard/operations/Operations",
                "case Operation.Transfer operation ->(.*?new Cause.Transfer\\(.*?: null)",
                "case Operation.Transfer operation -> header.follows(RuleVersion.NEXT) && operation.amount() == "
                        + UNLUCKY
                        + " ? Reply.Refused.of(Refusal.Reason.NOT_REVERSIBLE) : $1, operation.memo()");
        release.edit("server", "api/Operations", "(only\\(\"from\", \"to\")(.*?new Operation.Transfer\\(.*?)\\);",
                "$1, \"memo\"$2, body.has(\"memo\") ? body.string(\"memo\") : null);");
        release.edit("server", "api/Documents", "(void transfer\\(.*?startObject\\(\\);)",
                "$1 if (recorded.cause() instanceof Cause.Transfer(_, _, _, String memo) && memo != null)"
                        + " json.field(\"memo\", memo);");
        release.edit("node", "cluster/NodeReport", "(record Replica\\([^{]*)\\) \\{",
                "$1, " + SINCE + "(value = " + version + ", ignorable = true)" + TEXT + "hint) {"
                        + "public Replica(int s, Phase p, long a, long d, String t, List<Integer> v, Integer f, List<Integer> b, List<Integer> u,"
                        + " Boolean w) { this(s, p, a, d, t, v, f, b, u, w, \"new\"); }");
        return release.compile();
    }

    private void edit(String module, String name, String pattern, String replacement) throws IOException {
        String root = module.equals("node") ? "server" : module;
        Path source = Path.of("..", module, "src/main/java/org/payledger", root, name + ".java");
        Matcher found = Pattern.compile(pattern, Pattern.DOTALL).matcher(Files.readString(source));
        assertThat(found.find()).as("%s has %s", source, pattern).isTrue();
        Path edited = Files.createDirectories(directory.resolve("src").resolve(name)).resolve(source.getFileName());
        sources.add(Files.writeString(edited, found.replaceFirst(replacement)).toString());
    }

    private String compile() {
        String released = System.getProperty("java.class.path");
        var arguments = new ArrayList<>(
                List.of("-proc:none", "-parameters", "-cp", released, "-d", directory.toString()));
        arguments.addAll(sources);
        var errors = new ByteArrayOutputStream();
        int status = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
        return directory + File.pathSeparator + released;
    }
}
