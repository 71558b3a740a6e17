package org.payledger.tools.bench;

import java.time.Duration;

/**
 * The shape of the load, whatever its rate.
 *
 * @param paymentsAlone leaves out the notifications, retries, reads and transfers of the standard mix
 * @param cards takes each payment from a processor, with no customer
 * @param stripe sends the notifications as Stripe's events
 * @param tagged starts each key with its payer's account
 * @param longNames gives accounts UUIDs for ids, and each payment two metadata fields
 * @param minimal asks for only the id of what each write has made
 * @param client leaves the sending, and the batching, to the Java client
 * @param batch the most writes in one request; 1 uses the single endpoints
 * @param linger how long a batch that is not full waits for more
 */
record Workload(int customers, int merchants, Spread spread, String currency, boolean paymentsAlone, boolean cards,
        boolean stripe,
        boolean tagged,
        boolean longNames, boolean minimal, boolean client, int batch, Duration linger) {
    /** How payments are spread over the merchants. */
    enum Spread {
        ZIPF, UNIFORM, ONE
    }
}
