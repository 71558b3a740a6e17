package org.payledger.storage.lsm;

/** A key that is being looked for, with what each layer would otherwise work out again. It is reused. */
final class Probe {
    byte[] key = Bytes.NONE;
    int length;
    long hash;
    long prefix;

    Probe set(byte[] bytes, int keyLength) {
        key = bytes;
        length = keyLength;
        hash = Bytes.hash(bytes, 0, keyLength);
        prefix = Bytes.prefix(bytes, 0, keyLength);
        return this;
    }
}
