package org.payledger.tools.csv;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.CommandFailure;

/**
 * What a comma-separated file keeps to as programs write it. Some rows have one reading only while every row of the file
 * does, so they are refused once any row does not, wherever that stands. A second reading with the same instance refuses
 * each of them in its place.
 */
public final class Conventions {
    /** Otherwise {@code 1,250} may be one number in a row that omits its last cell. */
    final Convention fullRows = new Convention();
    /** Otherwise {@code 1.250} dinars may be over a thousand. */
    final Convention decimalPoints = new Convention();

    static final class Convention {
        private @Nullable String breach;
        private @Nullable String firstDoubt;

        /** @param doubt what is wrong with the current row if the convention does not hold */
        void relyOn(Supplier<String> doubt) {
            if (breach != null) throw new CommandFailure(doubt.get() + breach);
            if (firstDoubt == null) firstDoubt = doubt.get();
        }

        /** @param how the end of each doubt's message */
        void breakWith(Supplier<String> how) {
            if (breach != null) return;
            breach = how.get();
            if (firstDoubt != null) throw new CommandFailure(firstDoubt + breach);
        }
    }
}
