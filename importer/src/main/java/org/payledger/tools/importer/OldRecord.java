package org.payledger.tools.importer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;

/** One record of the old ledger. The fields that are not final are written in one step of its batch, and read in the later ones. */
final class OldRecord {
    /** Stands for the shard of a record that runs where its subject did. */
    static final int SUBJECTS_SHARD = -1;

    /** What it says happened. */
    sealed interface Body {
        record Account(AccountDefinition definition) implements Body {}

        /**
         * @param fingerprint null if the operation has a subject, whose new id is part of it
         * @param awaits the charge of a payment that is still unconfirmed
         */
        record Request(Operation operation, @Nullable Digest fingerprint, @Nullable String awaits) implements Body {}

        record Notification(Notice notice) implements Body {}

        record Answered(@Nullable Refusal refusal) implements Body {}
    }

    /** An old id, and the hash that the index knows it by. */
    record Id(String text, Digest hash) {}

    record Amount(String account, long amount) {}

    /** An account that the record names, and what its home says of it. The kind stays null if it does not exist. */
    static final class Party {
        final String account;
        final int home;
        @Nullable
        AccountKind kind;
        String currency = "";

        Party(String account, int home) {
            this.account = account;
            this.home = home;
        }
    }

    final long line;
    final Id id;
    final long time;
    final Body body;
    /** A hash of all but its time, since an exporter may give a late record a later time whenever it repeats it. */
    final Digest contents;

    @Nullable
    KeyHash key;
    /** The earlier transaction that it is about. */
    @Nullable
    Id subject;
    /** What the old ledger posted. */
    @Nullable
    List<Amount> entries;
    /** Those that are not built in, and may be at home on another shard than the one that it runs on. */
    List<Party> parties = List.of();
    int shard = SUBJECTS_SHARD;

    boolean isRepeat;
    /** The subject's new id. If both are in one batch, it completes once that has run, or with null if it could not. */
    @Nullable
    CompletableFuture<@Nullable TransactionId> about;
    /** Present if a later record of the batch is about this one. */
    @Nullable
    CompletableFuture<@Nullable TransactionId> awaited;
    @Nullable
    TransactionId made;

    OldRecord(long line, Id id, long time, Body body, Digest contents) {
        this.line = line;
        this.id = id;
        this.time = time;
        this.body = body;
        this.contents = contents;
    }

    BadLine bad(String complaint) {
        return new BadLine(line, complaint);
    }
}
