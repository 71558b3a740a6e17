package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Encoder;

final class NotedAccountsTest {
    /** Among this many accounts, about twenty pairs share the part of their hash that is kept. */
    @Test
    void onlyTheFirstNoteOfEachAccountCounts() {
        Random random = new Random(1);
        Encoder notes = new Encoder(0);
        for (int i = 0; i < 800_000; i++) {
            byte[] key = ("customer-" + random.nextInt(500_000)).getBytes(UTF_8);
            notes.writeInt(key.length);
            notes.writeInt(0);
            notes.writeBoolean(true);
            notes.writeRaw(key, 0, key.length);
        }
        NotedAccounts noted = new NotedAccounts(notes);
        Set<String> seen = new HashSet<>();
        for (RowNotes note = new RowNotes(notes); note.next();)
            assertThat(noted.isFirst(note)).isEqualTo(seen.add(new String(note.key(), UTF_8)));
    }
}
