package org.payledger.server.audit.findings;

import java.util.List;

/**
 * The state of one node's continuous audit.
 *
 * @param lagMillis that of the replica whose audit is furthest behind
 */
public record AuditStatus(long lagMillis, List<Finding> findings) {}
