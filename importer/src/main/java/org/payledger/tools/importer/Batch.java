package org.payledger.tools.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lines that follow one another in a file: any records, then any checks of balances, and then perhaps an {@code end}. */
final class Batch {
    record Balance(long line, String account, long amount) {}

    record End(long line, long records) {}

    final List<OldRecord> records = new ArrayList<>();
    /** The built-in accounts that its records may post to. */
    final SortedSet<String> builtIns = new TreeSet<>();
    final List<Balance> balances = new ArrayList<>();
    @Nullable
    End end;
}
