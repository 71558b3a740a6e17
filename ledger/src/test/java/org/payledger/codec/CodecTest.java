package org.payledger.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.KeptTail;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.payments.ParkedNotices;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Header;

final class CodecTest {
    private static final List<Class<?>> STORED = List.of(Transaction.class, Sequel.class, AccountRow.class,
            AccountRow.Span.class, KeyReservation.class, KeyResult.class, Parked.class, Parcel.class, Case.class,
            Register.class, PaymentPart.class, PaymentRows.Pairs.class, PaymentRows.Stretch.class,
            ParkedNotices.Queue.class,
            Header.Stored.class, Ageing.Stored.class, SlotMap.class, Move.class, KeptTail.class);
    private static final List<Class<?>> SENT = List.of(Command.class, Query.class, Reply.class);

    private static final String CHECKS = " checks ";
    private static final String IGNORABLE = " may be ignored";

    private record Sample(long number, @Fixed long hash, int small, boolean flag, String text, Exact exact,
            List<String> list, @Nullable Long optional, AccountKind kind, Operation operation) {}

    @Property(seed = "1")
    void decodesWhatItEncodes(@ForAll long number, @ForAll int small, @ForAll boolean flag, @ForAll List<Integer> list,
            @ForAll long exact, @ForAll AccountKind kind) {
        Sample sample = new Sample(number, ~number, small, flag, "é" + small,
                Exact.valueOf(BigInteger.valueOf(exact).shiftLeft(small & 63)),
                list.stream().map(String::valueOf).toList(), flag ? null : number, kind,
                new Operation.Release(new TransactionId(3, 4, small)));
        Codec<Sample> codec = Codec.of(Sample.class);
        assertThat(codec.decode(codec.encode(sample))).isEqualTo(sample);
    }

    @Property(seed = "1")
    void exactAgreesWithBigInteger(@ForAll long high, @ForAll long low, @ForAll long otherHigh, @ForAll long otherLow) {
        Exact one = new Exact(high >> 2, low);
        Exact other = new Exact(otherHigh >> 2, otherLow);
        BigInteger big = BigInteger.valueOf(high >> 2).shiftLeft(64).add(new BigInteger(Long.toUnsignedString(low)));
        assertThat(one.toBigInteger()).isEqualTo(big);
        assertThat(Exact.valueOf(big)).isEqualTo(one);
        assertThat(one.add(other).toBigInteger()).isEqualTo(big.add(other.toBigInteger()));
        assertThat(one.subtract(other).toBigInteger()).isEqualTo(big.subtract(other.toBigInteger()));
        assertThat(one.compareTo(other)).isEqualTo(big.compareTo(other.toBigInteger()));
        assertThat(one.signum()).isEqualTo(big.signum());
        assertThat(Codec.of(Exact.class).encode(one)[0] == 2).as("the long form").isEqualTo(big.bitLength() > 62);
    }

    @Test
    void varintsOfEveryLengthAreTheSameWhateverFollowsThem() {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long value : new long[]{1L << bits, (1L << bits) - 1, -1L << bits, 0x5A3C96E1_78D24B0FL >> bits}) {
                Encoder bytewise = new Encoder(0);
                long rest = (value << 1) ^ (value >> 63);
                for (; rest >>> 7 != 0; rest >>>= 7)
                    bytewise.writeByte((int) rest | 0x80);
                bytewise.writeByte((int) rest);
                byte[] expected = bytewise.take();
                assertThat(Codec.of(Long.class).encode(value)).isEqualTo(expected);
                assertThat(Codec.of(Long.class).decode(expected)).isEqualTo(value);
                Decoder followed = new Decoder(
                        ByteBuffer.allocate(expected.length + 8).put(expected).putLong(-1).array());
                assertThat(List.of(followed.readLong(), followed.readFixed())).containsExactly(value, -1L);
            }
        }
    }

    @Test
    void textOfThreeCharactersIsItsUtf8() {
        for (String text : List.of("USD", "@_A", "usd", "U?D", "`SD", "Ué€", "€", "\0\0\0")) {
            byte[] bytes = Codec.of(String.class).encode(text);
            assertThat(bytes).isEqualTo(Codec.of(byte[].class).encode(text.getBytes(StandardCharsets.UTF_8)));
            assertThat(Codec.of(String.class).decode(bytes)).isEqualTo(text);
        }
    }

    @Test
    void anyBytesGiveAValueOrMalformed() {
        SplittableRandom random = new SplittableRandom(7);
        for (Class<?> type : Stream.concat(STORED.stream(), SENT.stream()).toList()) {
            int decoded = 0;
            for (int i = 0; i < 20_000; i++) {
                byte[] bytes = new byte[random.nextInt(60)];
                for (int at = 0; at < bytes.length; at++) {
                    bytes[at] = (byte) random.nextInt(random.nextInt(8) == 0 ? 256 : random.nextBoolean() ? 3 : 1);
                }
                decoded += survives(type, bytes) ? 1 : 0;
            }
            assertThat(decoded).as("how often the input for %s was valid", type).isLessThan(20_000);
        }
    }

    /** If this fails, data that an earlier release stored will not open: keep reading the old form, under its version. */
    @Test
    void formatsAreTheReleasedOnes() throws IOException {
        List<String> lines = formats().stream().filter(line -> !line.contains(CHECKS)).toList();
        Files.write(Path.of("target/formats.txt"), lines);
        assertThat(lines).containsAll(Files.readAllLines(Path.of("src/test/resources/formats.txt")));
    }

    /**
     * A constructor's checks run whenever an old entry or row is decoded, or made again. A tighter one would stop every
     * replica that meets an old value, and a looser one would stop the release before. So put a new rule in the API, or
     * behind {@code Header.follows}. Copy target/checks.txt only if released records accept exactly what they did.
     */
    @Test
    void constructorsAcceptWhatTheyAlwaysDid() throws IOException {
        List<String> lines = formats().stream().filter(line -> line.contains(CHECKS)).toList();
        Files.write(Path.of("target/checks.txt"), lines);
        assertThat(lines).isEqualTo(Files.readAllLines(Path.of("src/test/resources/checks.txt")));
    }

    /** Replicas of two releases would otherwise store different rows, or bind a key to different fingerprints. */
    @Test
    void nothingThatIsLoggedOrStoredIsIgnorable() {
        Set<String> lines = new TreeSet<>();
        Stream.concat(STORED.stream(), Stream.of(Command.class, Reply.class)).forEach(type -> describe(type, lines));
        assertThat(lines).noneMatch(line -> line.contains(IGNORABLE));
    }

    /** Keys are bound to these bytes, and accounts placed by these hashes, for as long as the ledger lasts. */
    @Test
    void encodingsAndHashesAreTheReleasedOnes() {
        assertThat(
                HexFormat.of().formatHex(Codec.of(Operation.class).encode(new Operation.Payment("a", "b", 100, 3, "USD",
                        Metadata.NONE))))
                .isEqualTo("01" + "0261" + "0262" + "c801" + "06" + "06555344" + "00");
        assertThat(KeyHash.of(Hashes.sha256(), "abc").digest())
                .isEqualTo(new Digest(0xba7816bf8f01cfeaL, 0x414140de5dae2223L));
        assertThat(SlotMap.slotOf("alice")).isEqualTo(721);
    }

    private static <T> boolean survives(Class<T> type, byte[] bytes) {
        Codec<T> codec = Codec.of(type);
        try {
            byte[] canonical = codec.encode(codec.read(new Decoder(bytes)));
            assertThat(codec.encode(codec.decode(canonical))).isEqualTo(canonical);
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }

    private static Set<String> formats() {
        Set<String> lines = new TreeSet<>();
        Stream.concat(STORED.stream(), SENT.stream()).forEach(type -> describe(type, lines));
        return lines;
    }

    private static String nameOf(Class<?> type) {
        return type.getTypeName().replaceAll(".*\\.", "");
    }

    private static String describe(Type type, Set<String> lines) {
        if (type instanceof ParameterizedType list)
            return "[" + describe(list.getActualTypeArguments()[0], lines) + "]";
        Class<?> raw = (Class<?>) type;
        if (raw == Exact.class) return "BigInteger"; // The name under which its encoding was released.
        String name = nameOf(raw);
        if (raw.isEnum()) {
            for (Object constant : raw.getEnumConstants()) {
                lines.add(name + " " + ((Enum<?>) constant).ordinal() + " = " + constant);
            }
        } else if (raw.isSealed()) {
            for (Class<?> member : raw.getPermittedSubclasses()) {
                // A member may hold its own kind.
                if (lines.add(name + " " + member.getAnnotation(Tag.class).value() + " = " + nameOf(member)))
                    describe(member, lines);
            }
        } else if (raw.isRecord()) {
            ConstructorChecks.of(raw).ifPresent(digest -> lines.add(name + CHECKS + digest));
            int place = 0;
            for (RecordComponent part : raw.getRecordComponents()) {
                Since since = part.getAnnotation(Since.class);
                if (since == null) continue;
                lines.add(name + " addition " + place++ + " = " + describe(part.getGenericType(), lines) + " "
                        + part.getName() + " since " + since.value() + (since.ignorable() ? IGNORABLE : ""));
            }
            Stream.of(raw.getRecordComponents()).filter(part -> part.isAnnotationPresent(Added.class))
                    .forEach(part -> lines.add(name + " + " + part.getName()));
            lines.add(name + Stream.of(raw.getRecordComponents())
                    .filter(part -> !part.isAnnotationPresent(Added.class) && !part.isAnnotationPresent(Since.class))
                    .map(part -> (part.isAnnotationPresent(Fixed.class) ? "fixed " : "")
                            + describe(part.getGenericType(), lines)
                            + (part.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "? " : " ")
                            + part.getName())
                    .collect(Collectors.joining(", ", "(", ")")));
        }
        return name;
    }
}
