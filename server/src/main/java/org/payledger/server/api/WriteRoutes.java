package org.payledger.server.api;

import java.util.List;
import java.util.function.Consumer;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.operations.KeyedRequests;
import org.payledger.ledger.gateway.operations.Receipt;
import org.payledger.ledger.gateway.operations.Submitter;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Json;
import org.payledger.server.http.Limits;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Routes;

/** Account creation and the keyed requests, singly and in batches. Both ways share one path. */
final class WriteRoutes {
    private static final String ACCOUNTS = "/v1/accounts";
    private static final String PAYMENTS = Operations.PAYMENT.path();
    private static final List<String> PARENTS = List.of("/v1/holds/", ACCOUNTS + "/");
    private static final Fields.Names ITEM_FIELDS = new Fields.Names("path", "key", "body");
    private static final List<Operations> OPERATIONS = List.of(Operations.values());

    private final Traffic traffic;

    WriteRoutes(Traffic traffic) {
        this.traffic = traffic;
    }

    void addTo(Routes routes) {
        routes.write(ACCOUNTS, Permission.PAYMENTS, WriteRights.FOR_ACCOUNTS, Logged.NO, Limits.BODY_BYTES, request -> {
            Answers answers = Answers.single(request, Preference.of(request));
            createAccount(request.json(), answers, 0);
            return answers;
        });
        for (Operations kind : OPERATIONS) {
            routes.write(kind.path(), kind.permission(), WriteRights.scopesFor(kind), Logged.NO, Limits.BODY_BYTES,
                    request -> single(request, kind));
        }
        routes.write("/v1/batch", Permission.PAYMENTS, WriteRights.FOR_BATCHES, Logged.NO, Limits.LARGE_BODY_BYTES,
                request -> Batch.start(request, Preference.of(request), () -> {}, "requests", this::item));
    }

    private Answers single(Request request, Operations kind) {
        IdempotencyKey key = IdempotencyKey.of(request);
        Fields body = kind == Operations.VOID && request.bodyLength() == 0 ? Fields.none() : request.json();
        Answers answers = Answers.single(request, Preference.of(request));
        submit(kind, request.parameter(), request.parameter(), key, body, answers, 0);
        return answers;
    }

    private void item(Object element, Answers answers, int item) {
        Fields fields = Fields.item(element, "each of 'requests'").only(ITEM_FIELDS);
        String path = fields.is("path", PAYMENTS) ? PAYMENTS : fields.string("path");
        if (path.equals(ACCOUNTS)) {
            answers.request.require(Permission.PAYMENTS, WriteRights.FOR_ACCOUNTS);
            createAccount(fields.object("body"), answers, item);
            return;
        }
        String id = "";
        for (String parent : PARENTS) {
            if (!path.startsWith(parent) || path.lastIndexOf('/') <= parent.length()) continue;
            id = path.substring(parent.length(), path.lastIndexOf('/'));
            path = parent + "{id}" + path.substring(path.lastIndexOf('/'));
        }
        for (Operations kind : OPERATIONS) {
            if (!kind.path().equals(path)) continue;
            answers.request.require(kind.permission(), WriteRights.scopesFor(kind));
            IdempotencyKey key = IdempotencyKey.of(fields.string("key"), "'key'");
            String decoded = id;
            try {
                decoded = Query.decodeSegment(id);
            } catch (Problem malformed) {
                // Releases before 0.5.0 took such a path as it is, and their answers must replay.
                key = new IdempotencyKey(key.text(), malformed.getMessage());
            }
            submit(kind, decoded, id, key, fields.object("body"), answers, item);
            return;
        }
        throw fields.invalid("path", "must be /v1/accounts or the path of a keyed request, such as /v1/payments");
    }

    private static void createAccount(Fields body, Answers answers, int item) {
        Gateway gateway = answers.request.gateway();
        AccountDefinition definition = Operations.definition(body);
        WriteRights.check(answers.request, definition);
        gateway.requireSwitchedOn(AccountDefinition.class, definition);
        answers.requireNoSilence(() -> gateway.calls.shardOf(SlotMap.slotOf(definition.id())));
        Precedents.create(gateway, definition, Actor.of(answers.request.actor())).whenComplete((outcome, failure) -> {
            if (failure != null) answers.noteFailure(failure);
            answers.set(item,
                    failure != null ? Answer.of(failure) : Answer.of(outcome, created -> document(created, answers)));
        });
    }

    private static Json.Body document(AccountDefinition created, Answers answers) {
        return answers.preference == Preference.MINIMAL
                ? json -> Documents.minimal(json, created.id())
                : json -> AccountRoutes.writeNew(json, created);
    }

    /** @param spelt the id with the percent escapes that it has in an item's path */
    private void submit(Operations kind, String id, String spelt, IdempotencyKey key, Fields body, Answers answers,
            int item) {
        Gateway gateway = answers.request.gateway();
        Operation operation = WriteRights.allowed(answers.request, kind.read(body, id, gateway.ids()));
        gateway.requireSwitchedOn(Operation.class, operation);
        if (kind == Operations.PAYMENT) answers.timed = traffic;
        Traffic counted = kind == Operations.PAYMENT || kind == Operations.CAPTURE ? traffic : null;
        TransactionId subject = operation.subject();
        if (subject == null) {
            requireNoSilence(answers, key, operation);
            submit(gateway, key, operation, new Attempt(answers, item, counted));
            return;
        }
        List<Operation> forms = ForeignIds.formsOf(operation, kind.subjectOf(body, id), kind.subjectOf(body, spelt));
        // Whatever names an earlier transaction may bring its metadata or its entries back.
        Consumer<Submitter> submit = attempt -> {
            requireNoSilence(answers, key, operation);
            submitAny(gateway, key, forms, attempt);
        };
        if (answers instanceof Batch batch && forms.size() == 1 && gateway.clusterVersion() >= Gateway.VERSION_9) {
            BriefAttempt.start(batch, item, counted, submit);
        } else {
            answers.startEcho(item, () -> submit.accept(new Attempt(answers, item, counted)));
        }
    }

    /** An operation needs its key's shard, and that of its subject or its payer. */
    private static void requireNoSilence(Answers answers, IdempotencyKey key, Operation operation) {
        if (!answers.hasMetSilence()) return;
        Calls calls = answers.request.gateway().calls;
        answers.requireNoSilence(() -> calls.shardOf(KeyHash.of(Hashes.sha256(), key.text()).slot()));
        TransactionId subject = operation.subject();
        if (subject != null) answers.requireNoSilence(subject::shard);
        String payer = KeyedRequests.payerOf(operation);
        if (payer != null) answers.requireNoSilence(() -> calls.shardOf(SlotMap.slotOf(payer)));
    }

    /** Goes on to the next form of an operation for as long as the key turns out to be bound to another. */
    private static void submitAny(Gateway gateway, IdempotencyKey key, List<Operation> forms, Submitter attempt) {
        submit(gateway, key, forms.getFirst(), forms.size() == 1 ? attempt : new Submitter() {
            @Override
            public boolean isWaiting() {
                return attempt.isWaiting();
            }

            @Override
            public long actor() {
                return attempt.actor();
            }

            @Override
            public void paid(Receipt receipt) {
                attempt.paid(receipt);
            }

            @Override
            public void decided(Outcome<Recorded> outcome) {
                if (outcome instanceof Outcome.Refused<Recorded> refused
                        && refused.refusal().reason() == Refusal.Reason.IDEMPOTENCY_KEY_REUSED) {
                    submitAny(gateway, key, forms.subList(1, forms.size()), attempt);
                } else {
                    attempt.decided(outcome);
                }
            }

            @Override
            public void failed(Throwable failure) {
                attempt.failed(failure);
            }
        });
    }

    private static void submit(Gateway gateway, IdempotencyKey key, Operation operation, Submitter attempt) {
        if (key.objection() == null && !Precedents.areNeeded(operation)) {
            gateway.submit(key.text(), operation, attempt);
            return;
        }
        key.ifUsable(gateway, () -> Precedents.check(gateway, key.text(), operation))
                .thenRun(() -> gateway.submit(key.text(), operation, attempt)).exceptionally(failure -> {
                    attempt.failed(failure);
                    return null;
                });
    }
}
