package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * Compares a journal with another replica's. A seal holds the hash of all before it, so one record settles the whole.
 * Only if that differs does it search for the first record that does.
 */
record Agreement(HotReader view, Peers peers, int peer, Findings findings) {
    private static final int MAX_PRINTS = 1 << 16;

    /** The hashes of consecutive records, eight bytes each, and where that replica's latest seal is. It has none if the first has been evicted. */
    record Prints(long sealPosition, byte[] hashes) {
        static Prints of(HotReader view, long first, int count) {
            MessageDigest sha256 = Hashes.sha256();
            int present = first <= view.catalogue.floor()
                    ? 0
                    : Math.clamp(view.lastPosition() - first + 1, 0, Math.min(count, MAX_PRINTS));
            ByteBuffer hashes = ByteBuffer.allocate(present * Long.BYTES);
            for (int i = 0; i < present; i++) {
                hashes.put(sha256.digest(view.read(first + i)), 0, Long.BYTES);
            }
            return new Prints(Header.read(view).sealPosition(), hashes.array());
        }
    }

    /** Also looks for the altered record in each stretch where the chain has failed. */
    void check(List<JournalReader.Stretch> broken) {
        broken.forEach(stretch -> nameFirstDifference(stretch.first(), stretch.last()));
        long differing = Math.min(Header.read(view).sealPosition(), fetch(1, 0).sealPosition());
        if (differing == 0 || agreesAt(differing)) return;
        long agreed = view.catalogue.floor();
        // No seal lies from the ceiling up to the differing one.
        for (long ceiling = differing; ceiling - agreed > 1;) {
            long middle = (agreed + ceiling) / 2;
            long seal = firstSeal(middle, ceiling);
            if (seal < ceiling && agreesAt(seal)) {
                agreed = seal;
            } else {
                if (seal < ceiling) differing = seal;
                ceiling = middle;
            }
        }
        nameFirstDifference(agreed + 1, differing);
    }

    private long firstSeal(long from, long ceiling) {
        for (long position = from; position < ceiling; position++) {
            Recorded recorded = recordAt(position);
            if (recorded != null && recorded.cause() instanceof Cause.Seal) return position;
        }
        return ceiling;
    }

    private @Nullable Recorded recordAt(long position) {
        try {
            return JournalReader.recordAt(view, findings.shard(), position);
        } catch (Evicted _) {
            // It is the success of a payment that has left the nodes.
            return null;
        }
    }

    private boolean agreesAt(long position) {
        return firstDifference(position, 1) < 0;
    }

    private void nameFirstDifference(long first, long last) {
        for (long from = first; from <= last; from += MAX_PRINTS) {
            long position = firstDifference(from, (int) Math.min(MAX_PRINTS, last - from + 1));
            if (position < 0) continue;
            Recorded recorded = recordAt(position);
            String detail = "differs from node " + peer + "'s copy";
            if (recorded == null || recorded.cause() instanceof Cause.Seal) {
                findings.add(Finding.Kind.DISAGREEMENT, "the record at position " + position, detail);
            } else {
                findings.addTransaction(Finding.Kind.DISAGREEMENT, recorded, detail);
            }
            return;
        }
    }

    /** -1 if the records that both have are the same. */
    private long firstDifference(long first, int count) {
        byte[] theirs = fetch(first, count).hashes();
        byte[] ours = Prints.of(view, first, count).hashes();
        int common = Math.min(theirs.length, ours.length);
        int index = Arrays.mismatch(ours, 0, common, theirs, 0, common);
        return index < 0 ? -1 : first + index / Long.BYTES;
    }

    private Prints fetch(long first, int count) {
        return peers.ask(peer, new Question.Fingerprints(findings.shard(), first, count), Prints.class).join();
    }
}
