/**
 * What a node's code may use of the machine: a {@link org.payledger.runtime.Loop} for time, chance and threads, and a
 * {@link java.nio.file.Path} for files. The server gives it real ones, and the simulation gives it faulty ones that a
 * seed replays exactly.
 */
package org.payledger.runtime;
