package org.payledger.ledger.shard.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.NewRow;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Tail;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
/** Searches a shard for the keys and accounts that another shard's {@link Tail} decides too. */
public final class RivalResults {
    /** Only their keys are looked at, and each page's query carries all the deeds. */
    private static final int RESULTS_PER_PAGE = 20_000;

    private RivalResults() {}

    public static Reply page(KeyBook keys, long keyLifeMicros, Query.RivalResults query) {
        Map<Digest, List<Deed>> deeds = query.deeds().stream()
                .collect(Collectors.groupingBy(deed -> deed.key().digest()));
        List<Deed> rivalled = new ArrayList<>();
        // An earlier result is of an earlier use of the key, and one that came after the deed's key had expired is of a later.
        ObjLongConsumer<Deed> meet = (deed, time) -> {
            if (time > Math.min(query.after(), deed.time())
                    && (time - deed.time() <= keyLifeMicros || !keys.forgotten(deed.time()))) {
                rivalled.add(deed);
            }
        };
        if (query.cursor().length == 0)
            query.deeds().forEach(deed -> meet.accept(deed, decidedReservation(keys, deed.key())));
        // Another replica may have dropped the forgotten results.
        byte[] from = ImpliedReservations.resultsFrom(query.cursor(), Math.max(query.after(), keys.horizon() - 1));
        Rows.Page<KeyResult> page = keys.results.page(from,
                key -> ImpliedReservations.reservationTimeOf(key) <= query.until(),
                RESULTS_PER_PAGE);
        for (Rows.Row<KeyResult> row : page.rows()) {
            for (Deed deed : deeds.getOrDefault(RowKeys.digestOf(row.key()), List.of())) {
                if (impliesItsReservation(row.value()))
                    meet.accept(deed, ImpliedReservations.reservationTimeOf(row.key()));
            }
        }
        return new Reply.Rivalled(rivalled, page.next());
    }

    public static Reply accounts(AccountBook book, Query.RivalRows query) {
        return new Reply.Names(query.rows().stream().filter(row -> {
            Account own = book.find(row.account());
            return own != null && row.differsFrom(own.kind, own.currency);
        }).map(NewRow::account).toList(), RowKeys.FIRST);
    }

    /**
     * Whether a mending could rebuild a result's reservation. If not, the result decides its key only on a shard that has the reservation
     * too. Any other shard may have lost it, and rightly let the key be used again.
     */
    public static boolean impliesItsReservation(KeyResult result) {
        return !(result instanceof KeyResult.Refused refused) || refused.origin() != null;
    }

    /** The time of the reservation that the shard has for a key, if it has that reservation's result too, and otherwise 0. */
    public static long decidedReservation(KeyBook keys, KeyHash key) {
        KeyReservation reservation = keys.reservation(RowKeys.key(key));
        return reservation == null || keys.result(key, reservation.time()) == null ? 0 : reservation.time();
    }
}
