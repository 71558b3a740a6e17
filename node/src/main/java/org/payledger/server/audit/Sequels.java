package org.payledger.server.audit;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * Checks what the rows say has happened to each transaction against the journal, in both directions. This needs no other
 * replica, so it also finds what all of them share. Look-ups that every payment would need are made for a {@link Sample}.
 */
final class Sequels {
    private static final Codec<Sequel> CODEC = Codec.of(Sequel.class);
    private static final int KEY_BYTES = RowKeys.position(0).length;

    private final Sample sample;
    private final Findings findings;

    Sequels(Findings findings, Sample sample) {
        this.sample = sample;
        this.findings = findings;
    }

    static boolean isOfTransaction(byte[] key) {
        return key.length == KEY_BYTES;
    }

    /** Null if the journal has no such record. */
    static @Nullable Recorded recordOf(StoreReader view, int shard, long position) {
        return position < 1 || position > view.lastPosition() ? null : JournalReader.recordAt(view, shard, position);
    }

    /** Checks that the rows show what a record did, unless they have left the nodes. */
    void checkRecord(StoreReader view, long here, Cause cause) {
        try {
            compareRecord(view, here, cause);
        } catch (Evicted _) {
            // They were checked while they were here.
        }
    }

    private void compareRecord(StoreReader view, long here, Cause cause) {
        switch (cause) {
            case Cause.Reversal reversal -> expect(view, here, reversal.reverses(), "reversed",
                    sequel -> sequel instanceof Sequel.Reversed reversed && reversed.by().position() == here);
            case Cause.HoldEnd end -> expect(view, here, end.hold(), "ended",
                    sequel -> sequel instanceof Sequel.Released released && released.expired() == end.expired());
            case Cause.Refund refund ->
                expect(view, here, refund.payment(), "refunded", sequel -> reaches(sequel, refund.payment()));
            case Cause.Notification notification when isSampled(view, here) ->
                expect(view, here, notification.payment(),
                        "notified", sequel -> reaches(sequel, notification.payment()));
            case Cause.Reported reported when isSampled(view, here) ->
                expect(view, here, reported.payment(), "notified",
                        sequel -> reaches(sequel, reported.payment()));
            case Cause.Payment payment -> {
                if (payment.hold() != null) {
                    expect(view, here, payment.hold(), "captured",
                            sequel -> sequel instanceof Sequel.Captured by && by.payment().position() == here);
                }
                if (isSampled(view, here)) checkKinds(view, here, payment);
            }
            default -> {
            }
        }
    }

    /** Whether a payment's row is no older than a record about it. */
    private static boolean reaches(@Nullable Sequel sequel, Cause.Earlier payment) {
        return sequel instanceof Sequel.Totalled(_, List<Long> recent)
                ? recent.isEmpty() || recent.getLast() >= payment.positions()
                : sequel != null;
    }

    /** Checks that the journal has what a row says. */
    void checkRow(StoreReader view, byte[] key, byte[] value) {
        try {
            if (isOfTransaction(key)) compareRow(view, RowKeys.positionOf(key), value);
        } catch (Evicted _) {
            // A thawed transaction may name a later one that is not.
        }
    }

    private void compareRow(StoreReader view, long position, byte[] value) {
        boolean borneOut = switch (decode(value)) {
            case Sequel.Reversed reversed -> causeAt(view, reversed.by().position()) instanceof Cause.Reversal by
                    && reversed.by().position() - by.reverses().positions() == position;
            case Sequel.Captured captured -> causeAt(view, captured.payment().position()) instanceof Cause.Payment by
                    && by.hold() != null && captured.payment().position() - by.hold().positions() == position;
            case Sequel.Released _ -> causeAt(view, position) instanceof Cause.Hold;
            case null -> false;
            default -> !isSampled(view, position) || causeAt(view, position) instanceof Cause.Payment;
        };
        if (!borneOut) report(view, position, "has a stored state that the journal does not bear out");
    }

    private void expect(StoreReader view, long later, Cause.Earlier earlier, String deed,
            Predicate<@Nullable Sequel> expected) {
        long position = later - earlier.positions();
        if (!expected.test(decode(view.get(Table.STATES, RowKeys.position(position))))) {
            report(view, position,
                    "was " + deed + " at position " + later + ", but its stored state does not show that");
        }
    }

    private void checkKinds(StoreReader view, long position, Cause.Payment cause) {
        Recorded payment = recordOf(view, findings.shard(), position);
        for (int i = 0; payment != null && i < payment.entries().size(); i++)
            checkKind(view, payment.entries().get(i).account(), cause.kindAt(i));
    }

    private void checkKind(StoreReader view, String account, AccountKind kind) {
        AccountRow row = AccountRows.decode(AccountRows.ROW, account,
                view.get(Table.ACCOUNTS, RowKeys.account(account)),
                findings);
        if (row != null && row.kind() != kind) {
            findings.addAccount(Finding.Kind.STATE, account,
                    "is stored with the kind " + row.kind() + ", but a payment has it as its " + kind);
        }
    }

    private void report(StoreReader view, long position, String detail) {
        findings.subjects.transaction(position);
        Recorded recorded = recordOf(view, findings.shard(), position);
        if (recorded == null) findings.add(Finding.Kind.STATE, "the record at position " + position, detail);
        else
            findings.addTransaction(Finding.Kind.STATE, recorded, detail);
    }

    /** While such a finding stands nothing is left out, since this pass may clear it. */
    private boolean isSampled(StoreReader view, long position) {
        return sample.includes(view, position) || findings.hasHad(Finding.Kind.STATE);
    }

    private @Nullable Cause causeAt(StoreReader view, long position) {
        Recorded recorded = recordOf(view, findings.shard(), position);
        return recorded == null ? null : recorded.cause();
    }

    private static @Nullable Sequel decode(byte @Nullable [] row) {
        try {
            return row == null ? null : CODEC.decode(row);
        } catch (MalformedException _) {
            return null;
        }
    }

}
