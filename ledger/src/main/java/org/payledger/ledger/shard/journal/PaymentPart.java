package org.payledger.ledger.shard.journal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.Deductions;
import org.payledger.ledger.model.DisputeReport;
import org.payledger.ledger.model.Fact;

/** All that is known of one refund or dispute. Joining a report is commutative and idempotent. */
public sealed interface PaymentPart {
    /** Stands where the index of an attempt would, for whatever names no charge. */
    static final int NO_CHARGE = -1;

    String id();

    /** The index of the attempt that the processor reported it under. */
    int attempt();

    /** All that it was reported under. */
    List<Integer> attempts();

    /** The state and the amount that count. */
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
        public Effect negate() {
            return new Effect(attempt, deductions.negate(), amount, -waiting, -free);
        }

        Effect under(int other) {
            return new Effect(other, deductions, amount, waiting, free);
        }
    }

    /** The ledger's id that a notice gave its refund. It is also called a label. */
    record Alias(String id, long time) {
        public static final Alias NONE = new Alias("", 0);

        Alias later(Alias other) {
            if (other.id.isEmpty()) return this;
            return other.time > time || (other.time == time && other.id.compareTo(id) > 0) ? other : this;
        }
    }

    /**
     * What a refund has beyond its first try. A caller's refund may be carried out on one charge after another, and
     * its id may be put on another refund by mistake.
     *
     * @param others the further attempts that it was reported under. No two of its attempts count together
     * @param failures the attempts under which its own notice, or one that names it as its request, has failed
     * @param cancelled whether an attempt that it was reported under has ended, so that the request no longer counts by
     *        the caller's word
     * @param lesser the smallest amounts of the notices that name it, without the largest of all
     */
    record Tries(List<Integer> others, List<Integer> failures, boolean cancelled, List<Long> lesser) {
        static final Tries NONE = new Tries(List.of(), List.of(), false, List.of());

        private static final int MOST_AMOUNTS = 16;
    }

    /**
     * Whose refund it is.
     *
     * @param split the one that its request named, or {@link #ALL}
     * @param carriers the processor's ids of the refunds that name it as their request, and have not failed.
     *        From cluster version 7, {@link Labels} tell instead
     */
    record Share(int split, List<String> carriers) {
        public static final int ALL = -1;
        public static final Share NONE = new Share(ALL, List.of());
        private static final int MOST_CARRIERS = 16;
    }

    /**
     * How labels link a row to others.
     *
     * @param borne each label that the notices under its id gave, with the latest time, in order of id
     * @param bearers the refunds that have borne its id as a label, in order
     * @param own the attempts of the notices under its id
     * @param standing the attempts under which it, or the refund that carries it out, has not failed
     * @param refused whether a request with its id was refused because the refund had failed
     * @param doubled whether a refund that carries it out was also asked for under its own id, and counts there
     */
    record Labels(List<Alias> borne, List<String> bearers, List<Integer> own, List<Integer> standing, boolean refused,
            boolean doubled) {
        public Labels bearing(Alias label) {
            Map<String, Alias> latest = new TreeMap<>();
            Stream.concat(borne.stream(), Stream.of(label)).filter(one -> !one.id.isEmpty())
                    .forEach(one -> latest.merge(one.id, one, Alias::later));
            return new Labels(List.copyOf(latest.values()), bearers, own, standing, refused, doubled);
        }

        public Labels borneBy(String refund) {
            return new Labels(borne, Stream.concat(bearers.stream(), Stream.of(refund)).distinct().sorted().toList(),
                    own, standing, refused, doubled);
        }

        public Labels noticedUnder(List<Integer> attempts) {
            return new Labels(borne, bearers, attempts, standing, refused, doubled);
        }

        public Labels standingUnder(List<Integer> attempts, boolean twice) {
            return new Labels(borne, bearers, own, attempts, refused, twice);
        }

        public Labels asRefused() {
            return new Labels(borne, bearers, own, standing, true, doubled);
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
     * @param storedTries null in place of {@link Tries#NONE}
     * @param share null unless its payment has several splits
     * @param storedLabels null if no label links it, or an earlier version than 7 stored it
     */
    @Tag(1)
    record Refund(String id, int attempt, Request request, long asked, long noticed, long cited, boolean failed,
            boolean varied, Alias alias, boolean inherited, boolean separate, @Since(5) @Nullable Tries storedTries,
            @Since(6) @Nullable Share share, @Since(7) @Nullable Labels storedLabels)
            implements
                PaymentPart {
        public static Refund unknown(String id) {
            return new Refund(id, NO_CHARGE, Request.NONE, 0, 0, 0, false, false, Alias.NONE, false, false, null, null,
                    null);
        }

        public Refund ask(Request kind, long amount) {
            return new Refund(id, attempt, kind, amount, noticed, cited, failed, varied, alias, inherited, separate,
                    storedTries, share, storedLabels);
        }

        public Refund notice(Fact fact, Alias named) {
            return new Refund(id, attempt, request, asked, Math.max(noticed, fact.amount()), cited,
                    failed || fact.type() == Fact.Type.REFUND_FAILED,
                    varied || (noticed > 0 && noticed != fact.amount()), alias.later(named), inherited,
                    separate && named.id.isEmpty(), storedTries, share, storedLabels);
        }

        public Refund cite(long amount) {
            return new Refund(id, attempt, request, asked, noticed, Math.max(cited, amount), failed, varied, alias,
                    inherited, separate, storedTries, share, storedLabels);
        }

        /** Call it before {@link #cite}, which keeps only the largest amount. */
        public Refund keepLesser(long amount) {
            if (cited == 0 || cited == amount) return this;
            List<Long> lesser = Stream.concat(tries().lesser.stream(), Stream.of(Math.min(cited, amount))).distinct()
                    .sorted().limit(Tries.MOST_AMOUNTS).toList();
            return with(attempt, new Tries(tries().others, tries().failures, tries().cancelled, lesser));
        }

        public Refund under(List<Integer> attempts) {
            return with(attempts.getFirst(),
                    new Tries(List.copyOf(attempts.subList(1, attempts.size())), tries().failures, tries().cancelled,
                            tries().lesser));
        }

        public Refund failedUnder(int failure) {
            List<Integer> failures = Stream.concat(tries().failures.stream(), Stream.of(failure)).distinct().toList();
            return with(attempt, new Tries(tries().others, failures, tries().cancelled, tries().lesser));
        }

        public Refund cancel() {
            return with(attempt, new Tries(tries().others, tries().failures, true, tries().lesser));
        }

        private Refund with(int first, Tries tries) {
            return new Refund(id, first, request, asked, noticed, cited, failed, varied, alias, inherited, separate,
                    tries.equals(Tries.NONE) ? null : tries, share, storedLabels);
        }

        public Refund naming(int split) {
            return with(new Share(split, shareOrNone().carriers));
        }

        /** Notes whether a refund under another id, which names this one as its request, stands. */
        public Refund carriedBy(String other, boolean stands) {
            Stream<String> rest = shareOrNone().carriers.stream().filter(carrier -> !carrier.equals(other));
            return with(new Share(shareOrNone().split, (stands ? Stream.concat(rest, Stream.of(other)) : rest).sorted()
                    .limit(Share.MOST_CARRIERS).toList()));
        }

        private Refund with(Share next) {
            return new Refund(id, attempt, request, asked, noticed, cited, failed, varied, alias, inherited, separate,
                    storedTries, next, storedLabels);
        }

        public Refund with(Labels next) {
            return new Refund(id, attempt, request, asked, noticed, cited, failed, varied, alias, inherited, separate,
                    storedTries, share, next);
        }

        public Refund carrying(Alias label) {
            return new Refund(id, attempt, request, asked, noticed, cited, failed, varied, label, inherited, separate,
                    storedTries, share, storedLabels);
        }

        /** Without its attempts, and the amounts that other refunds gave it. */
        public Refund uncited() {
            return new Refund(id, NO_CHARGE, request, asked, noticed, 0, failed, varied, alias, inherited, separate,
                    null, share, storedLabels);
        }

        public Labels labels() {
            return storedLabels != null
                    ? storedLabels
                    : new Labels(List.of(), List.of(), ownAttempts(), failed ? List.of() : attempts(), false, false);
        }

        /** Whether a caller has sent a request with its id. */
        public boolean isWanted() {
            return asked > 0 || (storedLabels != null && storedLabels.refused);
        }

        /** Those of the notices under its own id. */
        public List<Integer> ownAttempts() {
            if (storedLabels != null) return storedLabels.own;
            return noticed > 0 ? attempts() : List.of();
        }

        /** False if it has failed under one of its attempts, or the notice that it is paired with has. */
        public boolean standsUnder(int tried) {
            if (storedLabels != null) return storedLabels.standing.contains(tried);
            return !failed && (cited == 0 || !shareOrNone().carriers.isEmpty());
        }

        private Share shareOrNone() {
            return share == null ? Share.NONE : share;
        }

        /** @param standing what it comes to together with the notice that it is paired with */
        private Deductions refunding(long amount, long standing) {
            Deductions sums = Deductions.of(amount, 0, 0);
            return shareOrNone().split == Share.ALL ? sums : sums.naming(shareOrNone().split, standing);
        }

        public Tries tries() {
            return storedTries == null ? Tries.NONE : storedTries;
        }

        @Override
        public List<Integer> attempts() {
            if (!isReported()) return List.of();
            List<Integer> all = new ArrayList<>(tries().others);
            all.addFirst(attempt);
            return all;
        }

        public boolean isReported() {
            return noticed > 0 || cited > 0;
        }

        /** Whether a request for an amount would be the refund that has been reported under its id. */
        public boolean admits(long amount) {
            return fact().amount() == amount || tries().lesser.contains(amount);
        }

        /** False for an id that was only named by a notice under another. */
        boolean exists() {
            return asked > 0 || noticed > 0;
        }

        /**
         * Of the notices that name a request, one of its own amount is the one that carries it out. It is 0 for a label that
         * no refund has any more, which has no {@link #fact}.
         */
        public long amount() {
            return cited == 0 ? Math.max(asked, noticed) : tries().lesser.contains(asked) ? asked : cited;
        }

        @Override
        public Fact fact() {
            return new Fact(failed ? Fact.Type.REFUND_FAILED : Fact.Type.REFUND_SUCCEEDED, id, amount());
        }

        /** While none of its attempts counts. */
        public Effect asAsked() {
            if (tries().cancelled) {
                // A request with no id stays paired with its notice, whichever charge comes next.
                // If that notice has a label which no request has, the label's row stands for it.
                long free = isFree() && alias.id.isEmpty() ? noticed : exists() ? 0 : cited;
                return new Effect(NO_CHARGE, Deductions.NONE, free > 0 ? free : asked, 0, free > 0 ? 1 : 0);
            }
            return new Effect(NO_CHARGE, refunding(asked, asked), asked, request == Request.MADE_UP ? 1 : 0, 0);
        }

        /** By the processor's word too, under one of its attempts. */
        public Effect asReported(int tried) {
            long amount = exists() ? fact().amount() : 0;
            boolean waiting = cited > 0 && exists() && !givesWay();
            return new Effect(tried, refunding(failed || givesWay() ? 0 : amount, standsUnder(tried) ? amount : 0),
                    amount, waiting ? 1 : 0,
                    isFree() ? 1 : 0);
        }

        /** Whether the refunds that carry it out count in its place, with no pairing. */
        public boolean givesWay() {
            return cited > 0 && (failed || (storedLabels != null && storedLabels.doubled));
        }

        /** The one that its request named, or {@link Share#ALL}. */
        public int split() {
            return shareOrNone().split;
        }

        private boolean isFree() {
            return noticed > 0 && cited == 0 && request == Request.NONE && !separate;
        }
    }

    /**
     * Whether a {@linkplain DisputeReport#isDismissal dismissal} has closed a dispute, or only an inquiry that came before it.
     *
     * @param opened the earliest second in which it was open with nothing withdrawn
     * @param dismissed the second of its latest dismissal
     */
    record Inquiry(long opened, long dismissed) {
        /** It was open from the start. */
        static final Inquiry OVER = new Inquiry(0, Dispute.NEVER);

        private static final long NOT_YET = Long.MAX_VALUE;
        private static final long AFTER_ANY_DISMISSAL = NOT_YET - 1;

        static Inquiry of(DisputeReport report) {
            long second = Math.max(0, report.second());
            if (report.isDismissal()) return new Inquiry(NOT_YET, second);
            return new Inquiry(report.movements() > 0 ? AFTER_ANY_DISMISSAL : second, Dispute.NEVER);
        }

        Inquiry join(Inquiry other) {
            return new Inquiry(Math.min(opened, other.opened), Math.max(dismissed, other.dismissed));
        }

        boolean closesIt() {
            return opened <= dismissed;
        }
    }

    /**
     * A dispute's money is that of its latest whole report, if it has one. Its state only moves forward.
     *
     * @param furthest the furthest state and the largest amount of all its notices
     * @param lostAt the latest time at which the processor said so, 0 if it gave none, or {@link #NEVER}
     * @param wonAt the same, or {@link #AMONG_MOVEMENTS}
     * @param inquiry null in place of {@link Inquiry#OVER}
     * @param others the further attempts that it was reported under, or null. No two of its attempts count together
     * @param uneven present if its notices have differed in amount, even as running totals
     */
    @Tag(2)
    record Dispute(int attempt, Fact furthest, boolean varied, long mostReinstated, long lostAt, long wonAt,
            @Since(6) @Nullable DisputeReport latest, @Since(6) @Nullable Inquiry inquiry,
            @Since(7) @Nullable List<Integer> others, @Since(7) @Nullable Boolean uneven) implements PaymentPart {
        public static final long NEVER = -1;
        /** A win was reported with its movements, which place it among the other reports better than any time. */
        private static final long AMONG_MOVEMENTS = Long.MAX_VALUE;

        public static Dispute of(int attempt, Fact fact, long reinstated, long time, @Nullable DisputeReport report) {
            long at = Math.max(0, time);
            if (report != null && report.isDismissal()) {
                return new Dispute(attempt, new Fact(Fact.Type.DISPUTE_OPENED, fact.id(), fact.amount()), false, 0,
                        NEVER,
                        NEVER, report, Inquiry.of(report), null, null);
            }
            long wonAt = report != null && report.movements() > 0 ? AMONG_MOVEMENTS : at;
            return new Dispute(attempt, fact, false, reinstated, fact.type() == Fact.Type.DISPUTE_LOST ? at : NEVER,
                    fact.type() == Fact.Type.DISPUTE_WON ? wonAt : NEVER, report,
                    report == null || fact.type() != Fact.Type.DISPUTE_OPENED ? null : Inquiry.of(report), null, null);
        }

        @Override
        public String id() {
            return furthest.id();
        }

        @Override
        public List<Integer> attempts() {
            return others == null ? List.of(attempt) : Stream.concat(Stream.of(attempt), others.stream()).toList();
        }

        /** Amounts that differ are a contradiction once any notice has named no charge, whichever came first. */
        public Dispute under(List<Integer> attempts, boolean differs) {
            boolean differed = differs || uneven != null;
            return new Dispute(attempts.getFirst(), furthest, varied || (differed && attempts.contains(NO_CHARGE)),
                    mostReinstated, lostAt, wonAt, latest, inquiry,
                    attempts.size() == 1 ? null : List.copyOf(attempts.subList(1, attempts.size())),
                    differed ? true : null);
        }

        /** @param mayGrow whether the other's amount is a running total, so that two amounts are no contradiction */
        public Dispute join(Dispute other, boolean mayGrow) {
            Fact fact = other.furthest;
            Fact.Type type = furthest.type().compareTo(fact.type()) >= 0 ? furthest.type() : fact.type();
            Inquiry both = Objects.requireNonNullElse(inquiry, Inquiry.OVER)
                    .join(Objects.requireNonNullElse(other.inquiry, Inquiry.OVER));
            if (type == Fact.Type.DISPUTE_OPENED && both.closesIt()) type = Fact.Type.DISPUTE_LOST;
            return new Dispute(other.attempt, new Fact(type, furthest.id(), Math.max(furthest.amount(), fact.amount())),
                    varied || (!mayGrow && furthest.amount() != fact.amount()),
                    Math.max(mostReinstated, other.mostReinstated), Math.max(lostAt, other.lostAt),
                    Math.max(wonAt, other.wonAt),
                    BinaryOperator.maxBy(Comparator.nullsFirst(DisputeReport.ORDER)).apply(latest, other.latest),
                    type != Fact.Type.DISPUTE_OPENED || both.equals(Inquiry.OVER) ? null : both, null, uneven);
        }

        /** False if only dismissals have told of it, as of an inquiry that came to nothing. No caller sees it then. */
        public boolean exists() {
            return inquiry == null || inquiry.opened != Inquiry.NOT_YET;
        }

        @Override
        public Fact fact() {
            return latest == null ? furthest : new Fact(furthest.type(), furthest.id(), latest.amount());
        }

        public long reinstated() {
            if (latest == null) return mostReinstated;
            // A later loss that is no report may have given back more of the same amount.
            return latest.isBefore(lostAt) && latest.amount() == furthest.amount()
                    ? mostReinstated
                    : latest.reinstated();
        }

        /** What it takes from its payment. */
        public long net() {
            return furthest.type() == Fact.Type.DISPUTE_WON
                    ? withdrawnSinceWin()
                    : Math.max(0, fact().amount() - reinstated());
        }

        /** What the processor has taken in spite of a win. One with neither movements nor a time comes after every report. */
        public long withdrawnSinceWin() {
            if (furthest.type() != Fact.Type.DISPUTE_WON || latest == null || latest.movements() == 0) return 0;
            return wonAt == AMONG_MOVEMENTS || (wonAt > 0 && latest.isAfter(wonAt)) ? latest.net() : 0;
        }
    }

    static List<Effect> effects(PaymentPart part) {
        return switch (part) {
            case Refund refund -> {
                List<Effect> effects = new ArrayList<>(List.of(refund.asAsked()));
                for (int attempt : refund.attempts()) {
                    effects.add(refund.asAsked().negate().under(attempt));
                    effects.add(refund.asReported(attempt));
                }
                yield effects;
            }
            case Dispute dispute -> {
                boolean open = dispute.fact().type() == Fact.Type.DISPUTE_OPENED;
                Deductions taken = Deductions.of(0, open ? 0 : dispute.net(), open ? dispute.net() : 0);
                List<Effect> effects = new ArrayList<>();
                for (int attempt : dispute.attempts())
                    effects.add(new Effect(attempt, taken, 0, 0, 0));
                yield effects;
            }
        };
    }
}
