package org.payledger.tools.bench;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.payledger.tools.cli.CommandFailure;

/**
 * Generators that load one cluster together. Each has its own customers, and all pay the same merchants. Generator 0
 * opens the merchants, gives the start, and at the end adds up what all have done.
 */
final class Team {
    /** Longer than the others take to see the note. */
    private static final Duration NOTICE = Duration.ofMillis(1500);

    /**
     * One generator's place in a run.
     *
     * @param run a name that the cluster has not seen, which starts the merchants' ids
     */
    record Seat(String run, int generator, int generators) {
        boolean leads() {
            return generator == 0;
        }
    }

    /**
     * What one generator did.
     *
     * @param changes what it added to each merchant, and then to the fee and dispute accounts
     */
    record Share(List<Tally.Written> steps, List<Books.Range> changes, long balancesChecked,
            Mismatches.Written mismatches) {}

    /** @param nonce makes a second run under the same name fail, where it would find the notes of the first */
    private record Ready(UUID nonce, String plan) {}

    private final Seat seat;
    private final Noticeboard board;

    Team(Seat seat, Noticeboard board) {
        this.seat = seat;
        this.board = board;
    }

    /**
     * Returns when all are to start. No one pays before all are ready, so all have seen the same fee balance.
     *
     * @param plan the settings that all must have in common
     */
    Instant agreeOnStart(String plan) throws IOException, InterruptedException {
        Ready own = new Ready(UUID.randomUUID(), seat.generators() + " generators, " + plan);
        board.post("ready-" + seat.generator(), own);
        for (int other = 0; other < (seat.leads() ? seat.generators() : 1); other++) {
            String theirs = board.await("ready-" + other, Ready.class).plan();
            if (!theirs.equals(own.plan())) {
                throw new CommandFailure("generator " + other + " has " + theirs + ", and this one " + own.plan());
            }
        }
        if (seat.leads()) board.post("start", Instant.now().plus(NOTICE));
        return board.await("start", Instant.class);
    }

    void handIn(Share share) throws IOException {
        board.post("share-" + seat.generator(), share);
    }

    /** Waits for the shares of all but generator 0. */
    List<Share> collect() throws IOException, InterruptedException {
        List<Share> shares = new ArrayList<>();
        for (int other = 1; other < seat.generators(); other++) {
            shares.add(board.await("share-" + other, Share.class));
        }
        return shares;
    }
}
