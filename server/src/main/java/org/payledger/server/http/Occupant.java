package org.payledger.server.http;

import java.util.List;

/** What holds a socket or memory on an event loop, and so can be timed out, sent away or made to give way. */
sealed interface Occupant permits Connection, Http2Session {
    /** What keeps track of occupants. */
    interface Roster {
        void add(Occupant stranger);

        /** Notes that it has shown a good API key or signature. */
        void recognize(Occupant occupant);

        void remove(Occupant occupant);
    }

    /** Adds itself, after any occupants that it carries. */
    default void addTo(List<Occupant> all) {
        all.add(this);
    }

    /** Sends its caller elsewhere. A stream is cut, since other nodes answer its backlog sooner than this one would. */
    void release();

    /** Tells its caller to leave, but still takes a request that may be on its way. */
    void closeAfterNext();

    /** Takes no more requests, and closes once those begun are answered. */
    void drain();

    void close();

    /** Closes it at once for another's sake. */
    void evict();

    void closeIfStalled(Limits limits, long nowNanos);

    /** How long it is since the caller was last answered, or 0 while it waits for the node. */
    long quietNanos(long nowNanos);

    /** The memory that it holds, times how long it has held any. */
    double byteNanos(long nowNanos);

    /** Frees memory. */
    void giveWay();
}
