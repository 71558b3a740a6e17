/** {@code payledger keys}: API keys. */
package org.payledger.tools.keys;
