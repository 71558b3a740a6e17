package org.payledger.server.stripe;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * What a dispute's balance transactions have moved, in ISO minor units of its own currency. The difference of the two
 * sums is what Stripe holds.
 *
 * @param claimed all that was withdrawn, and whatever the first withdrawal left of the disputed amount
 * @param reinstated all that came back, and that same rest
 * @param movements how many transactions moved more than a fee
 * @param converted whether any is in another currency
 * @param returned whether any gave money back
 * @param whole whether all has come back, as nearly as exchange rates can tell
 */
record DisputedFunds(long claimed, long reinstated, int movements, boolean converted, boolean returned, boolean whole) {
    /** Exchange rates move between a withdrawal and its return. This is how far, if Stripe does not state the rate. */
    private static final double DRIFT = 0.1;
    /** A stated rate is rounded, and so is each amount that was converted. */
    private static final double ROUNDING_OF_RATES = 0.001;
    private static final double ROUNDING_OF_UNITS = 2;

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

        /** In the dispute's currency, where {@code first} withdrew all that is disputed. */
        BigDecimal worth(Move first, long disputed) {
            if (!converted) return BigDecimal.valueOf(units).abs();
            double share = size() / first.size() * disputed;
            if (rate > 0 && !equals(first)) share = first.rate > 0 ? share * first.rate / rate : size() / rate;
            return BigDecimal.valueOf(Math.min(share, (double) disputed));
        }
    }

    static DisputedFunds of(JsonNode dispute) {
        StripeMoney money = StripeMoney.of(dispute, "amount");
        List<Move> moves = dispute.path("balance_transactions").valueStream()
                .map(move -> Move.of(move, money.currency())).filter(move -> move.units != 0).toList();
        if (moves.isEmpty()) return new DisputedFunds(money.amount(), 0, 0, false, false, false);
        List<Move> out = moves.stream().filter(move -> move.units < 0).toList();
        List<Move> in = moves.stream().filter(move -> move.units > 0).toList();
        boolean converted = moves.stream().anyMatch(Move::converted);
        // A later withdrawal in another currency only corrects the first for the exchange rate, so it is the smaller.
        Move first = out.stream()
                .min(converted
                        ? Comparator.comparingDouble(move -> -move.size())
                        : Comparator.comparingLong(Move::created))
                .orElse(moves.getFirst());
        long rest = out.isEmpty() ? money.amount() : Math.max(0, money.amount() - sum(List.of(first), first, dispute));
        long claimed = StripeMoney.capped(sum(out, first, dispute) + rest);
        long reinstated = Math.min(claimed, sum(in, first, dispute) + (out.isEmpty() ? 0 : rest));
        double slack = !converted
                ? 0
                : in.stream().allMatch(move -> move.rate > 0)
                        ? ROUNDING_OF_RATES + ROUNDING_OF_UNITS / first.size()
                        : DRIFT;
        return new DisputedFunds(claimed, reinstated, moves.size(), converted, !in.isEmpty(),
                !in.isEmpty() && claimed - reinstated <= slack * money.amount());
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
