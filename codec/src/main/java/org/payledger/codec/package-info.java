/**
 * The binary form of records, on the wire and on disk. A record's declaration is its schema: components are written
 * in order, without names, so none that was released may be removed or moved. A record gains one by
 * {@link org.payledger.codec.Since}. The checks in its constructor run when it is decoded, so they are part of
 * its format too.
 */
package org.payledger.codec;
