package org.payledger.client.model;

/**
 * How much of a merchant's sales it may not spend yet. Days are UTC days.
 *
 * @param delayDays sales that are younger than this are withheld whole
 * @param reserveBps this many ten-thousandths of the other sales are withheld, while they are younger than {@code reserveDays}
 */
public record PayoutTerms(int delayDays, int reserveBps, int reserveDays) {
    public static final PayoutTerms NONE = new PayoutTerms(0, 0, 0);
}
