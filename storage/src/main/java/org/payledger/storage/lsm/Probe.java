package org.payledger.storage.lsm;

/** A key that is being looked for, with what each layer would otherwise work out again. */
final class Probe {
    final byte[] key;
    final long hash;
    final long prefix;

    Probe(byte[] key) {
        this.key = key;
        hash = Bytes.hash(key, 0, key.length);
        prefix = Bytes.prefix(key, 0, key.length);
    }
}
