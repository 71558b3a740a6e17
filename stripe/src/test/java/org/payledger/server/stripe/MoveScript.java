package org.payledger.server.stripe;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.Notification;

/** Stories of a charge whose label leaves one unpaid key for another. */
abstract class MoveScript extends StripeScript {
    static final long AMOUNT = 500;

    MoveScript(Path dir) throws IOException {
        super(dir);
    }

    final class Race {
        final String first;
        final String second;
        final Sale sale;

        Race(int number) {
            first = "first-" + number;
            second = "second-" + number;
            sale = rig.sale(first, AMOUNT).pay();
            rig.push();
        }

        List<Event> refund() {
            sale.refund(100);
            return rig.account.take();
        }

        List<Event> label(String key) {
            sale.relabel(Map.of("payledger_key", key));
            return rig.account.take();
        }

        void pay(String key) {
            rig.payByCard(key, AMOUNT);
        }

        OpenFile open() {
            return new ChargeFiles().open(rig.background, "", sale.charge.getId());
        }

        List<String> states() {
            return List.of(rig.state(first), rig.state(second));
        }
    }

    void tell(String key, Notice notice) {
        rig.background.call(new Notification(key, true, notice)::deliver).join();
    }
}
