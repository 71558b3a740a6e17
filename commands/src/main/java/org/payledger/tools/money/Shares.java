package org.payledger.tools.money;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Split;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options that divide a payment between merchants and fees. */
final class Shares {
    @Option(names = "--fee", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = "The part of the first merchant's share that goes to the fee account. Default: 0")
    private long fee;

    @Option(names = "--split", paramLabel = "MERCHANT:AMOUNT[:FEE]", description = "A part of the amount that goes to another merchant. May be repeated. The first merchant gets the rest.")
    private List<String> given = new ArrayList<>();

    /** The fee that stands beside the amount. With splits there is none, since the first of them has it. */
    long feeWithoutSplits() {
        return given.isEmpty() ? fee : 0;
    }

    /** Null if there is only the first merchant. That one is not asked for if the others take the whole amount. */
    @Nullable
    List<Split> splits(Supplier<String> first, long amount) {
        if (given.isEmpty()) return null;
        List<Split> splits = new ArrayList<>(given.stream().map(Shares::parse).toList());
        long rest = amount - splits.stream().mapToLong(Split::amount).sum();
        if (rest < 0) throw new CommandFailure("the splits come to more than the amount", ExitCode.USAGE);
        if (rest > 0 || fee > 0) splits.addFirst(new Split(first.get(), rest, fee));
        return splits;
    }

    private static Split parse(String text) {
        if (!text.matches("[^:]+(:[0-9]{1,16}){1,2}")) {
            throw new CommandFailure(
                    "--split " + text + ": give MERCHANT:AMOUNT or MERCHANT:AMOUNT:FEE, in minor units",
                    ExitCode.USAGE);
        }
        String[] parts = text.split(":", -1);
        return new Split(parts[0], Long.parseLong(parts[1]), parts.length > 2 ? Long.parseLong(parts[2]) : 0);
    }
}
