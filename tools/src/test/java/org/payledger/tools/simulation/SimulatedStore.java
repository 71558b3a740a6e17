package org.payledger.tools.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;

/** An object store in memory. Its objects can be shared by several views, each of which fails in its own way. */
final class SimulatedStore implements ObjectStore {
    /** What becomes of a request. */
    enum Luck {
        ANSWERED, REFUSED,
        /** It takes effect, but its caller gets a failure. */
        ANSWER_LOST,
        /** Its caller gets a failure, and a write takes effect later. */
        LATE
    }

    record Stored(byte[] bytes, long modifiedMillis) {}

    /** The date of an object that gives a read error. */
    private static final long ON_A_BAD_SECTOR = -1;
    /** The date of an object in a storage class that must be thawed. */
    private static final long COLD = -2;

    final NavigableMap<String, Stored> objects;

    private final LongSupplier dateMillis;
    private final Supplier<Luck> luck;
    private final Consumer<Runnable> later;

    /** An empty store that never fails. */
    SimulatedStore(LongSupplier dateMillis) {
        this(new TreeMap<>(), dateMillis, () -> Luck.ANSWERED, Runnable::run);
    }

    private SimulatedStore(NavigableMap<String, Stored> objects, LongSupplier dateMillis, Supplier<Luck> luck,
            Consumer<Runnable> later) {
        this.objects = objects;
        this.dateMillis = dateMillis;
        this.luck = luck;
        this.later = later;
    }

    SimulatedStore failing(Supplier<Luck> how, Consumer<Runnable> delay) {
        return new SimulatedStore(objects, dateMillis, how, delay);
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        return write(name, () -> objects.putIfAbsent(name, new Stored(bytes.clone(), dateMillis.getAsLong())) == null);
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        write(name, () -> objects.put(name, new Stored(bytes, dateMillis.getAsLong())) == null);
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        ask(name);
        Stored object = objects.get(name);
        if (object == null) throw BadObject.missing(this, name);
        if (object.modifiedMillis == ON_A_BAD_SECTOR) throw new IOException(describe(name) + ": Input/output error");
        if (object.modifiedMillis == COLD) throw BadObject.damaged(this, name, "it must be thawed");
        return Arrays.copyOfRange(object.bytes, (int) Math.min(from, object.bytes.length),
                (int) Math.min(from + mostBytes, object.bytes.length));
    }

    @Override
    public void download(String name, Path file) throws IOException {
        Files.write(file, read(name));
    }

    @Override
    public List<Listed> list(String folder, String after, String before) throws IOException {
        ask(folder);
        return objects.subMap(folder, folder + Character.MAX_VALUE).entrySet().stream().map(object -> {
            String name = object.getKey().substring(folder.length());
            return name.contains("/")
                    ? new Listed(name.substring(0, name.indexOf('/') + 1), 0, 0)
                    : new Listed(name, object.getValue().bytes.length, object.getValue().modifiedMillis,
                            object.getValue().modifiedMillis == COLD);
        }).filter(each -> each.name().compareTo(after) > 0 && (before.isEmpty() || each.name().compareTo(before) < 0))
                .distinct().toList();
    }

    @Override
    public void delete(String name) throws IOException {
        write(name, () -> objects.remove(name) != null);
    }

    @Override
    public String describe(String name) {
        return "simulated:" + name;
    }

    List<String> namesWith(String part) {
        return objects.keySet().stream().filter(name -> name.contains(part)).toList();
    }

    /** The first copy of each chunk of log. */
    List<String> chunks() {
        return namesWith("/log/").stream().filter(name -> name.contains("/shard-")).toList();
    }

    /** An object, and its spare if it has one. */
    List<String> copiesOf(String name) {
        String first = name.replace("/spare-", "/shard-");
        return Stream.of(first, Eras.spareOf(first)).distinct().filter(objects::containsKey).toList();
    }

    /** It gives a read error until it is written again. */
    void spoilSectorOf(String name) {
        objects.put(name, new Stored(Objects.requireNonNull(objects.get(name)).bytes, ON_A_BAD_SECTOR));
    }

    void moveToColdStorage(String name) {
        objects.put(name, new Stored(Objects.requireNonNull(objects.get(name)).bytes, COLD));
    }

    void flipBit(String name, RandomGenerator random) {
        byte[] bytes = Objects.requireNonNull(objects.get(name)).bytes;
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    }

    private void ask(String name) throws IOException {
        if (luck.get() != Luck.ANSWERED) throw timeout(name);
    }

    private boolean write(String name, BooleanSupplier effect) throws IOException {
        Luck met = luck.get();
        if (met == Luck.ANSWERED) return effect.getAsBoolean();
        Runnable unheard = () -> {
            boolean _ = effect.getAsBoolean();
        };
        if (met == Luck.ANSWER_LOST) unheard.run();
        if (met == Luck.LATE) later.accept(unheard);
        throw timeout(name);
    }

    private IOException timeout(String name) {
        return new IOException(describe(name) + ": timed out");
    }
}
