/** Benchmarks that are run by hand. journal/storage-engine.md has results. */
package org.payledger.storage.trial;
