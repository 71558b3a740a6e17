/**
 * Reads the files that 0.3.0 and earlier releases wrote. It converts their records and applies nothing, since a lone
 * replica cannot know how much of its log is committed.
 */
package org.payledger.consensus.migration;
