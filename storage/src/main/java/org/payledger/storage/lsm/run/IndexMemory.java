package org.payledger.storage.lsm.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses which of a node's filters and indexes are {@linkplain Region held}, within a limit. It frees the others.
 * Each store loads those of its own that are chosen. Thread-safe, but not for a loop, except to ask.
 */
public final class IndexMemory {
    /** What holding a region saves, from the most to the least. */
    public enum Need {
        /** A read for each new key. Such a run can be sealed instead. */
        KEYS,
        /** A read for each look-up in its table. */
        ROWS,
        /** A read for each look-up that reaches its own run, which for an old run is seldom. */
        HISTORY,
        /** Nothing, unless the filters of all sealed runs are held. */
        SEALED
    }

    private record Claim(Region region, Need need, long newestMicros) {
        /** Where every look-up asks every run, a small one saves as much as a large one. */
        long rank() {
            return need == Need.HISTORY ? -newestMicros : region.bytes();
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(IndexMemory.class);
    private static final Comparator<Claim> ORDER = Comparator.comparing(Claim::need).thenComparingLong(Claim::rank);
    /** A limit that moves by less than one part in so many changes no choice. */
    private static final int SLACK = 64;
    /** More keys than a node has in entries that are read and not yet applied. */
    private static final int MAX_ANSWERS = 1 << 16;
    private static final int ANSWERS_PER_PAGE = 32;

    public final PageCache pages;
    public final Answers answers;
    private final LongSupplier limit;
    private final Map<Region, Claim> claims = new LinkedHashMap<>();
    private boolean stale;
    private volatile long limitBytes;
    private volatile long heldBytes;
    private volatile long busyBytes;
    private volatile long changes;
    private volatile long drops;
    private volatile boolean paging;
    private volatile boolean shortOfRoom;

    public IndexMemory(LongSupplier limit, int cachedPages) {
        this.limit = limit;
        pages = new PageCache(cachedPages);
        answers = new Answers(Math.min(MAX_ANSWERS, ANSWERS_PER_PAGE * cachedPages));
    }

    /** Adds a region, or says that the need for it has changed. */
    public synchronized void claim(Region region, Need need, long newestMicros) {
        if (region.bytes() == 0) return;
        Claim claim = new Claim(region, need, newestMicros);
        stale |= !claim.equals(claims.put(region, claim));
    }

    public synchronized void remove(Region region) {
        if (claims.remove(region) == null) return;
        if (region.isWanted()) heldBytes -= region.bytes();
        region.want(false);
        stale = true;
    }

    /** Chooses afresh, if anything has changed. */
    public synchronized void choose() {
        long room = limit.getAsLong();
        if (!stale && Math.abs(room - limitBytes) <= limitBytes / SLACK) return;
        stale = false;
        limitBytes = room;
        long all = 0;
        long busy = 0;
        for (Claim claim : claims.values()) {
            all += claim.region.bytes();
            if (claim.need != Need.HISTORY) busy += claim.region.bytes();
        }
        busyBytes = busy;
        // The gap keeps a bucket's merge or expiry from loading and freeing every sealed filter.
        setShort(busy > (shortOfRoom ? room / 3 * 2 : room / 8 * 7));
        List<Claim> ordered = new ArrayList<>(claims.values());
        if (all > room) {
            ordered.replaceAll(
                    claim -> claim.need == Need.SEALED && !shortOfRoom ? new Claim(claim.region, Need.KEYS, 0) : claim);
            ordered.sort(ORDER);
        }
        long held = 0;
        for (Claim claim : ordered) {
            boolean wanted = held + claim.region.bytes() <= room && !(claim.need == Need.SEALED && shortOfRoom);
            if (wanted) held += claim.region.bytes();
            boolean isDropped = !wanted && claim.region.isHeld();
            if (wanted != claim.region.isWanted()) claim.region.want(wanted);
            if (isDropped) drops = drops + 1;
        }
        heldBytes = held;
        if (paging || held < all) changes = changes + 1;
        paging = held < all;
    }

    private void setShort(boolean now) {
        if (now && !shortOfRoom) {
            LOG.info("Filters have outgrown their {} MB of memory, so each new key will be looked for on disk",
                    limitBytes >> 20);
        } else if (shortOfRoom && !now) {
            LOG.info("Filters fit in their {} MB of memory again", limitBytes >> 20);
        }
        shortOfRoom = now;
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long heldBytes() {
        return heldBytes;
    }

    /** The size of those that new requests would read, whether or not they are held. */
    public long busyBytes() {
        return busyBytes;
    }

    /** Rises whenever a region that was passed over may have been chosen. */
    public long changes() {
        return changes;
    }

    /** Rises whenever a region that is still in use has had to leave memory. */
    public long drops() {
        return drops;
    }

    /** Whether some were not chosen. */
    public boolean isPaging() {
        return paging;
    }

    /** Whether those that new requests read have nearly filled the limit, so that keys should be sealed. */
    public boolean isShort() {
        return shortOfRoom;
    }
}
