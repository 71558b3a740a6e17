package org.payledger.tools.csv;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Notes how what has been read ends, which the CSV parser does not tell. The file may be a pipe, and is read once. */
final class LastByteStream extends FilterInputStream {
    private int last;

    LastByteStream(InputStream in) {
        super(in);
    }

    boolean endsLine() {
        return last == '\n' || last == '\r';
    }

    @Override
    public int read() throws IOException {
        int next = super.read();
        if (next > 0) last = next;
        return next;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        // In UTF-16, half of a line's end is a zero.
        for (int i = Math.max(0, count - 2); i < count; i++) {
            if (buffer[offset + i] != 0) last = buffer[offset + i];
        }
        return count;
    }
}
