package org.payledger.tools.csv;

import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;

/** Notes how what has been read ends, and which of its last row's cells had quotes, which the parser's rows do not tell. The file may be a pipe, and is read once. */
final class FileEnd extends FilterInputStream implements FieldModifier {
    private int last;
    private long length;
    /** In UTF-16, half of a line's end is a zero, and an odd length cuts a character. */
    private boolean wide;
    private boolean reached;
    private final BitSet quotedCells = new BitSet();

    FileEnd(InputStream in) {
        super(in);
    }

    /** Whether the whole file has been read, and has no final line end. */
    boolean isWithinLine() {
        return reached && ((last != '\n' && last != '\r') || (wide && length % 2 == 1));
    }

    BitSet quotedCells() {
        return (BitSet) quotedCells.clone();
    }

    @Override
    public String modify(long line, int index, boolean quoted, String cell) {
        quotedCells.set(index, quoted);
        return cell;
    }

    @Override
    public int read() throws IOException {
        int next = super.read();
        reached = next < 0;
        if (!reached) note(next);
        return next;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        reached = count < 0;
        for (int i = 0; i < count; i++) {
            note(buffer[offset + i]);
        }
        return count;
    }

    private void note(int next) {
        length++;
        if (next == 0) wide = true;
        else
            last = next;
    }
}
