package org.payledger.tools.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.List;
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
        if (format == Format.CSV) writeCsv(Stream.of(header));
    }

    @Override
    public void write(List<? extends Row> rows) throws IOException {
        if (format == Format.CSV) {
            writeCsv(rows.stream().map(Row::cells));
        } else {
            for (Row row : rows)
                out.write(Json.MAPPER.writeValueAsString(row) + "\n");
        }
        if (out instanceof PrintWriter printer) Output.requireWritten(printer);
    }

    private void writeCsv(Stream<? extends List<?>> records) throws IOException {
        var text = new StringWriter();
        try (CsvWriter writer = CsvWriter.builder().build(text)) {
            records.forEach(cells -> writer.writeRecord(cells.stream()
                    .map(cell -> cell instanceof String words ? SpreadsheetCsv.asText(words) : cell.toString())
                    .toList()));
        }
        out.write(text.toString());
    }

    @Override
    public void finish() throws IOException {
        out.flush();
    }
}
