/**
 * Checks a recorded history against the ledger's promises, with a model written from the published rules alone. It
 * shares no code with the ledger.
 *
 * <p>The argument has three steps. Clients' answers fix which writes happened ({@code Outcomes}). The feed must hold
 * exactly those writes, with the entries that the model computes for them ({@code Journal}, {@code PaymentCheck}).
 * Only then is the feed's order used, to say what each read could have seen and whether each refusal was true.
 */
package org.payledger.tools.chaos.check;
