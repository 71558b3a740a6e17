package org.payledger.ledger.protocol;

import java.util.List;
import org.payledger.ledger.model.Notice;

/**
 * Some of the notices that wait under a key, in order of arrival.
 *
 * @param since when the latest of all that wait under it came
 */
public record ParkedPage(String key, long since, List<Notice> notices) {}
