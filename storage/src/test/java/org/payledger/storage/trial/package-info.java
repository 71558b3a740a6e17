/** Benchmarks that are run by hand. docs/internals/storage.md has their commands and results. */
package org.payledger.storage.trial;
