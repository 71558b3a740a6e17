/**
 * The API's requests and answers, as records. Amounts are in minor units, and credits are positive. A balance is a
 * {@code BigInteger}, since sums are exact beyond 64 bits. Sets of names that later servers may extend are strings.
 */
package org.payledger.client.model;
