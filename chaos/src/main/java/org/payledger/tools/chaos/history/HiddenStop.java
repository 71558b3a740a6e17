package org.payledger.tools.chaos.history;

import java.time.Duration;

/** Most clocks were set back by so much at one of the clients' times, while nodes restarted. No ledger can tell that of a stop. */
public record HiddenStop(long at, Duration length) {}
