/** The traffic of {@code payledger up --demo}. */
package org.payledger.tools.demo;
