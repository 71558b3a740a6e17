package org.payledger.tools.cli;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/** Prints a command's result as readable text or, with {@code --json}, as JSON. */
public final class Output {
    /** A list may fail while it is being written, and must not then be made to look whole. */
    private static final ObjectWriter JSON = Json.MAPPER.writerWithDefaultPrettyPrinter()
            .without(StreamWriteFeature.AUTO_CLOSE_TARGET).without(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .without(SerializationFeature.WRAP_EXCEPTIONS);
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202a-\\u202e\\u2066-\\u2069]");

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean json;

    public boolean json() {
        return json;
    }

    public PrintWriter out() {
        return command.commandLine().getOut();
    }

    public PrintWriter err() {
        return command.commandLine().getErr();
    }

    /** Prints {@code value} as JSON, or else runs {@code text}. Records' fields are written in snake case. */
    public void print(Object value, Runnable text) {
        if (json) {
            JSON.writeValue(out(), value);
            out().println();
        } else {
            text.run();
        }
        requireWritten(out());
    }

    /** Flushes, and fails if anything was lost, as on a full disk. A {@link PrintWriter} would keep that to itself. */
    public static void requireWritten(PrintWriter out) {
        if (out.checkError()) throw new CommandFailure("cannot write to standard output");
    }

    /** Prints a table, or {@code jsonValue} as JSON. */
    public void table(List<String> headers, List<? extends List<?>> rows, Object jsonValue) {
        print(jsonValue, () -> table(headers, rows));
    }

    /** Prints aligned columns, with numbers to the right. */
    public void table(List<String> headers, List<? extends List<?>> rows) {
        Table table = table(headers);
        rows.forEach(table::add);
        table.flush();
    }

    /** Begins a table, which the caller must flush. */
    public Table table(List<String> headers) {
        return new Table(out(), headers);
    }

    /** Prints a list of any length as it is read, as a table or as JSON. */
    public <T> void list(List<String> headers, Iterable<T> items, Function<T, List<?>> row) {
        print(items.iterator(), () -> {
            Table table = table(headers);
            items.forEach(item -> table.add(row.apply(item)));
            table.flush();
        });
    }

    /** Prints each field of a record or map on a line of its own, or the whole as JSON. */
    public void fields(Object value) {
        print(value, () -> {
            JsonNode tree = Json.MAPPER.valueToTree(value);
            int[] widths = {tree.propertyNames().stream().mapToInt(String::length).max().orElse(0), 0};
            for (Map.Entry<String, JsonNode> field : tree.properties()) {
                out().println(
                        Table.line(List.of(text(field.getKey()), text(field.getValue())), widths, new boolean[2]));
            }
        });
    }

    /** Users' text must not move the cursor or break the line, so control characters are spelled out. */
    public static String text(@Nullable Object value) {
        String text = switch (value) {
            case null -> "";
            case Instant time -> Json.time(time);
            case JsonNode node -> node.isValueNode() ? node.asString("") : node.toString();
            default -> value.toString();
        };
        if (text.chars().allMatch(next -> next >= ' ' && next <= '~')) return text;
        return CONTROL.matcher(text).replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
    }
}
