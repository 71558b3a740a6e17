/** Runs the store's slow work on workers, in steps, and paces it so that the owner's thread is not held up. */
package org.payledger.storage.lsm.work;
