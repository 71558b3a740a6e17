/** Durable file operations, and the small sealed files that describe a directory. */
package org.payledger.storage.files;
