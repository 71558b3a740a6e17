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
 * @param estimated whether the first withdrawal is in another currency and states no rate, so that it stands for the disputed amount
 * @param returned whether any gave money back
 * @param whole whether all has come back, as nearly as exchange rates can tell
 */
record DisputedFunds(long claimed, long reinstated, int movements, boolean estimated, boolean returned, boolean whole) {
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

        boolean lacksRate() {
            return converted && rate <= 0;
        }

        /** The share by which its worth, or a sum with it, may be off. */
        double rounding() {
            return ROUNDING_OF_RATES + ROUNDING_OF_UNITS / size();
        }

        /** In the dispute's currency, if it is the first withdrawal. That is the disputed amount, unless its rate says otherwise. */
        double worthAsFirst(long disputed) {
            return lacksRate() || Math.abs(size() / rate - disputed) <= rounding() * disputed
                    ? disputed
                    : Math.min(size() / rate, (double) Long.MAX_VALUE);
        }

        BigDecimal worth(Move first, long disputed) {
            if (!converted) return BigDecimal.valueOf(units).abs();
            double whole = first.converted ? first.worthAsFirst(disputed) : disputed;
            double share = size() / first.size() * whole;
            if (rate > 0 && !equals(first)) share = first.rate > 0 ? share * first.rate / rate : size() / rate;
            return BigDecimal
                    .valueOf(Math.min(share, lacksRate() || first.rate <= 0 ? whole : (double) Long.MAX_VALUE));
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
        // What is left of a lowered dispute is its new amount, which rounding must not blur.
        if (converted && reinstated > 0 && claimed > money.amount()
                && Math.abs(claimed - reinstated - money.amount()) <= first.rounding() * claimed) {
            reinstated = claimed - money.amount();
        }
        double slack = !converted ? 0 : in.stream().allMatch(move -> move.rate > 0) ? first.rounding() : DRIFT;
        return new DisputedFunds(claimed, reinstated, moves.size(), first.lacksRate(), !in.isEmpty(),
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
