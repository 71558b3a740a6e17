package org.payledger.tools.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Aligned columns, with numbers to the right. Rows are printed a block at a time, so a list of any length takes little
 * memory; a column may therefore widen on the way down.
 */
public final class Table {
    private static final int BLOCK_ROWS = 1_000;
    private static final Pattern NUMBER = Pattern.compile("([-+]?[0-9][0-9,.]*( [A-Z]{3})?)?");

    private final PrintWriter out;
    private final int[] widths;
    private final boolean[] numeric;
    private final List<List<String>> block = new ArrayList<>();

    Table(PrintWriter out, List<String> headers) {
        this.out = out;
        widths = headers.stream().mapToInt(String::length).toArray();
        numeric = new boolean[widths.length];
        Arrays.fill(numeric, true);
        block.add(headers.stream().map(header -> header.toUpperCase(Locale.ROOT)).toList());
    }

    public void add(List<?> row) {
        List<String> cells = row.stream().map(Output::text).toList();
        for (int i = 0; i < widths.length; i++) {
            widths[i] = Math.max(widths[i], cells.get(i).length());
            numeric[i] = numeric[i] && NUMBER.matcher(cells.get(i)).matches();
        }
        block.add(cells);
        if (block.size() >= BLOCK_ROWS) flush();
    }

    /** Prints the rows that are still held back. */
    public void flush() {
        // Standard output makes a system call for each println.
        block.forEach(row -> out.append(line(row, widths, numeric)).append(System.lineSeparator()));
        block.clear();
        Output.requireWritten(out);
    }

    static String line(List<String> cells, int[] widths, boolean[] right) {
        StringJoiner line = new StringJoiner("  ");
        for (int i = 0; i < widths.length; i++) {
            String padding = " ".repeat(Math.max(0, widths[i] - cells.get(i).length()));
            line.add(right[i] ? padding + cells.get(i) : cells.get(i) + padding);
        }
        return line.toString().stripTrailing();
    }
}
