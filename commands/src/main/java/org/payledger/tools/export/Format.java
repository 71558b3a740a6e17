package org.payledger.tools.export;

import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kinds of file that an export can be. */
enum Format {
    CSV, JSONL, XLSX;

    /** The one that a file's name suggests. */
    static Format of(@Nullable Path file) {
        String name = String.valueOf(file).toUpperCase(Locale.ROOT);
        return Stream.of(values()).filter(format -> name.endsWith("." + format)).findFirst().orElse(CSV);
    }
}
