/**
 * Places that keep named, immutable objects: a directory, or a bucket that speaks S3. Every call blocks, and any thread may make it.
 * {@link org.payledger.server.objects.Location} opens each behind one layer, which has the deadlines and retries.
 */
package org.payledger.server.objects;
