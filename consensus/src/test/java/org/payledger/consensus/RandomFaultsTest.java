package org.payledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.consensus.Switchboard.Letter;
import org.payledger.net.Network;

/** Faults in a seeded order, on real threads and disks. {@code -Dconsensus.seeds=100} runs more. */
class RandomFaultsTest {
    @TempDir
    Path root;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("consensus.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void losesNothingAndServesNoStaleRead(long seed) throws IOException {
        Random random = new Random(seed);
        try (Group group = new Group(root, seed % 4 == 1 ? 5 : 3)) {
            group.checkpointLogBytes = 48 << 10;
            group.thrifty = seed % 3 != 0;
            group.hint.forEach(group::start);
            for (int round = 0; round < 12; round++) {
                group.write(random.nextInt(1, 30));
                int victim = random.nextBoolean() ? group.leader() : group.hint.get(random.nextInt(group.hint.size()));
                for (int i = 0; i < 5; i++)
                    group.propose(victim, "unknown " + round + " " + i);
                strike(group, victim, random);
                for (int node : group.running()) {
                    List<String> before = group.acknowledged();
                    group.read(node).ifPresent(lines -> assertThat(lines).containsSubsequence(before));
                }
                group.network.heal();
                group.devices.clear();
                // One forgetful disk at a time is the limit, so the group heals before the next.
                group.write(1);
                group.awaitAgreement();
            }
        }
    }

    @Test
    void mangledRequestsFromAPeerAreRefusedOrHarmless() throws IOException {
        try (Group group = new Group(root, 3)) {
            List<Letter> overheard = new CopyOnWriteArrayList<>();
            group.network.lose(letter -> overheard.size() < 2000 && !overheard.add(letter));
            group.start(1);
            group.start(2);
            group.start(3);
            group.write(20);
            group.awaitAgreement();
            group.network.heal();
            Network stranger = group.network.plug(9);
            Random random = new Random(5);
            List<CompletableFuture<byte[]>> answers = new ArrayList<>();
            for (int trial = 0; trial < 3000; trial++) {
                // Cut short or with a random body. A flipped bit in a sound message is for the network's checksum.
                Letter letter = overheard.get(random.nextInt(overheard.size()));
                byte[] bytes = Arrays.copyOf(letter.request(), random.nextInt(letter.request().length));
                for (int at = 6; trial % 2 == 0 && at < bytes.length; at++)
                    bytes[at] = (byte) random.nextInt();
                answers.add(stranger.call(letter.to(), letter.service(), letter.lane(), bytes, 60_000));
            }
            assertThat(CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).handle((_, _) -> true))
                    .succeedsWithin(30, TimeUnit.SECONDS);
            group.write(1);
            group.awaitAgreement();
        }
    }

    private static void strike(Group group, int victim, Random random) throws IOException {
        switch (random.nextInt(9)) {
            case 0 -> group.network.isolate(victim);
            case 1 -> group.network.lose(letter -> letter.to() == victim);
            case 2 -> group.network.lose(_ -> ThreadLocalRandom.current().nextInt(50) == 0);
            case 3 -> group.replica(victim).halt("a planted doubt");
            case 4 -> group.devices.put(victim, (_, _, _) -> {
                throw new IOException("a planted failure");
            });
            case 5 -> {
                group.running().forEach(group::kill);
                for (int node : group.hint) {
                    if (random.nextBoolean()) group.reboot(node);
                    group.start(node);
                }
            }
            default -> {
                group.kill(victim);
                group.write(random.nextInt(1, 40));
                if (random.nextBoolean()) group.reboot(victim);
                if (!Files.exists(group.copy(victim))) {
                    group.takeCopy(victim);
                } else if (random.nextBoolean()) {
                    group.restoreCopy(victim);
                } else {
                    group.empty(victim);
                }
                group.start(victim);
            }
        }
        group.write(random.nextInt(1, 8));
    }
}
