package org.payledger.tools.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.client.Json;
import org.payledger.tools.cli.Output;
import org.payledger.tools.csv.SpreadsheetCsv;

/** Writes CSV or JSON Lines. */
final class TextSink implements Sink {
    private final Writer out;
    private final Format format;

    TextSink(Writer out, Format format, List<String> header) throws IOException {
        this.out = out;
        this.format = format;
        if (format == Format.CSV) out.write(csv(Stream.of(header)));
    }

    @Override
    public void write(List<? extends Row> rows) throws IOException {
        String text = format == Format.CSV
                ? csv(rows.stream().map(Row::cells))
                : rows.stream().map(row -> Json.MAPPER.writeValueAsString(row) + "\n").collect(Collectors.joining());
        synchronized (this) {
            out.write(text);
            if (out instanceof PrintWriter printer) Output.requireWritten(printer);
        }
    }

    private static String csv(Stream<? extends List<?>> records) throws IOException {
        var text = new StringWriter();
        try (CsvWriter writer = CsvWriter.builder().build(text)) {
            records.forEach(cells -> writer.writeRecord(cells.stream()
                    .map(cell -> cell instanceof String words ? SpreadsheetCsv.asText(words) : cell.toString())
                    .toList()));
        }
        return text.toString();
    }

    @Override
    public void finish() throws IOException {
        out.flush();
    }
}
