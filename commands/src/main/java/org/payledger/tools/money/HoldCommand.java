package org.payledger.tools.money;

import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Capture;
import org.payledger.client.model.NewHold;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger hold}. */
@Command(name = "hold", description = "Set a customer's money aside, then capture or void it.", subcommands = {
        HoldCommand.Place.class, HoldCommand.Take.class, HoldCommand.Release.class})
public final class HoldCommand {
    @Command(name = "place", description = "Set money aside for a merchant.")
    static final class Place extends KeyedCommand {
        @Mixin
        private Movement money;

        @Option(names = "--processor", paramLabel = "NAME", description = "Note a card's authorisation, which sets nothing aside.")
        private @Nullable String processor;

        @Option(names = "--expires-in", paramLabel = "SECONDS", description = "Default: 7 days")
        private @Nullable Long expiresIn;

        @Mixin
        private Metadata metadata;

        @Override
        void move() {
            var hold = new NewHold(money.customer(processor), money.to, money.amount, money.currency, expiresIn,
                    metadata.fields(), processor, metadata.reference);
            views().hold(send((client, key) -> client.placeHold(key, hold)));
        }
    }

    @Command(name = "capture", description = "Pay some or all of a hold, and release the rest.")
    static final class Take extends KeyedCommand {
        @Parameters(index = "0", paramLabel = "HOLD")
        private String hold;

        @Parameters(index = "1", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = Money.HELP)
        private long amount;

        @Mixin
        private Shares shares;

        @Mixin
        private PaymentFlags flags;

        @Mixin
        private Metadata metadata;

        @Override
        void move() {
            var capture = new Capture(amount, shares.feeWithoutSplits(), metadata.fields(),
                    shares.splits(() -> client().hold(hold)
                            .orElseThrow(() -> new CommandFailure("there is no such hold")).merchant(), amount),
                    metadata.reference, flags.keepFee, flags.confirmed);
            views()
                    .payment(send((client, key) -> client.captureHold(key, hold, capture)));
        }
    }

    @Command(name = "void", description = "Release a hold.")
    static final class Release extends KeyedCommand {
        @Parameters(paramLabel = "HOLD")
        private String hold;

        @Override
        void move() {
            views().hold(send((client, key) -> client.voidHold(key, hold)));
        }
    }
}
