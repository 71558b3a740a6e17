package org.payledger.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.ClusterArchive;

/** What the ledger makes of servers and settings that differ from a plain bucket. */
class BucketHabitsTest {
    private final FakeBucket bucket;
    private final ObjectStore store;

    BucketHabitsTest() throws IOException {
        bucket = new FakeBucket();
        store = bucket.store;
    }

    @AfterEach
    void stop() {
        bucket.close();
    }

    @Test
    void aServerThatOverwritesIsUnfitThoughItWasFitBefore() throws IOException {
        store.requireFit("trial/");
        store.requireFit("trial/");
        bucket.obeysConditions = false;
        assertThatThrownBy(() -> store.requireFit("trial/")).hasMessageContaining("ignores If-None-Match");
    }

    @Test
    void aServerWithItsOwnOrderIsUnfitAndItsRangesAreNotBelieved() {
        bucket.order = Comparator.reverseOrder();
        assertThatThrownBy(() -> store.requireFit("trial/")).hasMessageContaining("order of their names");
        bucket.keys.addAll(List.of("log/1", "log/2", "log/3"));
        assertThatThrownBy(() -> store.list("log/", "2")).hasMessageContaining("order of their names");
    }

    @Test
    void aColdObjectIsNoCopyAndIsReadOnlyWhileThawed() throws IOException {
        bucket.keys.addAll(List.of("files/cold", "files/warm"));
        bucket.listedAsCold.add("files/cold");
        bucket.frozen.add("files/cold");
        assertThat(store.sizes("files/")).containsOnlyKeys("warm");
        assertThatThrownBy(() -> store.read("files/cold")).hasMessageContaining("thawed")
                .isInstanceOfSatisfying(BadObject.class, bad -> assertThat(bad.isMissing()).isFalse());
        bucket.frozen.clear();
        assertThat(store.read("files/cold")).containsExactly('x');
        assertThat(store.sizes("files/")).containsOnlyKeys("warm");
    }

    @Test
    void throttlingThatOutlastsTheSdksRetriesIsWaitedOut() throws IOException {
        bucket.keys.add("object");
        bucket.requestsToThrottle.set(6);
        assertThat(store.read("object")).containsExactly('x');
    }

    @Test
    void aFolderOfDeleteMarkersIsNoClusterButOneThatLostItsOriginIs() throws IOException {
        bucket.deleteMarkers.addAll(List.of("cluster-old/origin", "cluster-old/shard-0/a/log/1"));
        bucket.deleteMarkers.add("cluster-new/shard-0/a/log/1");
        bucket.keys.add("cluster-new/shard-0/b/log/1");
        assertThat(ClusterArchive.in(store)).extracting(ClusterArchive::cluster).containsExactly("new");
    }
}
