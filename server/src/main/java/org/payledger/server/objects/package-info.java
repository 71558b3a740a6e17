/**
 * Places that keep named, immutable objects: a directory, or a bucket that speaks S3. Every call blocks, and any thread may make it.
 */
package org.payledger.server.objects;
