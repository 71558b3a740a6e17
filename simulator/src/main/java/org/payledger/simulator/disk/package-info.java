/**
 * A {@code java.nio} file system that promises no more than POSIX does. A file's bytes are durable only once it has been
 * synced, and a name only once its directory has. A power loss keeps, drops or tears the rest.
 */
package org.payledger.simulator.disk;
