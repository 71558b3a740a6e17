/**
 * <b>Cases</b> are what an operator should look at. The API calls them exceptions. Each is listed once, however often
 * it is met.
 */
package org.payledger.ledger.shard.cases;
