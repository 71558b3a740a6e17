/** The commands that move money: pay, transfer, refund, reverse and hold. */
package org.payledger.tools.money;
