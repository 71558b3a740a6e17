/**
 * Scripted accidents, each on a small cluster of its own: restored machines, copied and swapped directories,
 * operators' force requests, revoked keys and restored backups. Random faults would almost never line these up.
 *
 * <p>A script uses only the command line, documented settings, HTTP, signals and copies of whole directories. It knows
 * nothing of what is inside them, so it holds for any implementation. Its history goes through the same checks as that of
 * a random run.
 */
package org.payledger.tools.chaos.scenario;
