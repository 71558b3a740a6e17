package org.payledger.tools.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.FileFailures;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.Heading.Unit;

/**
 * A table read one row at a time, with its columns found by name. The separator may be a comma, semicolon, tab or bar.
 * Empty rows, and the case and punctuation of names, do not matter. Rows above the header are part of each amount's
 * {@link Heading}. Every problem is a {@link CommandFailure} that names the file and line. For one thread.
 *
 * <p>A file with no final line end may have been cut off in its last cell. Reading that cell is a problem, unless what it
 * holds shows that it is whole.
 */
public final class SpreadsheetCsv implements AutoCloseable {
    /** The header must lie within this many bytes of the start. */
    private static final int SAMPLE_BYTES = 1 << 17;
    private static final Pattern NOT_IN_A_NAME = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Pattern LINE = Pattern.compile("line ([0-9]+)");
    private static final Pattern SPLIT_NUMBER = Pattern
            .compile("[^\\p{L}\\d]*[\\d.]+,(\\d{2,3}|[1-9])(\\.\\d*)?[^\\p{L}\\d]*");
    private static final Pattern PADDED = Pattern.compile("\\D*0\\d.*");
    private static final String ABOVE_HEADER = "the row looks like data, but is above the header";
    private static final String MAY_BE_CUT = ". The file has no final line end, so it may have been cut off";
    private static final String FORMULA_STARTS = "=+-@\t\r'";

    /** A place in the header, or none. */
    public static final class Column {
        private final String name;
        private final int index;
        private final Heading heading;

        private Column(String name, int index, String titles) {
            heading = new Heading(titles, name);
            this.name = name;
            this.index = index;
        }

        /** Its name as the header has it, or its number if it has none. */
        public String name() {
            return name.isEmpty() ? String.valueOf(index + 1) : name;
        }

        public boolean hasName() {
            return !name.isEmpty();
        }

        /** Case and punctuation do not matter, unless a name has nothing else. */
        public boolean isNamed(String other) {
            return canonical(other).isEmpty() ? name.equals(other) : canonical(name()).equals(canonical(other));
        }

        public boolean present() {
            return index >= 0;
        }
    }

    private record Header(char separator, List<CsvRecord> sample, int row, List<String> names, long matches) {}

    private final Path file;
    private final Header header;
    private final CsvReader<CsvRecord> reader;
    private final Iterator<CsvRecord> records;
    private final FileEnd end;
    private final String titles;
    private final Conventions conventions;
    private CsvRecord row;
    private BitSet quoted = new BitSet();
    private boolean unreadable;
    /** The file ends in the current row, with no line end. */
    private boolean unended;

    /**
     * Opens a file and finds its header.
     *
     * @param required the columns that the header must have; in each, {@code |} separates names that mean the same
     */
    public static SpreadsheetCsv open(Path file, String... required) {
        return open(file, new Conventions(), required);
    }

    /** The same, for one of several readings of a file. */
    public static SpreadsheetCsv open(Path file, Conventions conventions, String... required) {
        try {
            var in = new BufferedInputStream(Files.newInputStream(file));
            try {
                return new SpreadsheetCsv(file, in, conventions, required);
            } catch (IOException | RuntimeException e) {
                in.close();
                throw e;
            }
        } catch (IOException e) {
            throw failure(file, e);
        }
    }

    private static CommandFailure failure(Path file, IOException cause) {
        return new CommandFailure(FileFailures.describe(FileFailures.of(file, cause)));
    }

    private SpreadsheetCsv(Path file, InputStream in, Conventions conventions, String[] required) throws IOException {
        this.conventions = conventions;
        this.file = file;
        in.mark(SAMPLE_BYTES);
        byte[] start = in.readNBytes(SAMPLE_BYTES);
        in.reset();
        header = Stream.of(',', ';', '\t', '|').flatMap(separator -> candidates(start, separator, required))
                .max(Comparator.comparingLong(Header::matches))
                .orElseThrow(() -> new CommandFailure(file + (new String(start, UTF_8).contains("\"")
                        ? ", line 1: the row is not valid CSV; look for a stray quote"
                        : " is empty")));
        if (header.matches < required.length) {
            throw new CommandFailure(file + " has no column " + Stream.of(required)
                    .filter(name -> find(header.names, name) < 0).map(name -> name.replace("|", " or "))
                    .collect(Collectors.joining(", and no column "))
                    + (header.matches == 0 ? ". Is it a CSV file with a header row?" : ""));
        }
        titles = header.sample.stream().limit(header.row).flatMap(title -> title.getFields().stream())
                .collect(Collectors.joining("; "));
        end = new FileEnd(in);
        reader = parser(end, header.separator);
        records = reader.iterator();
        row = records.next();
        for (int i = 0; i < header.row; i++) {
            if (isData(row.getFields(), required)) throw problem(ABOVE_HEADER);
            row = records.next();
        }
    }

    /** Sorting a file moves its header, and the rows above it would be taken for titles. */
    private boolean isData(List<String> above, String[] required) {
        if (above.stream().filter(cell -> !cell.isBlank()).count() < required.length) return false;
        long lacking = Stream.of(required).mapToInt(name -> find(header.names, name))
                .filter(index -> index >= above.size() || above.get(index).isBlank()).count();
        int currency = find(header.names, "currency");
        boolean mayBeCode = currency < 0 || currency >= above.size() || above.get(currency).strip().matches("\\D{0,3}");
        return (lacking <= 1 && mayBeCode)
                || header.sample.stream().skip(header.row + 1L).anyMatch(below -> shareACell(above, below.getFields()));
    }

    private static boolean shareACell(List<String> one, List<String> other) {
        return IntStream.range(0, Math.min(one.size(), other.size()))
                .anyMatch(i -> !one.get(i).isBlank() && one.get(i).strip().equalsIgnoreCase(other.get(i).strip()));
    }

    private static CsvReader<CsvRecord> parser(FileEnd in, char separator) {
        return CsvReader.builder().fieldSeparator(separator).detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE).missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false).trimWhitespacesAroundQuotes(true).maxBufferSize(1 << 20)
                .build(CsvRecordHandler.of(rows -> rows.fieldModifier(in)), in, UTF_8);
    }

    private static Stream<Header> candidates(byte[] start, char separator, String[] required) {
        var sample = new ArrayList<CsvRecord>();
        try {
            parser(new FileEnd(new ByteArrayInputStream(start)), separator).forEach(sample::add);
        } catch (CsvParseException _) {
            // The separator is wrong, or a later row is. The rows before it may still hold the header.
        }
        // The end of the sample may cut 1,234 to 1,23, which would pass for a decimal comma.
        if (start.length == SAMPLE_BYTES && sample.size() > 1) sample.removeLast();
        var headers = new ArrayList<Header>();
        for (int i = 0; i < Math.min(sample.size(), 100); i++) {
            List<String> names = sample.get(i).getFields().reversed().stream().dropWhile(String::isBlank)
                    .map(SpreadsheetCsv::canonical).toList().reversed();
            headers.add(new Header(separator, sample, i, names,
                    Stream.of(required).filter(name -> find(names, name) >= 0).count()));
        }
        return headers.stream();
    }

    private static String canonical(String name) {
        return NOT_IN_A_NAME.matcher(Normalizer.normalize(name, Normalizer.Form.NFKC)).replaceAll("")
                .toLowerCase(Locale.ROOT);
    }

    private static int find(List<String> names, String alternatives) {
        return Stream.of(alternatives.split("\\|")).mapToInt(name -> names.indexOf(canonical(name)))
                .filter(index -> index >= 0).findFirst().orElse(-1);
    }

    /** The column with the first of these names, separated by {@code |}, that the header has. It may be absent. */
    public Column column(String alternatives) {
        int index = find(header.names, alternatives);
        if (index < 0) return new Column(alternatives, index, "");
        String name = header.sample.get(header.row).getField(index).strip();
        if (header.names.lastIndexOf(header.names.get(index)) != index) {
            throw new CommandFailure(file + " has two columns named " + name);
        }
        return columnAt(index);
    }

    private Column columnAt(int index) {
        return new Column(header.sample.get(header.row).getField(index).strip(), index, titles);
    }

    private Stream<String> sampled(int index, long beforeLine) {
        return header.sample.stream().skip(header.row + 1L)
                .filter(record -> index < record.getFieldCount() && record.getStartingLineNumber() < beforeLine)
                .map(record -> record.getField(index));
    }

    private static char decimalMark(Stream<String> cells) {
        List<Character> marks = cells.map(Amounts::decimalMarkOf).filter(seen -> seen != Amounts.UNKNOWN).distinct()
                .toList();
        return marks.size() == 1 ? marks.getFirst() : Amounts.UNKNOWN;
    }

    /** Refuses a row above the header that has, in a column, a word that only data would. */
    public void refuseAboveHeader(Column column, Pattern word) {
        for (CsvRecord above : header.sample.subList(0, header.row)) {
            if (column.index < above.getFieldCount() && word.matcher(above.getField(column.index).strip()).matches())
                throw new CommandFailure(file + ", line " + above.getStartingLineNumber() + ": " + ABOVE_HEADER);
        }
    }

    /** The header's other columns. */
    public List<Column> columnsExcept(Column... used) {
        return IntStream.range(0, header.names.size())
                .filter(i -> Stream.of(used).noneMatch(column -> column.index == i))
                .mapToObj(this::columnAt)
                .toList();
    }

    /**
     * Moves to the next row that is not empty, and returns false at the end. After a problem it can be called again,
     * for the rows that can still be read.
     */
    public boolean next() {
        try {
            while (!unreadable && records.hasNext()) {
                row = records.next();
                quoted = end.quotedCells();
                for (int i = row.getFieldCount() - 1; i >= 0; i--) {
                    if (row.getField(i).isBlank()) continue;
                    unended = end.isWithinLine() && !records.hasNext();
                    requireWhole(i + 1);
                    return true;
                }
            }
            return false;
        } catch (CsvParseException e) {
            unreadable = true;
            Matcher line = LINE.matcher(String.valueOf(e.getMessage()));
            throw new CommandFailure(file + ", line " + (line.find() ? line.group(1) : line() + 1)
                    + ": the row is not valid CSV; look for a quote that is not closed, or a stray one"
                    + (end.isWithinLine() ? MAY_BE_CUT : ". No later row can be checked until then"));
        } catch (UncheckedIOException e) {
            unreadable = true;
            throw failure(file, Objects.requireNonNull(e.getCause()));
        }
    }

    private void requireWhole(int usedCells) {
        for (String cell : row.getFields()) {
            if (cell.indexOf('\0') >= 0) throw problem("the row has zero bytes in it, so the file is damaged");
            if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
                    && cell.lines().skip(1).anyMatch(this::looksLikeRow))
                throw problem("a quoted cell takes in the rows after it; look for a quote that is not closed");
        }
        if (usedCells > header.names.size() || hasSplitNumber()) {
            throw problem("the row has more cells than the header; a cell with '" + header.separator
                    + "' in it needs quotes");
        }
        if (row.getFieldCount() < header.names.size() && unended)
            throw atLine("the file ends in the middle of this row; if it was not cut off, end the line");
        if (row.getFieldCount() < header.sample.get(header.row).getFieldCount()) {
            conventions.fullRows.breakWith(() -> ". Or give every row as many cells as the header, which line "
                    + line() + " lacks");
        }
    }

    /** An unquoted 1,250 may have pushed only an empty cell past the header's end. */
    private boolean hasSplitNumber() {
        return header.separator == ',' && row.getFieldCount() > header.sample.get(header.row).getFieldCount()
                && IntStream.range(1, row.getFieldCount())
                        .anyMatch(i -> SPLIT_NUMBER.matcher(row.getField(i - 1) + "," + row.getField(i)).matches());
    }

    /** A line of an address has separators too, but does not repeat the row's own currency or kind in its place. */
    private boolean looksLikeRow(String line) {
        List<String> cells = List.of(line.split(Pattern.quote(String.valueOf(header.separator)), -1));
        return cells.size() > 2 && shareACell(cells, row.getFields());
    }

    /** The line on which the current row starts, from 1. */
    public long line() {
        return row.getStartingLineNumber();
    }

    /** The current row's cell, without surrounding space or {@link #asText}'s guard. Empty if there is none. */
    public String text(Column column) {
        requireEnded(column);
        return textSoFar(column);
    }

    /** Refuses the current row's cell if the file may have been cut off in it. */
    public void requireEnded(Column column) {
        if (!mayBeCut(column)) return;
        throw atLine("the file stops at " + column.name() + " \"" + textSoFar(column)
                + "\" with no line end, so that cell may have been cut off. If it is whole, open the file in a text"
                + " editor and press Enter after it; if not, get the file again");
    }

    /** Whether the file ends in this cell of the current row, with no closing quote or line end. */
    public boolean mayBeCut(Column column) {
        return unended && column.index == row.getFieldCount() - 1 && !quoted.get(column.index);
    }

    /** Like {@link #text}, for a caller that can tell a whole value from its start, as with a currency's code. */
    public String textSoFar(Column column) {
        if (column.index < 0 || column.index >= row.getFieldCount()) return "";
        String cell = row.getField(column.index).replace('\u00a0', ' ').strip();
        boolean guarded = cell.length() > 1 && cell.charAt(0) == '\'' && FORMULA_STARTS.indexOf(cell.charAt(1)) >= 0;
        return guarded ? cell.substring(1) : cell;
    }

    /** Whether the current row's amount has decimals, or names its currency, in its cell, its column's name or a title. */
    public boolean showsMajorUnits(Column column, String currency) {
        String cell = CurrencyNames.toSign(textSoFar(column), currency);
        if (cell.isEmpty()) return false;
        return unit(column, currency) == Unit.MAJOR || Amounts.hasDecimals(cell) || CurrencyNames.hasSign(cell);
    }

    /** Refuses an amount whose cell or heading may give it another unit than the currency's own two. */
    private Unit unit(Column column, String currency) {
        Unit unit = column.heading.unitOf(currency);
        String suspect = unit == Unit.UNKNOWN ? textSoFar(column) + " " + column.heading.text() : textSoFar(column);
        CurrencyNames.otherUnitIn(suspect, currency).ifPresent(sign -> {
            throw problem(quote(column) + " is not a number of " + currency + ", which is not written with " + sign
                    + "; correct the currency, or write the amount in " + currency + " without that sign");
        });
        if (unit != Unit.UNKNOWN) return unit;
        throw problem(quote(column) + " stands under a title or name that is not fully understood, and so may give it"
                + " another unit: \"" + column.heading.text()
                + "\". Check what that says of the amounts, and then leave"
                + " only the column's plain name above them");
    }

    /**
     * The current row's number, exactly, times ten to the power of {@code decimals}; null if the cell is empty. Pass 0
     * for a whole number, or a currency's exponent to turn major units into minor ones. A cut may have taken a minus
     * from its end, so call {@link #requireEnded} if one was expected.
     */
    public @Nullable Long units(Column column, String currency, int decimals) {
        Long units = unitsSoFar(column, currency, decimals);
        if (mayBeCut(column) && !Amounts.hasAllItsDigits(CurrencyNames.toSign(row.getField(column.index), currency),
                decimals, decimalMark(sampled(column.index, line())),
                sampled(column.index, line()).anyMatch(PADDED.asMatchPredicate()))) {
            requireEnded(column);
        }
        return units;
    }

    /** Like {@link #units}, for a number that only checks others. */
    public @Nullable Long unitsSoFar(Column column, String currency, int decimals) {
        String cell = CurrencyNames.toSign(textSoFar(column), currency);
        if (cell.isEmpty()) return null;
        if (Amounts.decimalMarkOf(cell) == ',')
            conventions.decimalPoints.breakWith(() -> ", since line " + line() + " has " + quote(column));
        if (unit(column, currency) == Unit.MINOR && decimals > 0)
            throw problem(quote(column) + " is in minor units by the file's title, but would be read as major units");
        requireUnsplit(column, currency);
        long units;
        try {
            units = Amounts.parse(cell, decimals, header.separator == ',');
        } catch (NumberFormatException e) {
            throw problem(quote(column) + " " + e.getMessage());
        }
        if (Amounts.isAmbiguous(cell, decimals))
            conventions.decimalPoints.relyOn(() -> aboutRow(quote(column) + " " + Amounts.twoReadings(cell)));
        return units;
    }

    /** An amount that was typed with a comma and no quotes has left its end in the next cell. */
    private void requireUnsplit(Column column, String currency) {
        int next = column.index + 1;
        if (header.separator != ',' || next >= row.getFieldCount() || quoted.get(column.index) || quoted.get(next))
            return;
        String cells = row.getField(column.index).strip() + "," + row.getField(next).strip();
        if (!Amounts.isOneAmount(CurrencyNames.toSign(cells, currency), Money.decimals(currency))) return;
        Supplier<String> doubt = () -> aboutRow(cells + " could be one number or two cells; put all of "
                + column.name + " in quotes, or save the file with tabs");
        if (!Amounts.isTwoPlainNumbers(cells)) throw new CommandFailure(doubt.get());
        conventions.fullRows.relyOn(doubt);
    }

    /** The current row's cell with its column's name, for a message. */
    public String quote(Column column) {
        return column.name + " \"" + textSoFar(column) + "\"";
    }

    /** An error about the current row, for the caller to throw. */
    public CommandFailure problem(String message) {
        return new CommandFailure(aboutRow(message));
    }

    private String aboutRow(String message) {
        return place() + message + (unended ? MAY_BE_CUT : "");
    }

    private CommandFailure atLine(String message) {
        return new CommandFailure(place() + message);
    }

    private String place() {
        return file + ", line " + line() + ": ";
    }

    /** Guards text that is to be written to a CSV file, so that a spreadsheet does not run it as a formula. */
    public static String asText(String text) {
        return !text.isEmpty() && FORMULA_STARTS.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
