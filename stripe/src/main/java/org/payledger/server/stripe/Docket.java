package org.payledger.server.stripe;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.protocol.Reply;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Keeps the list of exceptions in step with the charges' files. Its calls block.
 *
 * @param requestsOutliveCharges see {@link Complaints}
 */
record Docket(BackgroundGateway ledger, ChargeFiles files, boolean ignoreUnnamed, boolean requestsOutliveCharges) {
    /** How often a file is read again because another node has changed it. */
    static final int ATTEMPTS = 20;

    static Problem contended() {
        return Problem.unavailable("other nodes keep changing what is known of this charge");
    }

    List<String> complaints(ChargeFile file) {
        return new Complaints(ignoreUnnamed, () -> Recollection.requests(new Naming(ledger, file).view()),
                requestsOutliveCharges).of(file);
    }

    /**
     * Call it before a file that {@link ChargeFile#lacksPayment} sends what has waited. It withdraws the exceptions of those, and
     * notes the ones that an operator had closed first.
     */
    void takeWaiting(ChargeFile file) {
        if (file.payment.isEmpty()) noteClosed(file, file.all().stream().filter(one -> wasClosed(file, one)));
    }

    /** The same for those that had no room in the file, once Stripe has given them again. */
    void takeForgotten(ChargeFile file) {
        noteClosed(file, file.all().stream().skip(ChargeFile.MAX_ENTRIES).filter(one -> wasClosedUnnamed(file, one)));
    }

    /** The same for a total of refunds that was listed without being counted. Returns whether an operator had closed it. */
    boolean takeTotal(ChargeFile file) {
        boolean isClosed = file.listed.stream().filter(Complaints::isOfTotal).anyMatch(one -> wasClosed(file, one));
        if (isClosed) file.closed = Stream.concat(Stream.of(file.id), file.closed.stream()).toList();
        return isClosed;
    }

    private static void noteClosed(ChargeFile file, Stream<Adjustment> closed) {
        file.closed = Stream.concat(file.closed.stream(), closed.map(Adjustment::id)).distinct()
                .limit(ChargeFile.MAX_ENTRIES).toList();
    }

    private boolean wasClosedUnnamed(ChargeFile file, Adjustment one) {
        return wasClosed(file, Complaints.waiting(one));
    }

    private boolean wasClosed(ChargeFile file, String complaint) {
        return file.listed.contains(complaint)
                && ledger.call(gateway -> gateway.notices.withdraw(Case.Kind.UNMATCHED, file.id, complaint))
                        .join() instanceof Reply.Kept;
    }

    private boolean wasClosed(ChargeFile file, Adjustment one) {
        PaymentName key = file.name;
        if (key == null) return wasClosedUnnamed(file, one);
        return key.byKey() && file.described(one).filter(text -> ledger
                .call(gateway -> gateway.notices.withdrawUnmatched(key.text(), text)).join() instanceof Reply.Kept)
                .isPresent();
    }

    /**
     * Judges a charge's exceptions again without an event of its own, and adds some that its events will settle.
     *
     * @param more gives those, from the file's complaints
     */
    void review(Charge charge, UnaryOperator<List<String>> more) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            OpenFile opened = files.open(ledger, charge.account(), charge.id());
            ChargeFile file = opened.file;
            List<String> standing = complaints(file);
            List<String> added = more.apply(standing);
            if (added.isEmpty() && file.listed.isEmpty()) return;
            file.list(Stream
                    .concat(file.listed.stream().filter(one -> file.isFull() || standing.contains(one)), added.stream())
                    .distinct().toList());
            if (!opened.save()) continue;
            restate(file, file.id, false);
            return;
        }
        throw contended();
    }

    /**
     * Makes the list of exceptions agree with a file. Another node may be doing so by a later one, and may have come
     * first, so it goes on until the file has stayed the same.
     */
    void restate(ChargeFile first, String subject, boolean overtaken) {
        if (!overtaken && first.listed.isEmpty() && first.settled.isEmpty()) return;
        ChargeFile file = first;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            forEach(file.listed, (gateway, one) -> gateway.flag(Complaints.kindOf(one), subject, one));
            forEach(file.settled, (gateway, one) -> gateway.withdraw(Complaints.kindOf(one), subject, one));
            if (file.id.isEmpty()) return;
            ChargeFile latest = files.open(ledger, file.account, file.id).file;
            if (latest.isFull()) return;
            // One that the file lacks is left to the node that is about to note it.
            latest.list(complaints(latest).stream().filter(latest.listed::contains).toList());
            if (Set.copyOf(latest.listed).equals(Set.copyOf(file.listed)) && file.settled.containsAll(latest.settled)) {
                return;
            }
            file = latest;
        }
        throw contended();
    }

    private void forEach(List<String> complaints, BiFunction<Gateway, String, CompletableFuture<Void>> call) {
        complaints.stream().map(one -> ledger.call(gateway -> call.apply(gateway, one))).toList()
                .forEach(CompletableFuture::join);
    }
}
