package org.payledger.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one stream has not answered. A caller adds one without a lock. They are then kept by packet, so a call
 * needs no entry in a map and no clock of its own: its id is its packet's number and its place there.
 */
final class Attempts {
    static final int MOST_IN_PACKET = 400;
    private static final int IDS_IN_PACKET = 1000;
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** No more is written while the node has yet to reach so much. The {@link Window} counts only calls, which may be large. */
    private static final int MOST_UNREACHED_BYTES = 1 << 20;

    /**
     * An attempt that has left the table.
     *
     * @param superseded a later attempt has taken over, so only a verdict on this one still counts
     */
    record Attempt(Errand errand, boolean superseded, long writtenNanos) {
        void settle(Reply reply) {
            boolean refused = !reply.succeeded() && errand.isRefusal(reply);
            if (superseded) errand.call.conclude(reply, refused);
            else
                errand.settle(reply, refused);
        }
    }

    /**
     * The calls to write, whose ids count up from the first. Those that are null are no longer wanted.
     *
     * @param last whether no other packet waits
     */
    record Lines(long firstId, @Nullable Errand[] errands, boolean last) {}

    record Superseded(List<Errand> written, List<Errand> unwritten) {}

    private static final class Packet {
        final long number;
        final long madeNanos = System.nanoTime();
        final ArrayList<@Nullable Errand> errands = new ArrayList<>();
        final BitSet superseded = new BitSet(0);
        int left;
        int bytes;
        boolean written;
        long writtenNanos;
        /** When the node was first known to have read it. */
        long reachedNanos;
        boolean watched;

        Packet(long number) {
            this.number = number;
        }
    }

    /** The calls that are in no packet yet, as a chain from the latest. */
    private final AtomicReference<@Nullable Errand> arrivals = new AtomicReference<>();
    private final Map<Long, Packet> packets = new LinkedHashMap<>();
    private final ArrayDeque<Packet> unwritten = new ArrayDeque<>();
    /** The written packets that may still lie in a socket, as nothing in them or after them has been answered. */
    private final ArrayDeque<Packet> unreached = new ArrayDeque<>();
    private final ArrayDeque<Errand> inOrder = new ArrayDeque<>();
    /** Answers come in runs from one packet. */
    private Packet lastAnswered = new Packet(0);
    private long lastNumber;
    private long lastReached;
    private int unreachedBytes;
    private volatile int packed;
    private volatile int packedBytes;
    private volatile int stuck;
    private volatile long busySinceNanos = System.nanoTime();

    /** Adds a call, and returns about how many are now in no packet. */
    int add(Errand errand) {
        while (true) {
            Errand latest = arrivals.get();
            int place = latest == null ? 1 : latest.place + 1;
            errand.earlier = latest;
            errand.place = place;
            if (arrivals.compareAndSet(latest, errand)) return place;
        }
    }

    int count() {
        return packed + arriving();
    }

    private int arriving() {
        Errand latest = arrivals.get();
        return latest == null ? 0 : latest.place;
    }

    /** How many were written over a second ago. They may wait for one shard, and must not keep all others from a turn. */
    int stuck() {
        return stuck;
    }

    /** The size of the calls that are in packets. */
    int bytes() {
        return packedBytes;
    }

    /** When it was last given a call while it had none. */
    long busySinceNanos() {
        return busySinceNanos;
    }

    synchronized boolean hasUnwritten() {
        return !unwritten.isEmpty() || arrivals.get() != null;
    }

    synchronized boolean mayWrite() {
        return unreachedBytes < MOST_UNREACHED_BYTES;
    }

    synchronized boolean hasFullPacket() {
        return unwritten.size() > 1 || arriving() >= MOST_IN_PACKET;
    }

    /** Takes the next packet to write, if there is one and no more bytes than these are unanswered. */
    synchronized @Nullable Lines nextPacket(long nowNanos, int mostBytes) {
        pack();
        Packet packet = packedBytes > mostBytes || !mayWrite() ? null : unwritten.poll();
        if (packet == null) return null;
        packet.written = true;
        packet.writtenNanos = nowNanos;
        for (int i = 0; i < packet.errands.size(); i++) {
            Errand errand = packet.errands.get(i);
            if (errand != null && (packet.superseded.get(i) || errand.call.hasEnded())) remove(packet, i, errand);
        }
        if (packet.left == 0) {
            packets.remove(packet.number);
        } else {
            unreached.add(packet);
            unreachedBytes += packet.bytes;
        }
        return new Lines(packet.number * IDS_IN_PACKET, packet.errands.toArray(new Errand[0]), unwritten.isEmpty());
    }

    /** Removes the attempt that an answer is for, unless it has been given up. */
    synchronized @Nullable Attempt take(long id) {
        Packet packet = lastAnswered.number == id / IDS_IN_PACKET ? lastAnswered : packets.get(id / IDS_IN_PACKET);
        int place = (int) (id % IDS_IN_PACKET);
        if (packet == null || !packet.written || place < 0 || place >= packet.errands.size()) return null;
        lastAnswered = packet;
        if (packet.number > lastReached) reach(packet.number);
        Errand errand = packet.errands.get(place);
        if (errand == null) return null;
        Attempt attempt = remove(packet, place, errand);
        if (packet.left == 0) packets.remove(packet.number);
        return attempt;
    }

    private void reach(long number) {
        lastReached = number;
        long nowNanos = System.nanoTime();
        while (!unreached.isEmpty() && unreached.getFirst().number <= number) {
            unreachedBytes -= unreached.getFirst().bytes;
            unreached.removeFirst().reachedNanos = nowNanos;
        }
    }

    /** Removes every attempt. */
    synchronized List<Attempt> takeAll() {
        pack();
        unwritten.clear();
        return takeIf(packet -> true, (packet, errand) -> true);
    }

    /**
     * Removes the attempts that have had their time, and has the deadline watched of each call that has waited a while. An
     * attempt's time begins when the node reaches it. Until then it only stands in line, and a resend would lengthen that.
     */
    synchronized List<Attempt> takeLate(Transport transport) {
        pack();
        long nowNanos = System.nanoTime();
        for (Packet packet : packets.values()) {
            if (nowNanos - packet.madeNanos < Deadlines.UNWATCHED_NANOS) break;
            if (packet.watched) continue;
            packet.watched = true;
            for (Errand errand : packet.errands) {
                if (errand != null) errand.call.watchDeadline();
            }
        }
        List<Attempt> late = takeIf(
                packet -> packet.number <= lastReached && nowNanos - packet.reachedNanos >= transport.attemptNanos(0),
                (packet, errand) -> nowNanos - packet.reachedNanos >= transport
                        .attemptNanos(errand.call.unsettledAttempts()));
        stuck = packets.values().stream()
                .takeWhile(packet -> packet.written && nowNanos - packet.writtenNanos >= STUCK_NANOS)
                .mapToInt(packet -> packet.left).sum();
        return late;
    }

    /**
     * Gives up calls that it has not given up before, for another node to try: all that are unwritten, and at most this many
     * others. Their answers here still count.
     */
    synchronized Superseded supersede(int mostWritten) {
        pack();
        var errands = new Superseded(new ArrayList<>(), new ArrayList<>());
        for (Packet packet : packets.values()) {
            for (int i = 0; i < packet.errands.size(); i++) {
                if (packet.written && errands.written().size() == mostWritten) break;
                Errand errand = packet.errands.get(i);
                if (errand == null || packet.superseded.get(i) || !errand.mayBeCopied()) continue;
                (packet.written ? errands.written() : errands.unwritten()).add(errand);
                packet.superseded.set(i);
            }
        }
        return errands;
    }

    /** Gives up only the oldest written call that still counts, if it has at most this size. */
    synchronized @Nullable Errand supersedeOldest(int mostBytes) {
        for (Packet packet : packets.values()) {
            for (int i = 0; packet.written && i < packet.errands.size(); i++) {
                Errand errand = packet.errands.get(i);
                if (errand == null || packet.superseded.get(i) || errand.call.hasEnded()) continue;
                if (errand.size > mostBytes) return null;
                packet.superseded.set(i);
                return errand;
            }
        }
        return null;
    }

    /** Looks at the packets from the oldest, until one is not {@code due}. */
    private List<Attempt> takeIf(Predicate<Packet> due, BiPredicate<Packet, Errand> wanted) {
        List<Attempt> taken = new ArrayList<>();
        for (Iterator<Packet> oldest = packets.values().iterator(); oldest.hasNext();) {
            Packet packet = oldest.next();
            if (!due.test(packet)) break;
            for (int i = 0; i < packet.errands.size(); i++) {
                Errand errand = packet.errands.get(i);
                if (errand != null && wanted.test(packet, errand)) taken.add(remove(packet, i, errand));
            }
            if (packet.left == 0) oldest.remove();
        }
        return taken;
    }

    private Attempt remove(Packet packet, int place, Errand errand) {
        packet.errands.set(place, null);
        packet.left--;
        count(-1, -errand.size);
        return new Attempt(errand, packet.superseded.get(place), packet.writtenNanos);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock writes them.
    private void count(int calls, int bytes) {
        packed += calls;
        packedBytes += bytes;
    }

    /** Puts the calls that have arrived into packets. */
    private void pack() {
        for (Errand errand = arrivals.getAndSet(null); errand != null;) {
            inOrder.addFirst(errand);
            Errand earlier = errand.earlier;
            errand.earlier = null;
            errand = earlier;
        }
        if (inOrder.isEmpty()) return;
        if (packed == 0) busySinceNanos = System.nanoTime();
        int calls = inOrder.size();
        int bytes = 0;
        for (Errand errand = inOrder.poll(); errand != null; errand = inOrder.poll()) {
            Packet packet = unwritten.peekLast();
            if (packet == null || packet.errands.size() == MOST_IN_PACKET) {
                packet = new Packet(++lastNumber);
                packet.errands.ensureCapacity(Math.min(MOST_IN_PACKET, inOrder.size() + 1));
                packets.put(packet.number, packet);
                unwritten.add(packet);
            }
            packet.errands.add(errand);
            packet.left++;
            packet.watched = false;
            packet.bytes += errand.size;
            bytes += errand.size;
        }
        count(calls, bytes);
    }
}
