package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Encoder;

final class LatestNotesTest {
    /** Among this many accounts, about twenty pairs share the part of their hash that is kept. */
    @Test
    void eachNoteLeadsToTheLastOneOfItsOwnAccount() {
        Random random = new Random(1);
        Encoder notes = new Encoder(0);
        for (int i = 0; i < 800_000; i++) {
            byte[] key = ("customer-" + random.nextInt(500_000)).getBytes(UTF_8);
            notes.writeBytes(key, 0, key.length);
            notes.writeBytes(key, 0, 0);
            notes.writeBytes(key, 0, 0);
        }
        LatestNotes latest = new LatestNotes(notes);
        Map<String, Integer> expected = new HashMap<>();
        for (RowNotes note = new RowNotes(notes); note.next();) {
            Integer before = expected.put(new String(note.key(), UTF_8), note.start);
            assertThat(latest.replace(note, LatestNotes.hashOf(note)))
                    .isEqualTo(before == null ? LatestNotes.NONE : before);
            if (before == null) latest.add(note, LatestNotes.hashOf(note));
        }
        assertThat(latest.starts()).isEqualTo(expected.values().stream().mapToInt(start -> start).sorted().toArray());
    }
}
