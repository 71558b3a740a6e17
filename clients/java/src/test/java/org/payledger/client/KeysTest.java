package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;

/** Callers derive a key again after a crash, perhaps with a later release, so these texts may never change. */
class KeysTest {
    @Test
    void aRequestIsTaggedWithItsPayer() {
        assertThat(Keys.tagged(new NewPayment("ann", "shop", 1, 0, "USD"), "1")).isEqualTo("{ann}1");
        assertThat(Keys.tagged(new NewHold("ann", "shop", 1, "USD"), "1")).isEqualTo("{ann}1");
        assertThat(Keys.tagged(new NewTransfer("shop", "ann", 1, "USD"), "1")).isEqualTo("{shop}1");
        assertThat(Keys.tagged(new NewTransfer("funding:USD", "ann", 1, "USD"), "1")).isEqualTo("{ann}1");
        assertThat(Keys.tagged(new NewTransfer("processor:acme:USD", "ann", 1, "USD"), "1")).isEqualTo("{ann}1");
    }

    @Test
    void aCardWithNoCustomerNeedsNoTag() {
        assertThat(Keys.tagged(NewPayment.byCard("acme", "shop", 1, 0, "USD"), "1")).isEqualTo("1");
        assertThat(Keys.tagged(NewHold.byCard("acme", "shop", 1, "USD"), "1")).isEqualTo("1");
    }
}
