package org.payledger.tools.chaos.history;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Views.Entry;

/** One request. Two keyed operations are equal exactly when their keys and bodies are. */
public sealed interface Operation {
    /** Changes the ledger, so it is sent again until it has a final answer. */
    sealed interface Write extends Operation {}

    sealed interface Keyed extends Write {
        String key();

        default Funds funds() {
            return Funds.REFUSE;
        }
    }

    record OpenAccount(String id, String kind, String currency, long openingBalance,
            long creditLimit) implements Write {}

    /** The way by which a fact reaches the ledger. */
    sealed interface Channel {
        /** Pushed in the ledger's own format. */
        record Webhook() implements Channel {}

        /** The same, with the processor's time. */
        record Dated(Instant timestamp) implements Channel {}

        sealed interface OfCharge extends Channel {
            String charge();
        }

        /** Pushed in the ledger's own format, with a charge. */
        record OwnCharge(String charge, long captured, long reinstated) implements OfCharge {}

        /**
         * Stripe's dated event about a dispute of a captured charge.
         *
         * @param moves the dispute's balance transactions so far. A withdrawal is negative
         * @param converted whether Stripe books them in another currency
         */
        record DisputeTurn(Stripe capture, long second, List<Long> moves, boolean converted) implements OfCharge {
            @Override
            public String charge() {
                return capture.charge();
            }
        }

        /**
         * Pushed as Stripe's event about a charge. A number that the event leaves out is 0.
         *
         * @param created in seconds. A payment's only charge needs none, if it is captured whole
         * @param label the id of the request that a refund carries out, or empty
         */
        record Stripe(String charge, long created, long amount, long captured, long reinstated, String currency,
                String label) implements OfCharge {
            /** An event that names a key comes from this connected account, which the ledger has no reason to trust. */
            public static final String STRANGER = "acct_stranger";

            public Stripe(String charge, long created, long amount, long captured, long reinstated, String currency) {
                this(charge, created, amount, captured, reinstated, currency, "");
            }
        }

        /** Stripe's event about a refund or a dispute whose own label is the id of another payment than its charge's. */
        record Astray(Stripe event, String other) implements Channel {}

        /** Never pushed: the ledger must find it in the processor's list. */
        record Listed() implements Channel {}
    }

    /** Names the payment by its id or by its key. */
    record Notify(String event, @Nullable String payment, @Nullable String paymentKey, Fact fact,
            Channel channel) implements Write {
        public Notify(String event, @Nullable String payment, @Nullable String paymentKey, Fact fact) {
            this(event, payment, paymentKey, fact, new Channel.Webhook());
        }
    }

    /** What a write does if an account has too little. */
    enum Funds {
        REFUSE, OWE, UP_TO,
        /** Like {@link #UP_TO}, where the client knows that no other debit runs beside it. */
        UP_TO_ALONE;

        public boolean movesLess() {
            return this == UP_TO || this == UP_TO_ALONE;
        }
    }

    /**
     * @param customer empty if a card payment names none
     * @param splits empty unless they stand in place of the merchant, which is then empty
     */
    record Pay(String key, String customer, String merchant, long amount, long fee, String currency,
            @Nullable String note, @Nullable String processor, List<Views.Split> splits,
            Views.Flags flags) implements Keyed {
        /** A note that begins so is the payment's reference too. */
        public static final String REFERENCE = "invoice-";

        public @Nullable String reference() {
            return note != null && note.startsWith(REFERENCE) ? note : null;
        }

        public Pay(String key, String customer, String merchant, long amount, long fee, String currency,
                @Nullable String note, @Nullable String processor, List<Views.Split> splits) {
            this(key, customer, merchant, amount, fee, currency, note, processor, splits, Views.Flags.NONE);
        }

        public Pay(String key, String customer, String merchant, long amount, long fee, String currency,
                @Nullable String note) {
            this(key, customer, merchant, amount, fee, currency, note, null, List.of());
        }
    }

    record Transfer(String key, String from, String to, long amount, String currency, Funds funds,
            @Nullable Long exactly) implements Keyed {
        public Transfer(String key, String from, String to, long amount, String currency, Funds funds) {
            this(key, from, to, amount, currency, funds, null);
        }

        public Transfer(String key, String from, String to, long amount, String currency) {
            this(key, from, to, amount, currency, Funds.REFUSE);
        }
    }

    record MultiLeg(String key, List<Entry> legs) implements Keyed {}

    record Reverse(String key, String transaction, Funds funds) implements Keyed {
        public Reverse(String key, String transaction) {
            this(key, transaction, Funds.REFUSE);
        }
    }

    /** Without the processor's id for the refund, the ledger makes one up. */
    record Refund(String key, String payment, @Nullable String refund, long amount, Funds funds,
            @Nullable String merchant) implements Keyed {
        public Refund(String key, String payment, @Nullable String refund, long amount) {
            this(key, payment, refund, amount, Funds.REFUSE, null);
        }
    }

    record PlaceHold(String key, String customer, String merchant, long amount, String currency,
            long expiresInSeconds, @Nullable String processor) implements Keyed {
        public PlaceHold(String key, String customer, String merchant, long amount, String currency,
                long expiresInSeconds) {
            this(key, customer, merchant, amount, currency, expiresInSeconds, null);
        }

        /** What it takes from its customer's funds. */
        public long reserved() {
            return processor == null ? amount : 0;
        }
    }

    record Capture(String key, String hold, long amount, long fee, List<Views.Split> splits,
            Views.Flags flags) implements Keyed {
        public Capture(String key, String hold, long amount, long fee, List<Views.Split> splits) {
            this(key, hold, amount, fee, splits, Views.Flags.NONE);
        }

        public Capture(String key, String hold, long amount, long fee) {
            this(key, hold, amount, fee, List.of());
        }
    }

    /** It bears its key as its reference, by which its record is known. */
    record SetStatus(String key, String account, boolean blocked) implements Keyed {}

    /** It too bears its key as its reference. */
    record SetTerms(String key, String account, Views.PayoutTerms terms) implements Keyed {}

    record VoidHold(String key, String hold) implements Keyed {}

    record ReadAccount(String account, @Nullable Instant asOf) implements Operation {}

    record ReadPayable(String account) implements Operation {}

    record ReadPayment(String payment) implements Operation {}

    record ReadKey(String key) implements Operation {}

    record ReadHold(String hold) implements Operation {}

    record TakeSnapshot() implements Operation {}

    record CloseException(String id, String note) implements Operation {}

    record CreateApiKey(String secret, String role) implements Operation {
        private static final SecureRandom RANDOM = new SecureRandom();

        public static CreateApiKey random(String role) {
            byte[] bytes = new byte[24];
            RANDOM.nextBytes(bytes);
            return new CreateApiKey("plk_" + HexFormat.of().formatHex(bytes), role);
        }
    }

    record RevokeApiKey(String id, String secret) implements Operation {}

    /** A request that bears this key in place of the cluster's. Only a key that must be refused is used for more than a read. */
    record UseApiKey(String secret, Purpose purpose) implements Operation {
        public enum Purpose {
            READ, PAY_OUT, CREATE_KEY
        }
    }

    /** A write that bears a key of the role {@code payments}, and may be the only item of a batch. */
    record AtCheckout(String secret, Write write, boolean batched) implements Operation {
        public boolean isPermitted() {
            return switch (write) {
                case Pay _,PlaceHold _,Capture _,VoidHold _,Notify _ -> true;
                case Refund refund -> refund.funds() == Funds.REFUSE;
                case OpenAccount open ->
                    open.kind().equals("customer") && open.openingBalance() == 0 && open.creditLimit() == 0;
                case Transfer _,MultiLeg _,Reverse _,SetStatus _,SetTerms _ -> false;
            };
        }
    }

    /** One page of a list, by its path and query. */
    record ReadPage(String path) implements Operation {}
}
