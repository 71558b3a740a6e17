package org.payledger.tools.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.client.Json;

/** How rows become text. */
enum Format {
    CSV, JSONL;

    String header(List<String> names) {
        return this == CSV ? csv(Stream.of(names)) : "";
    }

    String lines(List<? extends Row> rows) {
        return this == CSV
                ? csv(rows.stream().map(Row::cells))
                : rows.stream().map(row -> Json.MAPPER.writeValueAsString(row) + "\n").collect(Collectors.joining());
    }

    private static String csv(Stream<List<String>> records) {
        var text = new StringWriter();
        try (CsvWriter writer = CsvWriter.builder().build(text)) {
            records.forEach(writer::writeRecord);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
