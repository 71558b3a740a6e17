package org.payledger.ledger.shard;

import static org.payledger.ledger.shard.Binding.NO_CHARGE;

import java.util.List;
import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.model.Deductions;
import org.payledger.ledger.model.Fact;

/** All that is known of one refund or dispute. Joining a report is commutative and idempotent. */
public sealed interface PaymentPart {
    /** The index of the attempt that the processor reported it under. */
    int attempt();

    /** The latest state and the largest amount. */
    Fact fact();

    /** Who gave a refund its id, if a caller asked for it. */
    enum Request {
        NONE, NAMED, MADE_UP
    }

    /**
     * What a part adds to a payment's totals, while its attempt counts. A request that is <b>waiting</b> for its notice
     * is the same refund as a <b>free</b> notice of its amount, so each such pair is taken off again.
     */
    record Effect(int attempt, Deductions deductions, long amount, int waiting, int free) {
        Effect negate() {
            return new Effect(attempt, deductions.negate(), amount, -waiting, -free);
        }

        Effect under(int other) {
            return new Effect(other, deductions, amount, waiting, free);
        }
    }

    /** The ledger's id that a notice gave its refund. The latest stands, and is only for show. */
    record Alias(String id, long time) {
        static final Alias NONE = new Alias("", 0);

        Alias later(Alias other) {
            if (other.id.isEmpty()) return this;
            return other.time > time || (other.time == time && other.id.compareTo(id) > 0) ? other : this;
        }
    }

    /**
     * An amount is 0 if nobody has given it.
     *
     * @param asked the amount of the caller's request under this id
     * @param noticed the largest amount of the notices under this id
     * @param cited the largest amount of the notices under other ids that name this one as their request
     * @param varied whether notices under this id differed in amount
     * @param inherited whether an earlier release stored it
     * @param separate whether that release counted it beside a later request, which it then never pairs with
     */
    @Tag(1)
    record Refund(String id, int attempt, Request request, long asked, long noticed, long cited, boolean failed,
            boolean varied, Alias alias, boolean inherited, boolean separate) implements PaymentPart {
        static Refund unknown(String id) {
            return new Refund(id, NO_CHARGE, Request.NONE, 0, 0, 0, false, false, Alias.NONE, false, false);
        }

        Refund ask(Request kind, long amount) {
            return new Refund(id, attempt, kind, amount, noticed, cited, failed, varied, alias, inherited, separate);
        }

        Refund notice(int under, Fact fact, Alias named) {
            return new Refund(id, under, request, asked, Math.max(noticed, fact.amount()), cited,
                    failed || fact.type() == Fact.Type.REFUND_FAILED,
                    varied || (noticed > 0 && noticed != fact.amount()), alias.later(named), inherited,
                    separate && named.id.isEmpty());
        }

        Refund cite(int under, long amount) {
            return new Refund(id, under, request, asked, noticed, Math.max(cited, amount), failed, varied, alias,
                    inherited, separate);
        }

        boolean isReported() {
            return noticed > 0 || cited > 0;
        }

        /** False for an id that was only named by a notice under another. */
        boolean exists() {
            return asked > 0 || noticed > 0;
        }

        @Override
        public Fact fact() {
            return new Fact(failed ? Fact.Type.REFUND_FAILED : Fact.Type.REFUND_SUCCEEDED, id,
                    cited > 0 ? cited : Math.max(asked, noticed));
        }

        /** By the caller's word alone. */
        Effect asAsked() {
            return new Effect(NO_CHARGE, Deductions.of(asked, 0, 0), asked, request == Request.MADE_UP ? 1 : 0, 0);
        }

        /** By the processor's word too. */
        Effect asReported() {
            long amount = exists() ? fact().amount() : 0;
            boolean waiting = cited > 0 && exists() && !failed;
            boolean free = noticed > 0 && cited == 0 && request == Request.NONE && !separate;
            return new Effect(attempt, Deductions.of(failed ? 0 : amount, 0, 0), amount, waiting ? 1 : 0, free ? 1 : 0);
        }
    }

    /** @param lostAt the latest time at which the processor said so, 0 if it gave none, or {@link #NEVER} */
    @Tag(2)
    record Dispute(int attempt, Fact fact, boolean varied, long reinstated, long lostAt, long wonAt)
            implements
                PaymentPart {
        static final long NEVER = -1;

        static Dispute of(int attempt, Fact fact, long reinstated, long time) {
            long at = Math.max(0, time);
            return new Dispute(attempt, fact, false, reinstated, fact.type() == Fact.Type.DISPUTE_LOST ? at : NEVER,
                    fact.type() == Fact.Type.DISPUTE_WON ? at : NEVER);
        }

        Dispute join(Dispute other) {
            Fact.Type type = fact.type().compareTo(other.fact.type()) >= 0 ? fact.type() : other.fact.type();
            return new Dispute(other.attempt, new Fact(type, fact.id(), Math.max(fact.amount(), other.fact.amount())),
                    varied || fact.amount() != other.fact.amount(), Math.max(reinstated, other.reinstated),
                    Math.max(lostAt, other.lostAt), Math.max(wonAt, other.wonAt));
        }
    }

    static List<Effect> effects(PaymentPart part) {
        return switch (part) {
            case Refund refund when refund.isReported() ->
                List.of(refund.asAsked(), refund.asAsked().negate().under(refund.attempt), refund.asReported());
            case Refund refund -> List.of(refund.asAsked());
            case Dispute dispute -> {
                long net = Math.max(0, dispute.fact.amount() - dispute.reinstated);
                Fact.Type type = dispute.fact.type();
                yield List.of(new Effect(dispute.attempt, Deductions.of(0, type == Fact.Type.DISPUTE_LOST ? net : 0,
                        type == Fact.Type.DISPUTE_OPENED ? net : 0), 0, 0, 0));
            }
        };
    }
}
