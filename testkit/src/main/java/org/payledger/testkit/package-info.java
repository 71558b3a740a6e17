/** What the tests of several modules share. Nothing in the product depends on it. */
package org.payledger.testkit;
