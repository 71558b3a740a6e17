package org.payledger.tools.bench;

import java.util.Locale;

/** The kinds of request whose latency is reported apart. */
enum Kind {
    PAYMENT, FLASH_PAYMENT, NOTIFICATION, RETRY, CUSTOMER_READ, MERCHANT_READ, FEE_READ, LOOK_UP, TOP_UP, PAYOUT;

    boolean isPayment() {
        return this == PAYMENT || this == FLASH_PAYMENT;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
