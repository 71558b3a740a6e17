package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Applicant;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.calls.Unavailable.Trouble;
import org.payledger.runtime.Loop;

/**
 * Keeps the writes for a shard in {@link Trouble} from taking the room that other shards' writes need. <b>A request is refused before its
 * first step or not at all.</b> It takes <b>places</b> in the bulkhead of each shard that it needs, and holds them until it ends.
 *
 * <p>Places are limited only while the shard is in trouble. Its bulkhead then has a short line, in which the oldest request goes first and
 * the youngest is refused. A retry has the age of its first attempt, so none starves. It belongs to one loop.
 */
final class Bulkheads {
    /** What all slow shards share. With their lines, that is about half of the least room of a lane. */
    static final int SHARED_PLACES = 512;
    /** They share what has ended in about this time, if that is more. A lane has room for four times as much. */
    private static final double HORIZON_NANOS = (double) MILLISECONDS.toNanos(75);
    static final int LEAST_PLACES = 48;
    /** A request takes a place for each so many bytes, which is about the size of a payment. */
    private static final int PLACE_BYTES = 64;
    static final long WAIT_NANOS = MILLISECONDS.toNanos(1000);
    /** The age of a request that fails with no age known. Its retry so goes before work that has not begun. */
    private static final long BEGUN_NANOS = MILLISECONDS.toNanos(Replicas.DEADLINE_MILLIS);

    private final Loop loop;
    private final Seniority seniority;
    private final List<Bulkhead> byShard = new ArrayList<>();
    private double endedLately;
    private long tendedNanos;
    private long arrivals;

    Bulkheads(Loop loop, Seniority seniority) {
        this.loop = loop;
        this.seniority = seniority;
        tendedNanos = loop.nanoTime();
    }

    /** See {@link org.payledger.ledger.gateway.calls.ShardPort#admit}. */
    Applicant.@Nullable Ticket admit(int shard, int other, int bytes, Applicant applicant) {
        var request = new Request(of(shard), of(other), Math.max(1, bytes / PLACE_BYTES), applicant);
        Bulkhead closed = !request.first.isOpen() ? request.first : !request.second.isOpen() ? request.second : null;
        if (closed == null) {
            request.takePlaces();
            return request;
        }
        long now = loop.nanoTime();
        request.isNoted = true;
        closed.lineUp(new Waiter(request, seniority.note(applicant.identity(), now, now), ++arrivals, now, false));
        return null;
    }

    /** Takes effect with the next {@link #tend}. */
    void report(int shard, @Nullable Trouble trouble) {
        of(shard).trouble = trouble;
    }

    boolean isInTrouble(int shard) {
        return of(shard).trouble != null;
    }

    /** Shares out the places, and ends the waits that are over. Call it often while any shard is in trouble. */
    void tend(long now) {
        endedLately *= StrictMath.exp((tendedNanos - now) / HORIZON_NANOS);
        tendedNanos = now;
        long troubled = byShard.stream().filter(bulkhead -> bulkhead.trouble != null).count();
        int share = Math.max(LEAST_PLACES, (int) (Math.max(SHARED_PLACES, endedLately) / Math.max(1, troubled)));
        for (Bulkhead bulkhead : byShard)
            bulkhead.resize(share, now);
    }

    private Bulkhead of(int shard) {
        while (byShard.size() <= shard)
            byShard.add(new Bulkhead(byShard.size()));
        return byShard.get(shard);
    }

    /** @param hasHadTurn whether it has come to the front of its other shard's line already */
    private record Waiter(Request request, long bornNanos, long number, long arrivedNanos,
            boolean hasHadTurn) implements Comparable<Waiter> {
        @Override
        public int compareTo(Waiter other) {
            return bornNanos == other.bornNanos
                    ? Long.compare(number, other.number)
                    : Long.signum(bornNanos - other.bornNanos);
        }
    }

    private final class Bulkhead {
        private final int shard;
        private final NavigableSet<Waiter> line = new TreeSet<>();
        private @Nullable Trouble trouble;
        private int places = Integer.MAX_VALUE;
        private int taken;
        private int linePlaces = Integer.MAX_VALUE;
        private int linedUp;
        private boolean moveDue;

        Bulkhead(int shard) {
            this.shard = shard;
        }

        boolean isOpen() {
            return taken < places && linedUp == 0;
        }

        void resize(int share, long now) {
            places = switch (trouble) {
                case null -> Integer.MAX_VALUE;
                case SLOW -> share;
                case FULL -> 0;
                case SILENT -> LEAST_PLACES;
            };
            linePlaces = trouble == null ? Integer.MAX_VALUE : trouble == Trouble.SILENT ? 0 : share / 2;
            if (line.isEmpty()) return;
            moveSoon();
            if (trouble == null) return;
            for (Waiter waiter : List.copyOf(line)) {
                if (now - waiter.arrivedNanos >= WAIT_NANOS) refuse(waiter);
            }
            refuseExcess();
        }

        void lineUp(Waiter waiter) {
            line.add(waiter);
            linedUp += waiter.request.size;
            refuseExcess();
        }

        void release(int size) {
            taken -= size;
            if (linedUp > 0) moveSoon();
        }

        /** The oldest may wait however large it is. */
        private void refuseExcess() {
            while (!line.isEmpty() && linedUp - line.getLast().request.size >= linePlaces)
                refuse(line.getLast());
        }

        private void refuse(Waiter waiter) {
            remove(waiter);
            Unavailable refusal = Unavailable.of(shard, trouble == null ? Trouble.SLOW : trouble);
            loop.execute(() -> waiter.request.applicant.fail(refusal));
        }

        private void remove(Waiter waiter) {
            line.remove(waiter);
            linedUp -= waiter.request.size;
        }

        private void moveSoon() {
            if (moveDue) return;
            moveDue = true;
            loop.execute(this::move);
        }

        /** A request needs only one turn in each line. If it needed both at once, younger ones would always have one of them. */
        private void move() {
            moveDue = false;
            while (taken < places && !line.isEmpty()) {
                Waiter oldest = line.getFirst();
                remove(oldest);
                Request request = oldest.request;
                Bulkhead other = equals(request.first) ? request.second : request.first;
                if (oldest.hasHadTurn || equals(other) || other.isOpen()) {
                    request.takePlaces();
                    request.applicant.begin(request);
                } else {
                    other.lineUp(new Waiter(request, oldest.bornNanos, oldest.number, oldest.arrivedNanos, true));
                }
            }
        }
    }

    private final class Request implements Applicant.Ticket {
        private final Bulkhead first;
        private final Bulkhead second;
        private final int size;
        private final Applicant applicant;
        private boolean isNoted;
        private boolean holds;

        Request(Bulkhead first, Bulkhead second, int size, Applicant applicant) {
            this.first = first;
            this.second = second;
            this.size = size;
            this.applicant = applicant;
        }

        void takePlaces() {
            holds = true;
            first.taken += size;
            if (!second.equals(first)) second.taken += size;
        }

        @Override
        public void giveBack(boolean answered) {
            if (!holds) return;
            holds = false;
            first.release(size);
            if (!second.equals(first)) second.release(size);
            if (answered) {
                endedLately += size;
                if (isNoted) seniority.forget(applicant.identity());
            } else {
                long now = loop.nanoTime();
                seniority.note(applicant.identity(), now - BEGUN_NANOS, now);
            }
        }
    }
}
