package org.payledger.tools.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.backup.CutRoutes.CutHash;
import org.payledger.server.backup.Cuts;
import org.payledger.tools.backup.CutClient.NodeFailure;

/**
 * Has all of a shard's replicas cut at the same time and hash their files, so that no backup holds a row which only its source has.
 * One other replica's word is enough, unless that is a copy of the source.
 */
final class CutComparison {
    private record Word(String node, @Nullable CutHash hash, @Nullable NodeFailure failure) {}

    private static final Duration POLL = Duration.ofMillis(100);

    private final CutClient client;
    private final int shard;
    private final long timeMicros;
    private final String source;
    private final List<Thread> askers;
    private final BlockingQueue<Word> words = new LinkedBlockingQueue<>();

    /** Begins to ask, which must be before the time has passed. */
    CutComparison(CutClient client, int shard, long timeMicros, Duration patience, String source, List<String> nodes) {
        this.client = client;
        this.shard = shard;
        this.timeMicros = timeMicros;
        this.source = source;
        askers = nodes.size() == 1
                ? List.of()
                : nodes.stream().map(node -> Thread.startVirtualThread(() -> ask(node, patience))).toList();
    }

    /**
     * Throws unless another replica bears the source out, or none says otherwise.
     *
     * @param warn is told if the source is the sole one
     */
    void confirm(Consumer<String> warn) throws NodeFailure, InterruptedException {
        if (askers.isEmpty()) return;
        CutHash own = null;
        List<Word> others = new ArrayList<>();
        for (int heard = 0; heard < askers.size(); heard++) {
            Word word = words.take();
            if (!word.node.equals(source)) others.add(word);
            else if (word.failure != null) throw word.failure;
            else if (word.hash == null) return;
            else
                own = word.hash;
            if (own != null && isBorneOut(own, others)) return;
        }
        for (Word other : others) {
            if (other.hash != null && !other.hash.hash().equals(Objects.requireNonNull(own).hash()))
                throw new NodeFailure(source, "its rows of shard " + shard + " differ from those of " + other.node
                        + ". Run payledger verify", false);
            if (other.failure != null && other.failure.late) throw other.failure;
        }
        warn.accept("No independent replica could confirm the rows of shard " + shard + " on " + source);
    }

    void stop() {
        askers.forEach(Thread::interrupt);
    }

    /** After {@link #stop}, gives the other nodes a moment to hear that their cuts are no longer wanted. */
    void awaitReleases(long deadlineNanos) throws InterruptedException {
        for (Thread asker : askers)
            asker.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }

    private static boolean isBorneOut(CutHash own, List<Word> others) {
        return others.stream().map(Word::hash)
                .anyMatch(other -> other != null && other.hash().equals(own.hash()) && other.origin() != own.origin());
    }

    private void ask(String node, Duration patience) {
        try {
            words.add(new Word(node, hashOn(node, patience), null));
        } catch (NodeFailure e) {
            words.add(new Word(node, null, e));
        } catch (RuntimeException e) {
            words.add(new Word(node, null, new NodeFailure(node, e.toString(), false)));
        } catch (InterruptedException _) {
            // Its word is no longer needed.
        }
        try {
            if (!node.equals(source)) client.release(node, Cuts.idOf(shard, timeMicros));
        } catch (InterruptedException _) {
            // The node drops the cut by itself before long.
        }
    }

    /** Null if the node runs a release that makes none. */
    private @Nullable CutHash hashOn(String node, Duration patience) throws NodeFailure, InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        String cut = client.request(node, shard, timeMicros).id();
        CutHash hash = client.hash(node, cut);
        while (hash != null && hash.hash().isEmpty()) {
            if (!hash.isCut() && System.nanoTime() - deadline > 0)
                throw new NodeFailure(node, "its replica of shard " + shard + " is behind", false);
            Thread.sleep(POLL);
            hash = client.hash(node, cut);
        }
        return hash;
    }
}
