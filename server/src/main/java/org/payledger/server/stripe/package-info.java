/**
 * Stripe's events, pushed or listed, as the ledger's facts.
 *
 * <p>An object names its payment in its metadata. Refunds and disputes do not inherit the metadata of their charge, so
 * one without its own is traced through Stripe's API, or else listed as an exception. Nothing here blocks, and gateways
 * are called only on their own threads.
 */
package org.payledger.server.stripe;
