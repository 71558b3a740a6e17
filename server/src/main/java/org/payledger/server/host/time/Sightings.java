package org.payledger.server.host.time;

import java.util.List;
import java.util.function.IntConsumer;

/** How neighbours tell each other the time that their replicas have seen pass, for the next leader's stopwatch. */
public interface Sightings {
    /** For a node with no replicas. */
    Sightings NONE = new Sightings() {
        @Override
        public List<Sighting> own() {
            return List.of();
        }

        @Override
        public void heard(int node, List<Sighting> theirs, long roundTripNanos) {}

        @Override
        public void askWith(IntConsumer asker) {}

        @Override
        public long ledgerMicros() {
            return 0;
        }
    };

    List<Sighting> own();

    void heard(int node, List<Sighting> theirs, long roundTripNanos);

    /** Gives the replicas a way to have a node asked at once, from any thread. */
    void askWith(IntConsumer asker);

    /** The latest time that a shard is known to have reached, or 0. Any thread may ask. */
    long ledgerMicros();
}
