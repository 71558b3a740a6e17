package org.payledger.tools.reconcile;

/**
 * What follows if a part is read in some way. A reading is as good as the worst thing that it supposes, and a part as good
 * as its best reading.
 *
 * @param reason what was supposed, and how to check it
 */
record Verdict(Grade grade, String reason) {
    static final Verdict AGREES = new Verdict(Grade.AGREES, "");
    static final Verdict DIFFERS = new Verdict(Grade.DIFFERS, "");

    /** From best to worst. */
    enum Grade {
        AGREES, EXCUSED, UNDECIDED, DIFFERS
    }

    static Verdict excused(String reason) {
        return new Verdict(Grade.EXCUSED, reason);
    }

    /** @param remedy what would decide */
    static Verdict undecided(String doubt, String remedy) {
        return new Verdict(Grade.UNDECIDED, doubt + "; to decide, " + remedy);
    }

    /** The verdict if both must hold. */
    Verdict and(Verdict other) {
        if (grade != other.grade) return grade.compareTo(other.grade) > 0 ? this : other;
        return reason.contains(other.reason) ? this : new Verdict(grade, reason + "; and " + other.reason);
    }

    /** The verdict if either will do. Of two that are as good, the one that supposes less is given. */
    Verdict or(Verdict other) {
        if (grade != other.grade) return grade.compareTo(other.grade) < 0 ? this : other;
        return reason.length() <= other.reason.length() ? this : other;
    }
}
