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
 * <p>Places are limited only while the shard is in trouble. A slow shard's bulkhead also has a line as long, in which the oldest request goes first and
 * the youngest is refused. A retry has the age of its first attempt, so none starves. It belongs to one loop.
 */
final class Bulkheads {
    /** What all slow shards share, however slow they are. */
    private static final int SHARED_PLACES = 512;
    private static final int LEAST_PLACES = 48;
    /** The most that they share, which with their lines is what a lane lets off. */
    private static final int MOST_PLACES = 8192;
    /**
     * A slow disk is latency, and no lack of room. So a shard gets as many more places as it has served in about the last
     * {@link #HORIZON_NANOS} within this time, which leaves its steps well short of their deadline.
     */
    private static final long TIMELY_NANOS = MILLISECONDS.toNanos(1400);
    private static final double HORIZON_NANOS = (double) MILLISECONDS.toNanos(2000);
    /** A request takes a place for each so many bytes, which is about the size of a payment. */
    private static final int PLACE_BYTES = 64;
    private static final long WAIT_NANOS = MILLISECONDS.toNanos(2000);
    /** The age of a request that fails with no age known. Its retry so goes before work that has not begun. */
    private static final long BEGUN_NANOS = MILLISECONDS.toNanos(Replicas.DEADLINE_MILLIS);

    private final Loop loop;
    private final Seniority seniority;
    private final List<Bulkhead> byShard = new ArrayList<>();
    private int troubled;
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
        if (request.first.isOpen() && request.second.isOpen()) {
            request.takePlaces();
            return request;
        }
        long now = loop.nanoTime();
        request.isNoted = true;
        // If it had to come to the front of two lines at once, younger requests would always have one of them.
        Bulkhead tighter = request.second.isTighterThan(request.first) ? request.second : request.first;
        tighter.lineUp(new Waiter(request, seniority.note(applicant.identity(), now, now), ++arrivals, now));
        return null;
    }

    /** Takes effect with the next {@link #tend}. */
    void report(int shard, @Nullable Trouble trouble) {
        of(shard).trouble = trouble;
    }

    boolean isInTrouble(int shard) {
        return of(shard).trouble != null;
    }

    boolean hasLine(int shard) {
        return of(shard).linedUp > 0;
    }

    boolean hasTroubledShard() {
        return troubled > 0;
    }

    /** Shares out the places, and ends the waits that are over. Call it often while any shard is in trouble. */
    void tend(long now) {
        double kept = StrictMath.exp((tendedNanos - now) / HORIZON_NANOS);
        tendedNanos = now;
        troubled = (int) byShard.stream().filter(bulkhead -> bulkhead.trouble != null).count();
        for (Bulkhead bulkhead : byShard) {
            bulkhead.servedLately *= kept;
            bulkhead.resize(now);
        }
    }

    private Bulkhead of(int shard) {
        while (byShard.size() <= shard)
            byShard.add(new Bulkhead(byShard.size()));
        return byShard.get(shard);
    }

    private record Waiter(Request request, long bornNanos, long number,
            long arrivedNanos) implements Comparable<Waiter> {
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
        private double servedLately;
        private int linePlaces = Integer.MAX_VALUE;
        private int linedUp;
        private boolean moveDue;

        Bulkhead(int shard) {
            this.shard = shard;
        }

        boolean isOpen() {
            return taken < places && linedUp == 0;
        }

        boolean isTighterThan(Bulkhead other) {
            if (isOpen() != other.isOpen()) return other.isOpen();
            if (trouble != other.trouble)
                return trouble != null && (other.trouble == null || trouble.compareTo(other.trouble) > 0);
            return !line.isEmpty() && (other.line.isEmpty() || line.getFirst().compareTo(other.line.getFirst()) < 0);
        }

        void resize(long now) {
            int sharers = Math.max(1, troubled);
            int share = Math.max(LEAST_PLACES,
                    Math.min(SHARED_PLACES / sharers + (int) servedLately, MOST_PLACES / sharers));
            places = switch (trouble) {
                case null -> Integer.MAX_VALUE;
                case SLOW -> share;
                case FULL -> 0;
                case SILENT -> LEAST_PLACES;
            };
            linePlaces = trouble == null ? Integer.MAX_VALUE : trouble == Trouble.SLOW ? share : 0;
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

        void release(int size, boolean wasTimely) {
            taken -= size;
            if (wasTimely && trouble != null) servedLately += size;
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

        private void move() {
            moveDue = false;
            while (taken < places && !line.isEmpty()) {
                Waiter oldest = line.getFirst();
                remove(oldest);
                oldest.request.takePlaces();
                oldest.request.applicant.begin(oldest.request);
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
        private long beganNanos;

        Request(Bulkhead first, Bulkhead second, int size, Applicant applicant) {
            this.first = first;
            this.second = second;
            this.size = size;
            this.applicant = applicant;
        }

        void takePlaces() {
            holds = true;
            beganNanos = tendedNanos;
            first.taken += size;
            if (!second.equals(first)) second.taken += size;
        }

        @Override
        public void giveBack(boolean answered) {
            if (!holds) return;
            holds = false;
            boolean wasTimely = answered && tendedNanos - beganNanos < TIMELY_NANOS;
            first.release(size, wasTimely);
            if (!second.equals(first)) second.release(size, wasTimely);
            if (!answered) {
                long now = loop.nanoTime();
                seniority.note(applicant.identity(), now - BEGUN_NANOS, now);
            } else if (isNoted) {
                seniority.forget(applicant.identity());
            }
        }
    }
}
