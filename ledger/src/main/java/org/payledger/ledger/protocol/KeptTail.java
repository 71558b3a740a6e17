package org.payledger.ledger.protocol;

import java.util.List;

/**
 * What a forced shard stores of the entries of its {@link Tail} that it kept, until its mending has checked them again.
 *
 * @param copies the shards that answered its force request through a copy
 */
public record KeptTail(long after, int entries, List<Deed> deeds, List<NewRow> rows, List<Integer> copies) {}
