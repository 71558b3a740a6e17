package org.payledger.tools.money;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The option that attaches the user's own fields to a write. */
final class Metadata {
    @Option(names = "--metadata", paramLabel = "NAME=VALUE", description = "A field of your own. May be repeated.")
    private List<String> given = new ArrayList<>();

    Map<String, String> fields() {
        var fields = new LinkedHashMap<String, String>();
        for (String field : given) {
            String[] parts = field.split("=", 2);
            if (parts.length < 2 || fields.put(parts[0], parts[1]) != null)
                throw new CommandFailure("--metadata " + field + ": give each NAME=VALUE once", ExitCode.USAGE);
        }
        return fields;
    }
}
