package org.payledger.ledger.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;

/**
 * What one notification says about a payment. A {@code time} is the processor's, in microseconds, or 0 if it gave none.
 * Times change no money, except that they order the whole reports of a dispute.
 */
public sealed interface Notice {
    static Notice of(Fact fact) {
        return new Plain(fact, 0);
    }

    static @Nullable Charge chargeOf(Notice notice) {
        return switch (notice) {
            case Plain _,Claim _ -> null;
            case Authorized authorized -> authorized.charge;
            case Processing processing -> processing.charge;
            case Captured captured -> captured.charge;
            case Failed failed -> failed.charge;
            case Refund refund -> refund.charge;
            case Dispute dispute -> dispute.charge;
            case Unlisted unlisted -> unlisted.charge;
        };
    }

    /** Null if it is about a charge as a whole. */
    static @Nullable Fact factOf(Notice notice) {
        return switch (notice) {
            case Plain plain -> plain.fact;
            case Refund refund -> refund.fact;
            case Dispute dispute -> dispute.fact;
            case Authorized _,Processing _,Captured _,Failed _,Unlisted _ -> null;
            case Claim claim -> factOf(claim.content);
        };
    }

    /** What a {@link Claim} would apply, or any other notice itself. */
    static Notice contentOf(Notice notice) {
        return notice instanceof Claim(Notice content) ? content : notice;
    }

    static Charge.@Nullable Move moveOf(Notice notice) {
        Charge charge = chargeOf(notice);
        return charge == null ? null : charge.move();
    }

    /** Of those that waited for a key's payment, the ones whose charges have not {@linkplain Charge#move left} that key. */
    static List<Notice> withoutDeparted(List<Notice> waiting) {
        Map<String, Charge.Move> latest = new HashMap<>();
        for (Notice notice : waiting) {
            Charge charge = chargeOf(notice);
            if (charge != null && charge.move() != null)
                latest.merge(charge.id(), charge.move(), (one, next) -> one.isLaterThan(next) ? one : next);
        }
        if (latest.isEmpty()) return waiting;
        return waiting.stream().filter(notice -> Stream.ofNullable(chargeOf(notice))
                .flatMap(charge -> Stream.concat(Stream.ofNullable(charge.move()),
                        Stream.ofNullable(latest.get(charge.id()))))
                .noneMatch(Charge.Move::away)).toList();
    }

    /** Whether it says that the processor has taken money, as a refund or a dispute implies too. */
    default boolean collects() {
        return !(isSilent() || this instanceof Processing || this instanceof Failed || isDismissal()
                || (this instanceof Plain plain && plain.fact.type() == Fact.Type.PAYMENT_FAILED));
    }

    /** Whether it is never listed as an exception, since it reports nothing or its sender has listed it. */
    default boolean isSilent() {
        return contentOf(this) instanceof Authorized || this instanceof Unlisted;
    }

    default boolean isDismissal() {
        DisputeReport report = this instanceof Dispute dispute ? dispute.report() : null;
        return report != null && report.isDismissal();
    }

    default boolean isRefundOrDispute() {
        return isDispute() || this instanceof Refund || this instanceof Unlisted
                || (this instanceof Plain plain && plain.fact.type().isRefund());
    }

    default boolean isDispute() {
        return this instanceof Dispute || (this instanceof Plain plain && plain.fact.type().isDispute());
    }

    /** The notice in a few words, for an operator. */
    String describe();

    /** The same, with the sums that it leaves out of a refund or a dispute in the ledger's own format. */
    default String describeFully() {
        Charge charge = chargeOf(this);
        if (charge == null || !charge.hasOwnFormat() || !(this instanceof Refund || this instanceof Dispute))
            return describe();
        return describe() + ", with " + charge.captured() + " captured"
                + (this instanceof Dispute dispute ? " and " + dispute.reinstated + " reinstated" : "");
    }

    /** A notice in the ledger's own format. It names no charge, and speaks of the payment's whole amount. */
    @Tag(1)
    record Plain(Fact fact, long time) implements Notice {
        @Override
        public String describe() {
            return fact.plain().describe();
        }
    }

    /** A charge names the sale, and has moved nothing yet. It only lets a search by that charge find the sale, and is never recorded or listed. */
    @Tag(7)
    @Since(9)
    record Authorized(Charge charge) implements Notice {
        @Override
        public String describe() {
            return "the authorisation of " + charge.describe();
        }
    }

    /**
     * A notice whose charge may belong to another sale. It waits for its payment as any notice does, but is then only kept
     * for the processor's adapter to judge. Only its {@link #loss} is recorded.
     */
    @Tag(8)
    @Since(9)
    record Claim(Notice content) implements Notice {
        public Claim {
            Checks.require(chargeOf(content) != null, "a claim must be about a charge");
        }

        /** Its refund or dispute with no captured total. That confirms no card payment, and counts once the charge does. */
        public @Nullable Notice loss() {
            return switch (content) {
                case Refund(Charge charge, Fact fact, String request, long time) ->
                    new Refund(Charge.own(charge.id(), 0), fact, request, time);
                case Dispute one -> new Dispute(Charge.own(one.charge.id(), 0), one.fact, one.reinstated, one.time);
                default -> null;
            };
        }

        @Override
        public boolean collects() {
            return content.collects();
        }

        @Override
        public boolean isRefundOrDispute() {
            return content.isRefundOrDispute();
        }

        @Override
        public boolean isDispute() {
            return content.isDispute();
        }

        @Override
        public String describe() {
            return content.describe();
        }

        @Override
        public String describeFully() {
            return content.describeFully();
        }
    }

    /** A slow charge, such as a bank debit, is under way. */
    @Tag(2)
    record Processing(Charge charge) implements Notice {
        @Override
        public String describe() {
            return "payment.processing in " + charge.describe();
        }
    }

    /** The charge has collected its {@link Charge#captured} amount. */
    @Tag(3)
    record Captured(Charge charge, @Since(6) @Nullable Long time) implements Notice {
        public Captured(Charge charge) {
            this(charge, null);
        }

        @Override
        public String describe() {
            return "payment.succeeded" + (charge.captured() == 0 ? "" : " for " + charge.captured())
                    + (charge.hasOwnFormat() ? "" : " in " + charge.currency()) + " by " + charge.describe();
        }
    }

    /** The charge has ended with nothing collected, even if it was reported as captured. Another may yet succeed. */
    @Tag(4)
    record Failed(Charge charge, @Since(6) @Nullable Long time) implements Notice {
        public Failed(Charge charge) {
            this(charge, null);
        }

        @Override
        public String describe() {
            return "payment.failed in " + charge.describe();
        }
    }

    /**
     * @param fact bears the processor's id of the refund
     * @param request the ledger's id of the refund that this one carries out, or empty. It may differ between notices
     */
    @Tag(5)
    record Refund(Charge charge, Fact fact, String request, long time) implements Notice {
        public Refund {
            Checks.require(fact.type().isRefund(), "the fact must be about a refund");
        }

        @Override
        public String describe() {
            return fact.describe() + (charge.hasOwnFormat() ? "" : " " + charge.currency()) + " of "
                    + charge.describe();
        }
    }

    /**
     * The processor's total of a charge's refunds is more than those that it has described. The difference counts as refunded, less
     * every other refund that the payment hears of, in whatever state.
     *
     * @param amount that difference, or 0 once there is none
     * @param known the ids of the refunds that have been described
     * @param generation only the notice with the latest counts
     */
    @Tag(9)
    @Since(9)
    record Unlisted(Charge charge, long amount, List<String> known, long generation) implements Notice {
        public Unlisted {
            Checks.requireAmount(amount, 0, "the unlisted refunds");
        }

        @Override
        public String describe() {
            return "unlisted refunds for " + amount + " " + charge.currency() + " of " + charge.describe();
        }
    }

    /**
     * @param reinstated how much of the disputed amount the processor has given back
     * @param movements present if it is a whole {@link DisputeReport}. Otherwise both amounts only grow
     * @param withdrawn only in the journal: what a dispute that counts as won has taken since, if anything
     */
    @Tag(6)
    record Dispute(Charge charge, Fact fact, long reinstated, long time, @Since(6) @Nullable Integer movements,
            @Since(6) @Nullable Long withdrawn) implements Notice {
        public Dispute(Charge charge, Fact fact, long reinstated, long time) {
            this(charge, fact, reinstated, time, null, null);
        }

        public Dispute {
            Checks.require(fact.type().isDispute(), "the fact must be about a dispute");
            Checks.requireAmount(reinstated, 0, "reinstated");
        }

        public @Nullable DisputeReport report() {
            return movements == null ? null : DisputeReport.of(fact, reinstated, movements, time);
        }

        @Override
        public String describe() {
            return fact.describe() + (charge.hasOwnFormat() ? "" : " " + charge.currency()) + " of "
                    + charge.describe();
        }
    }
}
