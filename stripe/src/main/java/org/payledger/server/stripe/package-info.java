/**
 * Stripe's events, pushed or listed, as the ledger's notices.
 *
 * <p>Each event is a <em>sighting</em> of one charge, and is added to that charge's replicated <em>file</em>. The file
 * says which payment the charge belongs to, what Stripe has collected, and which of its <em>adjustments</em>, the
 * refunds and disputes, moved money. A <em>release</em> is the refund by which older API versions report an amount that
 * was never captured. A <em>dismissal</em> is the closing of a dispute for which nothing was withdrawn. What the file cannot yet place waits in it, and is an exception meanwhile.
 *
 * <p>A charge that moves from an unpaid key sends a <em>departure</em> there first, and each notice under a key bears the file's
 * <em>generation</em>, so that key's shard can refuse a stale one. A <em>lead</em> lets an unlabelled charge and a notification find each other.
 * One name, the <em>holder</em>, has a charge at a time, and a notification under any other is a <em>claim</em>.
 *
 * <p>All that a file shows reaches the ledger in one commit, and before any notification that says the charge has collected. So
 * no money is payable while part of it is known to be gone.
 *
 * <p>The file holds only what is needed to read Stripe's format. What notices mean for a payment, in any order, is the ledger's
 * to decide, as it is for every processor. {@link org.payledger.server.stripe.OldDisputes} is the exception, during an upgrade.
 *
 * <p>Each event is followed on a virtual thread of its own, and gateways are called only on theirs.
 */
package org.payledger.server.stripe;
