package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.MergingCursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.BlockCache;
import org.payledger.storage.lsm.run.Run;

/**
 * The rows of a merge, and the sum that they should have: that of the inputs, less each row that a newer one hides. It watches the
 * inputs from outside the {@link MergingCursor}, so a row that is lost or chosen wrongly there leaves the sum wrong.
 */
final class MergedRows implements Cursor {
    private final List<Input> inputs = new ArrayList<>();
    private final Cursor merged;
    /** The row that was given last. */
    private @Nullable Row given;
    private long sum;

    /** @param firstKey lower ones are left out */
    MergedRows(List<Run> newestFirst, byte[] firstKey) {
        newestFirst.forEach(run -> inputs.add(new Input(run, firstKey)));
        merged = new MergingCursor(List.copyOf(inputs));
    }

    @Override
    public @Nullable Row next() {
        given = merged.next();
        return given;
    }

    /** Only once every row has been given. */
    long sum() {
        return sum + inputs.stream().filter(input -> input.row != null).count();
    }

    private final class Input implements Cursor {
        private final int age = inputs.size();
        private final Cursor rows;
        /** Whether its sum has to be made here, as that of a run from before the last start does. */
        private final boolean isAddedUp;
        private @Nullable Row row;

        Input(Run run, byte[] firstKey) {
            rows = run.cursor(firstKey, BlockCache.NONE);
            isAddedUp = run.sum.isEmpty() || firstKey.length > 0;
            if (!isAddedUp) sum += run.sum.orElseThrow();
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public @Nullable Row next() {
            if (row != null && row != given && isHidden(row)) sum -= row.term();
            row = rows.next();
            if (row != null && isAddedUp) sum += row.term();
            return row;
        }

        @SuppressWarnings("ReferenceEquality")
        private boolean isHidden(Row own) {
            for (int newer = 0; newer < age && given != null; newer++) {
                if (inputs.get(newer).row == given)
                    return own.compareKey(given.key, given.keyOffset, given.keyLength) == 0;
            }
            return false;
        }
    }
}
