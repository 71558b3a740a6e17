package org.payledger.tools.cli;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Prints a command's result as readable text or, with {@code --json}, as JSON. */
public final class Output {
    private static final Pattern NUMBER = Pattern.compile("([-+]?[0-9][0-9,.]*( [A-Z]{3})?)?");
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
            out().println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
        } else {
            text.run();
        }
        out().flush();
    }

    /** Prints a table, or {@code jsonValue} as JSON. */
    public void table(List<String> headers, List<? extends List<?>> rows, Object jsonValue) {
        print(jsonValue, () -> table(headers, rows));
    }

    /** Prints aligned columns, with numbers to the right. */
    public void table(List<String> headers, List<? extends List<?>> rows) {
        List<List<String>> cells = rows.stream().map(row -> row.stream().map(Output::text).toList()).toList();
        int[] widths = new int[headers.size()];
        boolean[] numeric = new boolean[headers.size()];
        for (int i = 0; i < widths.length; i++) {
            int column = i;
            widths[i] = cells.stream().mapToInt(row -> row.get(column).length())
                    .reduce(headers.get(i).length(), Math::max);
            numeric[i] = cells.stream().allMatch(row -> NUMBER.matcher(row.get(column)).matches());
        }
        line(headers.stream().map(header -> header.toUpperCase(Locale.ROOT)).toList(), widths, numeric);
        cells.forEach(row -> line(row, widths, numeric));
    }

    /** Prints each field of a record or map on a line of its own, or the whole as JSON. */
    public void fields(Object value) {
        print(value, () -> {
            JsonNode tree = Json.MAPPER.valueToTree(value);
            int[] widths = {tree.propertyNames().stream().mapToInt(String::length).max().orElse(0), 0};
            for (Map.Entry<String, JsonNode> field : tree.properties()) {
                line(List.of(text(field.getKey()), text(field.getValue())), widths, new boolean[2]);
            }
        });
    }

    private void line(List<String> cells, int[] widths, boolean[] right) {
        StringJoiner line = new StringJoiner("  ");
        for (int i = 0; i < widths.length; i++) {
            String padding = " ".repeat(Math.max(0, widths[i] - cells.get(i).length()));
            line.add(right[i] ? padding + cells.get(i) : cells.get(i) + padding);
        }
        out().println(line.toString().stripTrailing());
    }

    /** Users' text must not move the cursor or break the line, so control characters are spelled out. */
    static String text(@Nullable Object value) {
        String text = switch (value) {
            case null -> "";
            case Instant time -> Json.time(time);
            case JsonNode node -> node.isValueNode() ? node.asString("") : node.toString();
            default -> value.toString();
        };
        return CONTROL.matcher(text).replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
    }
}
