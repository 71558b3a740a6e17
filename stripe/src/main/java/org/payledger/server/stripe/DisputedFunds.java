package org.payledger.server.stripe;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import tools.jackson.databind.JsonNode;

/**
 * What a dispute's balance transactions have moved, in ISO minor units of its own currency. The difference of the two
 * sums is what Stripe holds.
 *
 * @param claimed all that was withdrawn, or else the disputed amount
 * @param reinstated all that came back
 * @param rest what the first withdrawal left of the disputed amount
 * @param movements how many transactions moved more than a fee
 * @param estimated whether some transaction is in another currency and states no rate
 * @param returned whether any gave money back
 * @param whole whether all has come back, as nearly as exchange rates can tell
 */
record DisputedFunds(long claimed, long reinstated, long rest, int movements, boolean estimated, boolean returned,
        boolean whole) {
    /** A stated rate has six digits, and a converted amount is in whole units. */
    private static final double ROUNDING_OF_RATES = 0.00001;
    private static final double ROUNDING_OF_UNITS = 1;
    /** A win may lack this share at stated rates, and be whole. */
    private static final double SHORTFALL = 0.001;

    /** One balance transaction. Its rate is 0 if it states none. */
    private record Move(long units, boolean converted, double rate, long created) {
        static Move of(JsonNode move, String currency) {
            return new Move(move.path("amount").longValue(0),
                    move.hasNonNull("currency") && !move.path("currency").stringValue("").equalsIgnoreCase(currency),
                    move.path("exchange_rate").doubleValue(0), move.path("created").longValue(0));
        }

        double size() {
            return Math.abs((double) units);
        }

        boolean lacksRate() {
            return converted && rate <= 0;
        }

        /** In Stripe's units of the dispute's currency. Without rates, {@code first} withdrew all that is disputed. */
        BigDecimal worth(Move first, long disputed) {
            if (!converted) return BigDecimal.valueOf(units).abs();
            double known = rate > 0 ? rate : first.rate;
            double worth = known > 0 ? size() / known : size() / first.size() * disputed;
            return BigDecimal.valueOf(Math.min(worth, (double) (first.lacksRate() ? disputed : Long.MAX_VALUE)));
        }

        /** The share by which its worth may be off. */
        double rounding() {
            return converted ? ROUNDING_OF_RATES + ROUNDING_OF_UNITS / size() : 0;
        }
    }

    static DisputedFunds of(JsonNode dispute) {
        StripeMoney money = StripeMoney.of(dispute, "amount");
        List<Move> moves = dispute.path("balance_transactions").valueStream()
                .map(move -> Move.of(move, money.currency())).filter(move -> move.units != 0).toList();
        if (moves.isEmpty()) return new DisputedFunds(money.amount(), 0, 0, 0, false, false, false);
        List<Move> out = moves.stream().filter(move -> move.units < 0).toList();
        List<Move> in = moves.stream().filter(move -> move.units > 0).toList();
        boolean converted = moves.stream().anyMatch(Move::converted);
        // A later withdrawal in another currency only corrects the first for the exchange rate, so it is the smaller.
        Move first = out.stream()
                .min(converted
                        ? Comparator.comparingDouble(move -> -move.size())
                        : Comparator.comparingLong(Move::created))
                .orElse(moves.getFirst());
        long rest = out.isEmpty() ? 0 : money.amount() - Math.min(money.amount(), net(List.of(first), first, dispute));
        long claimed = out.isEmpty() ? money.amount() : net(out, first, dispute);
        long back = out.isEmpty() ? sum(in, first, dispute) : claimed - net(moves, first, dispute);
        long reinstated = Math.clamp(back, 0, claimed);
        double slack = converted && in.stream().noneMatch(Move::lacksRate) ? SHORTFALL : 0;
        return new DisputedFunds(claimed, reinstated, rest, moves.size(), moves.stream().anyMatch(Move::lacksRate),
                !in.isEmpty(),
                !in.isEmpty() && claimed - reinstated <= slack * money.amount() + blur(moves, first, dispute));
    }

    /** What some transactions take together. Where rounding allows that to be the disputed amount, it is. */
    private static long net(List<Move> moves, Move first, JsonNode dispute) {
        long net = sum(moves.stream().filter(move -> move.units < 0).toList(), first, dispute)
                - sum(moves.stream().filter(move -> move.units > 0).toList(), first, dispute);
        long disputed = StripeMoney.of(dispute, "amount").amount();
        long off = Math.abs(net - disputed);
        return off <= blur(moves, first, dispute) && off < net ? disputed : net;
    }

    private static double blur(List<Move> moves, Move first, JsonNode dispute) {
        return Math
                .ceil(moves.stream().mapToDouble(move -> move.rounding() * sum(List.of(move), first, dispute)).sum());
    }

    /** When a dispute's money last left, in microseconds, or 0 if some withdrawal does not say. */
    static long lastWithdrawal(JsonNode dispute) {
        LongSummaryStatistics times = dispute.path("balance_transactions").valueStream()
                .filter(move -> move.path("amount").longValue(0) < 0)
                .mapToLong(move -> Envelope.micros(move.path("created")))
                .summaryStatistics();
        return times.getMin() == 0 ? 0 : Math.max(0, times.getMax());
    }

    boolean moved() {
        return movements > 0;
    }

    private static long sum(List<Move> moves, Move first, JsonNode dispute) {
        long disputed = dispute.path("amount").longValue(0);
        return StripeMoney.rounded(
                moves.stream().map(move -> move.worth(first, disputed)).reduce(BigDecimal.ZERO, BigDecimal::add),
                StripeMoney.currency(dispute));
    }
}
