package org.payledger.tools.export;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.List;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;

/**
 * Writes an XLSX workbook. Its cells have types, so an id such as {@code 007} stays text, where a spreadsheet would
 * read it from CSV as 7. Rows that do not fit on one sheet go on to another.
 */
final class WorkbookSink implements Sink {
    /** A spreadsheet keeps 15 digits of a number, so a longer amount is written as text. */
    private static final BigInteger EXACT_BELOW = BigInteger.TEN.pow(15);
    /**
     * The format reads {@code _x0041_} as A, unless its first underscore is itself written in that way. So are the two
     * characters that XML lacks and JSON does not escape.
     */
    private static final Pattern ESCAPE = Pattern
            .compile("_(?=[xX][0-9A-Fa-f]{1,4}[_\\x{FFFE}\\x{FFFF}])|[\\x{FFFE}\\x{FFFF}]");
    private static final int COLUMN_CHARACTERS = 24;
    private static final int CELL_CHARACTERS = 32_767;

    private final Workbook workbook;
    private final String name;
    private final List<String> header;
    private Worksheet sheet;
    private int sheets;
    private int nextRow;

    WorkbookSink(OutputStream out, String name, List<String> header) {
        workbook = new Workbook(out, "payledger", null);
        this.name = name;
        this.header = header;
        beginSheet();
    }

    private void beginSheet() {
        sheet = workbook.newWorksheet(++sheets == 1 ? name : name + " " + sheets);
        for (int column = 0; column < header.size(); column++)
            sheet.width(column, COLUMN_CHARACTERS);
        nextRow = 0;
        append(header);
    }

    @Override
    public synchronized void write(List<? extends Row> rows) throws IOException {
        for (Row row : rows) {
            if (nextRow == Worksheet.MAX_ROWS) {
                sheet.finish();
                beginSheet();
            }
            append(row.cells());
        }
        sheet.flush();
    }

    private void append(List<?> cells) {
        for (int column = 0; column < cells.size(); column++) {
            Object cell = cells.get(column);
            if (cell instanceof BigInteger number && number.abs().compareTo(EXACT_BELOW) < 0) {
                sheet.value(nextRow, column, number.longValueExact());
            } else {
                appendText(column, cell.toString());
            }
        }
        nextRow++;
    }

    /** Only metadata can be too long for a cell. It is the last column, so it goes on in those to its right. */
    private void appendText(int column, String text) {
        int end = Math.min(text.length(), CELL_CHARACTERS);
        while (end < text.length() && !isPlain(text.substring(end - 1, end + 1))) {
            end--;
        }
        sheet.inlineString(nextRow, column, ESCAPE.matcher(text.substring(0, end))
                .replaceAll(match -> "_x%04X_".formatted((int) match.group().charAt(0))));
        if (end < text.length()) appendText(column + 1, text.substring(end));
    }

    /** A cut must not halve a character, or leave a space at a cell's end, where it would be dropped. */
    private static boolean isPlain(String aroundCut) {
        return aroundCut.chars().noneMatch(one -> one == ' ' || Character.isSurrogate((char) one));
    }

    @Override
    public void finish() throws IOException {
        workbook.finish();
    }
}
