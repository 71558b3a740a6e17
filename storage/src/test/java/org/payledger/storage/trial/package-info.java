/** Benchmarks that are run by hand. docs/storage.md has their commands and results. */
package org.payledger.storage.trial;
