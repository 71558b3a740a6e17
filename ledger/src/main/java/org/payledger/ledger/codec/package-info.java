/**
 * The binary form of records, on the wire and on disk. A record's declaration is its schema: components are written
 * in order, without names, so adding, removing or reordering one changes the format and needs a new format version.
 */
package org.payledger.ledger.codec;
