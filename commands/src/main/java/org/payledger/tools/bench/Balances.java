package org.payledger.tools.bench;

/**
 * Reads balances and holds them against the books.
 *
 * @param shared other clients are writing too, so that the built-in accounts can hold anything
 */
record Balances(Population population, Mismatches mismatches, boolean shared) {
    void check(Sender sender, int account, Runnable done) {
        String id = population.id(account);
        Books.Start start = population.beginRead(account);
        sender.readAccount(id, answer -> {
            Books.Range range = shared && population.isBuiltIn(account)
                    ? new Books.Range(0, Long.MAX_VALUE)
                    : population.endRead(account, start);
            long balance = answer.body().balance;
            if (answer.status() != 200 || !id.equals(answer.body().id) || balance < range.least()
                    || balance > range.most()) {
                mismatches.add("expected " + id + " to hold " + range.least()
                        + (range.most() > range.least() ? " to " + range.most() : "")
                        + (population.isBuiltIn(account) && !shared
                                ? " (give --shared if others write to this cluster)"
                                : ""),
                        answer);
            }
            done.run();
        });
    }
}
