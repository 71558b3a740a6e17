openapi: 3.1.0
info:
  title: payledger
  version: 0.9.0
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    A double-entry ledger that applies every payment exactly once. Any node answers any request.

    Amounts are integers in minor units. A fraction, an exponent or a string is an error, and so is an unknown or
    repeated field or query parameter. Balances are exact integers of any size. Credits are positive.

    After a 429, a 503 or no answer, the outcome is unknown: send the same request with the same key.

    Any write that a batch can hold also takes the header `Prefer: return=minimal` by itself, and then answers with only its
    `id`. Those operations do not list the header, since a generated client would pay and then reject that answer.
servers:
  - url: http://127.0.0.1:7400
security:
  - apiKey: []

paths:
  /v1/accounts:
    post:
      operationId: createAccount
      summary: Create an account
      description: Idempotent by id. The same body replays; another is 422 `account_exists`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AccountRequest'}}}
      responses:
        '201': {$ref: '#/components/responses/Account'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{id}:
    get:
      operationId: getAccount
      summary: Read an account and its balance
      description: Holds everything acknowledged before the read began or, with `as_of`, everything up to that time.
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/as_of'
      responses:
        '200': {$ref: '#/components/responses/Account'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{id}/updates:
    post:
      operationId: updateAccount
      summary: Block an account's debits or allow them again, or set a merchant's payout terms
      description: It binds every request that begins after its answer. Refunds, requests with `allow_owed` and the processor's facts still apply.
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: AccountUpdateRequest
              description: It needs either `status` or `terms`. Terms replace the old ones, and any account but a merchant gets 422 `wrong_account_kind`.
              properties:
                status: {$ref: '#/components/schemas/AccountStatus'}
                terms: {$ref: '#/components/schemas/PayoutTerms'}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201':
          description: The account's status, and its terms if they were set.
          content:
            application/json:
              schema:
                type: object
                title: AccountUpdate
                required: [id, kind, currency, status]
                properties:
                  id: {type: string}
                  kind: {$ref: '#/components/schemas/AccountKind'}
                  allow_negative: {type: boolean}
                  currency: {$ref: '#/components/schemas/Currency'}
                  status: {$ref: '#/components/schemas/AccountStatus'}
                  terms: {$ref: '#/components/schemas/PayoutTerms'}
                  reference: {$ref: '#/components/schemas/Reference'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{id}/payable:
    get:
      operationId: getPayable
      summary: Read what a merchant may spend under its payout terms
      description: Holds everything acknowledged before the read began. Any account but a merchant gets 422 `wrong_account_kind`.
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: The sums.
          content:
            application/json:
              schema:
                type: object
                title: Payable
                required: [id, currency, available, delayed, reserved, payable]
                properties:
                  id: {type: string}
                  currency: {$ref: '#/components/schemas/Currency'}
                  available: {$ref: '#/components/schemas/Sum'}
                  available_text: {$ref: '#/components/schemas/IntegerText'}
                  delayed: {$ref: '#/components/schemas/Sum', description: The sales that are younger than `delay_days`.}
                  delayed_text: {$ref: '#/components/schemas/IntegerText'}
                  reserved: {$ref: '#/components/schemas/Sum', description: 'The reserve on the other sales that are younger than `reserve_days`, rounded up.'}
                  reserved_text: {$ref: '#/components/schemas/IntegerText'}
                  payable: {$ref: '#/components/schemas/Sum', description: 'available - delayed - reserved, and at least 0'}
                  payable_text: {$ref: '#/components/schemas/IntegerText'}
                  terms: {$ref: '#/components/schemas/PayoutTerms'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{id}/sub_accounts:
    get:
      operationId: listSubAccounts
      summary: List the parts of an account, one for each shard that has posted to it
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: The parts.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      title: SubAccount
                      required: [shard, balance, rights]
                      properties:
                        shard: {type: integer}
                        balance: {$ref: '#/components/schemas/Sum'}
                        balance_text: {$ref: '#/components/schemas/IntegerText'}
                        rights: {$ref: '#/components/schemas/Sum', description: What this shard may debit without asking another.}
                        rights_text: {$ref: '#/components/schemas/IntegerText'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{id}/entries:
    get:
      operationId: listEntries
      summary: Read an account's statement
      description: The first page fixes the range in the cursor, so paging neither skips nor repeats.
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/order'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page of entries, with the balances at both ends of the whole range.
          content:
            application/json:
              schema:
                type: object
                title: StatementPage
                required: [data, next_cursor, opening_balance, closing_balance, as_of]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      title: StatementLine
                      required: [transaction, type, amount, time]
                      properties:
                        transaction: {type: string}
                        type: {$ref: '#/components/schemas/TransactionType'}
                        amount: {type: integer, format: int64}
                        time: {$ref: '#/components/schemas/Time'}
                        payment: {type: string}
                        fact: {$ref: '#/components/schemas/TransactionFact'}
                        reference: {$ref: '#/components/schemas/Reference'}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
                  opening_balance: {$ref: '#/components/schemas/Sum'}
                  opening_balance_text: {$ref: '#/components/schemas/IntegerText'}
                  closing_balance: {$ref: '#/components/schemas/Sum'}
                  closing_balance_text: {$ref: '#/components/schemas/IntegerText'}
                  owed: {$ref: '#/components/schemas/Sum', description: The account's debt at the end of the range.}
                  owed_text: {$ref: '#/components/schemas/IntegerText'}
                  as_of: {$ref: '#/components/schemas/Time'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payments:
    post:
      operationId: createPayment
      summary: Move money from a customer or a card to merchants and the fee account
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PaymentRequest'}}}
      responses:
        '201': {$ref: '#/components/responses/Payment'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: findPayments
      summary: Find payments by their key, account, reference, charge or refund
      description: Give exactly one of `key`, `merchant`, `customer`, `reference`, `charge` and `refund`. The last three take only `cursor` and `limit`. A key that was refused returns that refusal, marked as recorded.
      parameters:
        - {name: key, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: merchant, in: query, schema: {type: string}}
        - {name: customer, in: query, schema: {type: string}}
        - {name: reference, in: query, schema: {$ref: '#/components/schemas/Reference'}}
        - {name: charge, in: query, description: Finds the payments that show this charge now., schema: {$ref: '#/components/schemas/Key'}}
        - {name: refund, in: query, description: Finds the payments that show a refund with this id now., schema: {$ref: '#/components/schemas/Key'}}
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
        - $ref: '#/components/parameters/order'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: With `key`, the payment as it is now. Otherwise a page of payments.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: '#/components/schemas/Payment'
                  - type: object
                    title: PaymentPage
                    required: [data, next_cursor, as_of]
                    properties:
                      data: {type: array, items: {$ref: '#/components/schemas/Payment'}}
                      next_cursor: {$ref: '#/components/schemas/NextCursor'}
                      as_of:
                        type: string
                        format: date-time
                        description: The list is whole up to this time. It is `to`, unless the ledger has not reached that yet.
        default: {$ref: '#/components/responses/Problem'}
  /v1/payments/{id}:
    get:
      operationId: getPayment
      summary: Read a payment as it is now
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {$ref: '#/components/responses/Payment'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/payments/{id}/timeline:
    get:
      operationId: getTimeline
      summary: List a payment's transactions, oldest first
      description: With `limit` or `cursor` it gives one page. With neither it gives all, and has no `next_cursor`.
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: The payment, then each fact that changed it.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Transaction'}}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/refunds:
    post:
      operationId: createRefund
      summary: Refund all or part of a payment
      description: >-
        The processor's notice of the same refund id, earlier or later, moves nothing again. If the id was generated, a
        later notice of the same amount stands in for it, and the payment then lists the refund under the notice's id. A
        second request with one id is `refund_exists`. So is one for a refund that has failed, and one with no id if a refund
        of its amount has been reported that no request has. A payment for which 1,000 were already asked is `too_many_refunds`.
        It gets 402 if a merchant or the fee account is short, unless it sets `allow_owed`. A request that only says whose a reported
        refund is needs no funds, unless that refund was matched by amount to another request, or the API key has the role `payments`.
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: RefundRequest
              required: [payment, amount]
              properties:
                payment: {type: string}
                amount: {$ref: '#/components/schemas/Amount'}
                refund: {$ref: '#/components/schemas/Key', description: The refund's id. Generated if absent.}
                merchant: {$ref: '#/components/schemas/AccountId', description: Refunds that merchant's split alone. It needs `refund`.}
                allow_owed: {$ref: '#/components/schemas/AllowOwed'}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201':
          description: The refund.
          content:
            application/json:
              schema:
                type: object
                title: Refund
                required: [id, payment, amount, transaction, created]
                properties:
                  id: {type: string}
                  payment: {type: string}
                  amount: {type: integer, format: int64}
                  merchant: {type: string}
                  metadata: {$ref: '#/components/schemas/Metadata'}
                  reference: {$ref: '#/components/schemas/Reference'}
                  transaction: {type: string}
                  created: {$ref: '#/components/schemas/Time'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers:
    post:
      operationId: createTransfer
      summary: Move money between two accounts
      description: A top-up is from `funding:USD`, and a payout is to it. `disputes:` and `owed:` take no transfers.
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: TransferRequest
              required: [from, to, amount, currency]
              properties:
                from: {type: string}
                to: {type: string}
                amount: {$ref: '#/components/schemas/Amount'}
                allow_owed: {$ref: '#/components/schemas/AllowOwed', description: Only to a `fees:` or `processor:` account.}
                up_to: {type: boolean, description: 'Moves the lesser of `amount` and what is payable, which is what is available less what payout terms withhold. The answer has the `amount` that it moved, even when it is minimal.'}
                exactly: {$ref: '#/components/schemas/Amount', description: 'For sending an `up_to` transfer again after a restore or a forced quorum: the `amount` of its first answer. The transfer then has that amount or is refused. The key takes the body with this field or without it.'}
                currency: {$ref: '#/components/schemas/Currency'}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/transfers/{id}:
    get:
      operationId: getTransfer
      summary: Read a transfer
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/keys:
    get:
      operationId: getFirstAnswer
      summary: Read the first answer of any keyed request
      description: A 404 allows no new key, since the request may still be on its way.
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: '#/components/schemas/Key'}}
      responses:
        '200':
          description: Its status and body, for as long as the key is retained.
          content:
            application/json:
              schema:
                type: object
                title: FirstAnswer
                required: [status, body]
                properties:
                  status: {type: integer}
                  body: {type: object, additionalProperties: true}
        default: {$ref: '#/components/responses/Problem'}
  /v1/transactions:
    get:
      operationId: findTransactions
      summary: List the transactions that have a reference, oldest first
      parameters:
        - {name: reference, in: query, required: true, schema: {$ref: '#/components/schemas/Reference'}}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page of them. The list holds everything acknowledged before its first page.
          content:
            application/json:
              schema:
                type: object
                title: TransactionPage
                required: [data, next_cursor]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Transaction'}}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: createTransaction
      summary: Post several legs atomically
      description: The legs must sum to zero in each currency.
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: TransactionRequest
              required: [legs]
              properties:
                legs: {type: array, minItems: 2, maxItems: 64, items: {$ref: '#/components/schemas/Leg'}}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201': {$ref: '#/components/responses/Transaction'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/transactions/{id}:
    get:
      operationId: getTransaction
      summary: Read any transaction
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {$ref: '#/components/responses/Transaction'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/reversals:
    post:
      operationId: createReversal
      summary: Undo a transfer or a multi-leg transaction, once, with opposite entries
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: ReversalRequest
              required: [transaction]
              properties:
                allow_owed: {$ref: '#/components/schemas/AllowOwed'}
                transaction: {type: string}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201': {$ref: '#/components/responses/Transaction'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/holds:
    post:
      operationId: createHold
      summary: Reserve a customer's funds for a merchant, or note a card's authorisation
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: HoldRequest
              description: It needs `customer` unless it has `processor`. A card's hold reserves nothing.
              required: [merchant, amount, currency]
              properties:
                processor: {$ref: '#/components/schemas/Processor'}
                customer: {$ref: '#/components/schemas/AccountId'}
                merchant: {$ref: '#/components/schemas/AccountId'}
                amount: {$ref: '#/components/schemas/Amount'}
                currency: {$ref: '#/components/schemas/Currency'}
                expires_in: {type: integer, minimum: 1, maximum: 31622400, default: 604800, description: Seconds.}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201': {$ref: '#/components/responses/Hold'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/holds/{id}:
    get:
      operationId: getHold
      summary: Read a hold as it is now
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {$ref: '#/components/responses/Hold'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/holds/{id}/capture:
    post:
      operationId: captureHold
      summary: Turn all or part of a hold into a payment, and release the rest
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: Capture
              description: It has either `fee` or `splits`. If the hold is a card's or has a `reference`, the payment inherits its `metadata` and `reference` where the capture gives none.
              required: [amount]
              properties:
                splits: {$ref: '#/components/schemas/Splits'}
                amount: {$ref: '#/components/schemas/Amount'}
                fee: {$ref: '#/components/schemas/AmountOrZero'}
                keep_fee: {$ref: '#/components/schemas/KeepFee'}
                confirmed: {$ref: '#/components/schemas/Confirmed'}
                metadata: {$ref: '#/components/schemas/Metadata'}
                reference: {$ref: '#/components/schemas/Reference'}
      responses:
        '201': {$ref: '#/components/responses/Payment'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/holds/{id}/void:
    post:
      operationId: voidHold
      summary: Release a hold
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content: {application/json: {schema: {type: object, additionalProperties: false}}}
      responses:
        '201': {$ref: '#/components/responses/Hold'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/batch:
    post:
      operationId: batch
      summary: Send up to 1,000 account creations and keyed requests at once
      description: Items are independent and run concurrently. An invalid item gets its own 400.
      parameters:
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              title: Batch
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    additionalProperties: false
                    title: BatchItem
                    required: [path, body]
                    properties:
                      path: {type: string, examples: [/v1/payments]}
                      key: {$ref: '#/components/schemas/Key'}
                      body: {type: object, additionalProperties: true}
      responses:
        '200': {$ref: '#/components/responses/Results'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/stream:
    post:
      operationId: stream
      summary: Send any number of calls on one connection, and take their answers in any order
      description: >-
        Each line of the body is one call to an endpoint under `/v1/`, and each line of the response is one answer. The
        response begins at once, so a chunked body may go on for as long as you like; keep reading while you write. Each
        call needs the role that its endpoint does. The node may end the response at any time, and then closes the
        connection. A call with no answer has an unknown outcome.
      parameters:
        - $ref: '#/components/parameters/Prefer'
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/StreamCall'}}}
      responses:
        '200':
          description: One line for each call, as soon as it is answered.
          content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/StreamAnswer'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/notifications:
    post:
      operationId: notify
      summary: Record a fact from the processor
      description: |
        Signed as the Standard Webhooks specification says. Any order and any repetition end in the same state.

        An id that names no payment is 404 and is listed as an exception. So is a key that was refused, or that made
        something other than a payment.
      security:
        - webhookSignature: []
      parameters:
        - $ref: '#/components/parameters/webhook-id'
        - $ref: '#/components/parameters/webhook-timestamp'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ProcessorNotification'}}}
      responses:
        '200': {$ref: '#/components/responses/Receipt'}
        '202': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/notifications/batch:
    post:
      operationId: notifyBatch
      summary: Record up to 1,000 facts under one signature
      security:
        - webhookSignature: []
      parameters:
        - $ref: '#/components/parameters/webhook-id'
        - $ref: '#/components/parameters/webhook-timestamp'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [notifications]
              properties:
                notifications: {type: array, maxItems: 1000, items: {$ref: '#/components/schemas/ProcessorNotification'}}
      responses:
        '200': {$ref: '#/components/responses/Results'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/notifications/stripe:
    post:
      operationId: notifyFromStripe
      summary: Record the facts in one of Stripe's events
      description: The metadata of the object, or of its charge, names the payment, in `payledger_payment` or `payledger_key`.
      security:
        - stripeSignature: []
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: true}}}
      responses:
        '200':
          description: The event was applied, was listed as an exception, or moved no payment's money.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string, enum: [applied, exception, ignored]}
        '202': {$ref: '#/components/responses/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/exceptions:
    get:
      operationId: listExceptions
      summary: List the matters that need an operator, oldest first
      parameters:
        - {name: status, in: query, schema: {type: string, enum: [open, closed], default: open}}
        - name: partial
          in: query
          description: Leave out the shards that do not answer, in place of answering 503.
          schema: {type: boolean, default: false}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page of exceptions.
          content:
            application/json:
              schema:
                type: object
                required: [data, next_cursor]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/ExceptionCase'}}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
                  missing_shards:
                    description: With `partial`, the shards whose exceptions this page may lack. Later pages do not go back for them.
                    type: array
                    items: {type: integer}
        default: {$ref: '#/components/responses/Problem'}
  /v1/exceptions/{id}/close:
    post:
      operationId: closeException
      summary: Close an exception with a note
      parameters:
        - $ref: '#/components/parameters/id'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [note]
              properties:
                note: {type: string, minLength: 1, maxLength: 1000}
      responses:
        '200':
          description: The exception.
          content: {application/json: {schema: {$ref: '#/components/schemas/ExceptionCase'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/trial_balance:
    get:
      operationId: getTrialBalance
      summary: Sum the debits and credits of each kind of account and currency
      description: A `from` or `to` in the future gets 400.
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/to'
      responses:
        '200':
          description: The sums after `from`, up to and including `as_of`. In each row, closing = opening + credits - debits.
          content:
            application/json:
              schema:
                type: object
                title: TrialBalance
                required: [data, as_of]
                properties:
                  as_of: {$ref: '#/components/schemas/Time'}
                  data:
                    type: array
                    items:
                      type: object
                      title: TrialBalanceRow
                      required: [kind, currency, opening, debits, credits, closing]
                      properties:
                        kind: {$ref: '#/components/schemas/AccountKind'}
                        currency: {$ref: '#/components/schemas/Currency'}
                        opening: {$ref: '#/components/schemas/Sum'}
                        opening_text: {$ref: '#/components/schemas/IntegerText'}
                        debits: {$ref: '#/components/schemas/Sum'}
                        debits_text: {$ref: '#/components/schemas/IntegerText'}
                        credits: {$ref: '#/components/schemas/Sum'}
                        credits_text: {$ref: '#/components/schemas/IntegerText'}
                        closing: {$ref: '#/components/schemas/Sum'}
                        closing_text: {$ref: '#/components/schemas/IntegerText'}
                        pending: {type: [integer, 'null'], format: int64, description: 'Only in a row of `fees`: the part of `closing` that processors had yet to confirm. It may be null for a time before the cluster was finalized at 0.8.0.'}
                        pending_text: {$ref: '#/components/schemas/IntegerText'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/snapshots:
    post:
      operationId: createSnapshot
      summary: Fix a time that covers everything acknowledged so far
      description: The ledger as of that time never changes. A read-only key may ask.
      responses:
        '201':
          description: The time, and the sum of all balances in each currency used.
          content:
            application/json:
              schema:
                type: object
                title: Snapshot
                required: [as_of, totals, partitions]
                properties:
                  as_of: {$ref: '#/components/schemas/Time'}
                  totals: {type: object, additionalProperties: {$ref: '#/components/schemas/Sum'}}
                  counted_at:
                    $ref: '#/components/schemas/Time'
                    description: >-
                      Present only if a slow count of the stored balances was used again. The totals do not show what
                      has gone wrong with a stored balance since this time.
                  partitions: {type: integer, description: How many of the feed's partitions hold everything up to that time.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/balances:
    get:
      operationId: listBalances
      summary: List every account's balance as of one time
      description: Without `as_of`, the first page takes a snapshot. Unused built-in accounts may go unlisted.
      parameters:
        - $ref: '#/components/parameters/as_of'
        - {name: partition, in: query, description: Lists one of `partitions` alone., schema: {type: integer, minimum: 0}}
        - name: partitions
          in: query
          description: How many disjoint listings to divide the accounts into, for reading in parallel.
          schema: {type: integer, minimum: 1, maximum: 16384}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page of balances.
          content:
            application/json:
              schema:
                type: object
                required: [data, next_cursor]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      title: Balance
                      required: [id, currency, balance]
                      properties:
                        id: {type: string}
                        currency: {$ref: '#/components/schemas/Currency'}
                        balance: {$ref: '#/components/schemas/Sum'}
                        balance_text: {$ref: '#/components/schemas/IntegerText'}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/feed:
    get:
      operationId: describeFeed
      summary: Count the change feed's partitions
      responses:
        '200':
          description: >-
            Partitions are numbered from 0. Their number only grows, and a node that is cut off learns of that late. To read
            everything up to a time, use a snapshot's `partitions`.
          content:
            application/json:
              schema:
                type: object
                required: [partitions]
                properties:
                  partitions: {type: integer}
        default: {$ref: '#/components/responses/Problem'}
  /v1/feed/{partition}:
    get:
      operationId: readFeed
      summary: Read one partition's transactions in order, without gaps
      parameters:
        - {name: partition, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: '#/components/parameters/from'
        - name: administration
          in: query
          description: Whether to show the records of type `administration` too, which needs an admin key.
          schema: {type: boolean, default: false}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page of transactions. The cursor is never null; ask again with it for what comes later.
          content:
            application/json:
              schema:
                type: object
                required: [data, next_cursor]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Transaction'}}
                  next_cursor: {type: string}
        default: {$ref: '#/components/responses/Problem'}

  /v1/heads:
    get:
      operationId: listHeads
      summary: Read the head of each shard's hash chain
      description: Keep them, and `payledger verify --against` can tell later whether any record before them has changed.
      responses:
        '200':
          description: The latest seal of each shard that has records. A seal follows a write by about a second.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/ChainHead'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/heads/{shard}:
    get:
      operationId: getHead
      summary: Read an earlier head
      description: It is 404 `head_not_found` if the shard has no seal at that position.
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: position, in: query, required: true, schema: {type: integer, format: int64, minimum: 1}}
      responses:
        '200':
          description: The seal as it is stored.
          content: {application/json: {schema: {$ref: '#/components/schemas/ChainHead'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/admin_log:
    get:
      operationId: readAdminLog
      summary: List who changed keys, accounts' statuses, exceptions and the cluster (admin)
      description: Oldest first. It needs every shard.
      parameters:
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page of the log.
          content:
            application/json:
              schema:
                type: object
                required: [data, next_cursor]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/AdminLogEntry'}}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/api_keys:
    get:
      operationId: listApiKeys
      summary: List the API keys (admin)
      responses:
        '200':
          description: Every key that has not been revoked, without its secret.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/ApiKey'}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: createApiKey
      summary: Create an API key (admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, role]
              properties:
                name: {type: string, minLength: 1, maxLength: 100}
                role: {$ref: '#/components/schemas/Role'}
                scopes:
                  type: array
                  items: {$ref: '#/components/schemas/Scope'}
                  description: The writes that the key may make beyond its role, which must be `read-only` or `payments`.
                max_in_flight:
                  type: integer
                  minimum: 1
                  maximum: 100000
                  description: The most writes that the key may have under way on each thread of a node. Each item of a batch counts.
                secret:
                  type: string
                  pattern: '^plk_[0-9a-fA-F]{48}$'
                  description: >-
                    Draw it from a secure random source. With it, sending the request again returns the same key;
                    without it, each attempt makes another. Another key's secret, or a revoked one, is `api_key_exists`.
      responses:
        '201':
          description: The key. Only this answer holds its secret.
          content: {application/json: {schema: {$ref: '#/components/schemas/ApiKey'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/api_keys/{id}:
    delete:
      operationId: revokeApiKey
      summary: Revoke an API key (admin)
      description: >-
        It takes two seconds. Once it has succeeded, no node accepts the key. It needs shard 0 and more than half of
        all shards, with at most three down. Otherwise it is 503, and the detail says if the key was revoked and which
        shards might still accept it. Revoking the root key also needs every node to confirm it. Sending it again gives the same answer. The last admin key that works cannot be
        revoked.
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: The key that was revoked.
          content: {application/json: {schema: {$ref: '#/components/schemas/ApiKey'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/api_keys/{id}/enable:
    post:
      operationId: enableApiKey
      summary: Turn on an API key that a restore or a forced quorum turned off (admin)
      description: It gets 401 until then, since its revocation may have been lost.
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: The key, which now works on every node.
          content: {application/json: {schema: {$ref: '#/components/schemas/ApiKey'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/status:
    get:
      operationId: getStatus
      summary: Read the state of every node and shard
      description: >-
        Asks every node, so it can take a few seconds while some are silent. A node that reaches too few shards to tell
        whether a key is revoked gives it only to the root key, or with a voucher.
      parameters:
        - name: voucher
          in: query
          description: >-
            The HMAC-SHA256, in lower-case hex, of `status voucher `, followed by the API key, under the text of the
            nodes' `peer_secret`. `payledger status` sends it if it finds a node's directory.
          schema: {type: string}
      responses:
        '200':
          description: The state.
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/routes:
    get:
      operationId: getRoutes
      summary: Read the gateways, and which slots the node that answers is leading or following
      description: A hint by which a client can save a hop. Any node answers any request.
      responses:
        '200':
          description: The numbers of nodes and shards in the cluster, and ranges of slots, each without its `to`.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, shards, slots, followed]
                properties:
                  nodes: {type: integer, description: 'With regions, those of the leading one.'}
                  shards: {type: integer}
                  slots: {type: array, items: {$ref: '#/components/schemas/SlotRange'}, description: Those that it leads.}
                  followed: {type: array, items: {$ref: '#/components/schemas/SlotRange'}, description: Those that it follows. Empty if it leads any.}
                  cluster: {type: string, description: The cluster's id.}
                  version: {type: integer, format: int64, description: Of two lists of gateways the higher version is the later.}
                  url: {type: string, description: The URL of the node that answers.}
                  slow: {type: boolean, description: 'Its machine keeps stalling, so calls should go to other nodes.'}
                  far: {type: boolean, description: 'It is outside the leading region, so calls should go to a node that is not. Absent if no regions are listed.'}
                  successor: {type: boolean, description: Its region would lead if the leading one were lost. Absent if no regions are listed.}
                  threads: {type: integer, description: How many streams it can work on at once.}
                  gateways:
                    type: array
                    description: Where a busy client should send each slot's calls. Empty if too few nodes lead nothing.
                    items:
                      type: object
                      required: [url, slots]
                      properties:
                        url: {type: string}
                        slots: {type: array, items: {$ref: '#/components/schemas/SlotRange'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster:
    get:
      operationId: getClusterMap
      summary: Read the cluster map (admin)
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/nodes:
    post:
      operationId: addNode
      summary: Add a node, which is given shards once it starts (admin)
      description: '`payledger cluster add` also writes its directory. An address in use is 422 `cluster_change_refused`.'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url, peer]
              additionalProperties: false
              properties:
                url: {type: string, examples: ['https://ledger-4.example.com:7400']}
                peer: {type: string, examples: ['ledger-4.example.com:7401']}
                zone: {type: string, maxLength: 64}
                replaces: {type: integer, description: A node to drain once this one has started.}
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/nodes/{id}:
    delete:
      operationId: drainNode
      summary: Start to move a node's replicas away, and then remove it (admin)
      description: 422 `cluster_change_refused` if there is no such node, or too few would be left.
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/can-stop:
    get:
      operationId: checkStop
      summary: Say whether some nodes can stop together while every shard serves on
      description: Give either `nodes` or `zone`. It judges only the present status, so ask with POST before a stop.
      parameters:
        - {name: nodes, in: query, schema: {type: string, examples: ['0,3']}}
        - {name: zone, in: query, schema: {type: string}}
      responses:
        '200':
          description: The verdict, whether or not it is safe.
          content: {application/json: {schema: {$ref: '#/components/schemas/StopCheck'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: reserveStop
      summary: Reserve the stop of some nodes, if every shard would serve on (admin)
      description: >-
        Give either `nodes` or `zone`. If the answer is safe, later requests count those nodes as down until they have
        restarted, or for ten minutes.
      parameters:
        - {name: nodes, in: query, schema: {type: string, examples: ['0,3']}}
        - {name: zone, in: query, schema: {type: string}}
      responses:
        '200':
          description: The verdict. Nothing is reserved unless it is safe.
          content: {application/json: {schema: {$ref: '#/components/schemas/StopCheck'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/tokens:
    post:
      operationId: createJoinToken
      summary: Make a token that admits one node (admin)
      description: '`payledger cluster token` also writes its file, with a certificate.'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                life_seconds: {type: integer, minimum: 1, maximum: 7776000, default: 86400}
      responses:
        '200':
          description: The token, which is not shown again.
          content:
            application/json:
              schema:
                type: object
                title: JoinToken
                required: [id, token, seal, expires_at]
                properties:
                  id: {type: string}
                  token: {type: string}
                  seal: {type: string, description: A key for AES that the cluster gives to the node that it admits.}
                  expires_at: {type: string, format: date-time}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/tokens/{id}:
    delete:
      operationId: revokeJoinToken
      summary: Keep a token from being used (admin)
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: It admits no node from now on.
          content:
            application/json:
              schema: {type: object, title: RevokedToken, required: [id], properties: {id: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/join:
    post:
      operationId: joinCluster
      summary: Add the node that holds a token, for `payledger node --join`
      description: >-
        It is 401 for another cluster's token, and 422 `cluster_change_refused` for one that has expired, been revoked or
        been used. Until the node has started, the same request gets the same number.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [token, attempt, url, peer, oldest_version, newest_version]
              additionalProperties: false
              properties:
                token: {type: string}
                attempt: {type: string, minLength: 32, description: A secret that the node chooses and keeps for its retries.}
                url: {type: string}
                peer: {type: string}
                zone: {type: string, maxLength: 64}
                takes_replicas: {type: boolean, default: true}
                oldest_version: {type: integer, description: The oldest cluster version that the node supports.}
                newest_version: {type: integer}
      responses:
        '200':
          description: The node's number, with the cluster's map, settings and secrets. Those may change between releases.
          content:
            application/json:
              schema:
                type: object
                title: Welcome
                required: [node]
                additionalProperties: true
                properties:
                  node: {type: integer}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/zones/{zone}:
    delete:
      operationId: drainZone
      summary: Start to drain every node of a zone (admin)
      description: 422 `cluster_change_refused` if the zone has no node or is a listed region, or too few nodes would be left.
      parameters:
        - {name: zone, in: path, required: true, schema: {type: string}}
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/regions:
    post:
      operationId: setRegions
      summary: List the regions, and start to move replicas and leaders to match (admin)
      description: 422 `cluster_change_refused` during an upgrade, or unless it names one zone for each replica, each with a node that has started.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [regions]
              additionalProperties: false
              properties:
                regions: {type: array, maxItems: 5, items: {type: string}, description: The first that is fit leads. Empty for no regions.}
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/shards:
    post:
      operationId: setShardCount
      summary: Raise the number of shards, and start to move slots to the new ones (admin)
      description: A lower count is 422 `cluster_change_refused`. While a shard is new, it removes dead nodes that hold nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [count]
              additionalProperties: false
              properties:
                count: {type: integer, minimum: 1, maximum: 4096}
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
  /v1/cluster/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Raise the cluster's version, which switches its rules and formats on for good (admin)
      description: >-
        It is 422 `cluster_change_refused` unless every node answers and supports the version, apart from dead ones whose
        replicas have been rebuilt. It answers 200 once every node and every shard follows the version, and 503 if one
        has yet to after five seconds. A version that has been reached changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              additionalProperties: false
              properties:
                version: {type: integer, minimum: 1}
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
  /v1/cluster/archive:
    post:
      operationId: setArchive
      summary: Set where the cluster keeps its archive, or how far back it reaches (admin)
      description: >-
        A field that is left out stays as it is. It is 422 `cluster_change_refused` if the answering node cannot write
        there. An earlier archive keeps what it holds, and gets a note that names the new one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                location: {type: string, description: '`s3://bucket/prefix`, or the whole path of a directory that every node has mounted.'}
                restore_days: {type: integer, minimum: 1, maximum: 36500, description: 30 for a first archive.}
                hot_days:
                  type: integer
                  minimum: 0
                  maximum: 36500
                  description: How long history stays on the nodes at least. 36500 is for ever, which is the default for a directory and for a cluster with regions. Otherwise it is 40.
                spare: {type: string, description: 'A second location, which gets a copy of all history that leaves the nodes, or `none`.'}
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
    delete:
      operationId: stopArchive
      summary: Stop archiving, and leave the archive as it is (admin)
      responses:
        '200': {$ref: '#/components/responses/ClusterMap'}
  /v1/cluster/time:
    post:
      operationId: advanceTime
      summary: Move ledger time forward, as it does not by itself follow clocks that leap over ten minutes across a stop (admin)
      description: >-
        It cannot be undone, and ages no key and no hold. A time that has passed changes nothing. One that is over a
        minute ahead of the answering node's clock is 400. To end a shard's wait for a check of the clocks, send a past
        time first, and then that answer's `clock` with the present time. That is 400 if `to` is over a second after
        `clock`, or a minute before it, or if the clocks of a shard that waits are over ten minutes ahead of `to`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to]
              additionalProperties: false
              properties:
                to: {type: string, format: date-time}
                clock: {type: string, format: date-time, description: From an answer that came before `to` was read.}
      responses:
        '200':
          description: Every shard has reached the time.
          content:
            application/json:
              schema:
                type: object
                required: [time]
                properties:
                  time: {type: string, format: date-time, description: Ledger time now.}
                  clock: {type: string, format: date-time, description: The nodes' clocks now.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/resending:
    delete:
      operationId: endResending
      summary: Say that the requests which a restore or a forced quorum lost have all been sent again (admin)
      description: >-
        Until then, an `up_to` transfer with no `exactly` gets 503, and so does a request whose refusal a lost one could
        lift. This gets 503 itself while a forced shard is still mending.
      responses:
        '200':
          description: No shard waits for lost requests.
          content:
            application/json:
              schema:
                type: object
                required: [ended]
                properties:
                  ended: {type: boolean, description: Whether any shard was still waiting.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/backups:
    post:
      operationId: logBackup
      summary: Log a backup into the cluster's own archive, for `payledger backup` (admin)
      description: Any other backup is logged by its cut of shard 0.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [time_micros]
              additionalProperties: false
              properties:
                time_micros: {type: integer, format: int64, minimum: 1, description: Microseconds since 1970.}
      responses:
        '200':
          description: It has been logged.
          content:
            application/json:
              schema:
                type: object
                required: [time_micros]
                properties:
                  time_micros: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/cuts:
    post:
      operationId: requestCut
      summary: Have this node's replica of a shard keep its files as of a time, for `payledger backup` (admin)
      description: Repeat it until the answer has a manifest. 409 `cut_missed` if the shard has passed the time.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard, time_micros]
              additionalProperties: false
              properties:
                shard: {type: integer, minimum: 0, maximum: 4095}
                time_micros: {type: integer, format: int64, minimum: 1, description: Microseconds since 1970.}
      responses:
        '200':
          description: The cut.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: {type: string}
                  manifest: {type: [string, 'null'], description: The file that lists the others.}
                  volumes: {type: array, items: {type: object}, description: The archived history that belongs to it.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster/cuts/{id}:
    get:
      operationId: readCut
      summary: Read 256 KiB of one of a cut's files (admin)
      parameters:
        - $ref: '#/components/parameters/id'
        - name: file
          in: query
          required: true
          description: '`state.hash` gives JSON instead. Its `is_cut` says whether the cut is ready. Its `hash` is that of the cut''s rows and records, or empty until they have been read. Its `origin` is the node whose work they are.'
          schema: {type: string}
        - {name: part, in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        '200':
          description: The part. A shorter one is the last.
          content: {application/octet-stream: {}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: releaseCut
      summary: Free a cut's files, as the node also does after five minutes without a call (admin)
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {description: The cut is released or unknown.}
        default: {$ref: '#/components/responses/Problem'}

  /v1/verifications:
    post:
      operationId: startVerification
      summary: Start a check of every transaction, balance and key on every replica (admin)
      description: If this node is running one already, the new one begins when that has ended. A node keeps its last 16.
      parameters:
        - {name: history, in: query, description: Whether to read the history that has left the nodes too., schema: {type: boolean, default: false}}
      responses:
        '202': {$ref: '#/components/responses/Verification'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/verifications/{id}:
    get:
      operationId: getVerification
      summary: Follow a verification (admin)
      parameters:
        - $ref: '#/components/parameters/id'
      responses:
        '200': {$ref: '#/components/responses/Verification'}
        default: {$ref: '#/components/responses/Problem'}

  /health:
    get:
      operationId: getHealth
      summary: Ask whether this node has caught up and can serve
      security: []
      parameters:
        - name: leading
          in: query
          description: With any value or none, a node outside the leading region answers 503. It changes nothing if no regions are listed.
          schema: {type: string}
      responses:
        '200':
          description: It can.
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ready]}}}}}
        default: {$ref: '#/components/responses/Problem'}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's metrics
      security: []
      responses:
        '200': {description: Prometheus text., content: {text/plain: {}}}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: Read this file
      security: []
      responses:
        '200': {description: This file., content: {application/yaml: {}}}

components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer}
    webhookSignature: {type: apiKey, in: header, name: webhook-signature}
    stripeSignature: {type: apiKey, in: header, name: Stripe-Signature}

  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}}
    as_of: {name: as_of, in: query, description: A past time. A future one is 400., schema: {$ref: '#/components/schemas/Time'}}
    from: {name: from, in: query, description: Only what came after this time., schema: {$ref: '#/components/schemas/Time'}}
    to: {name: to, in: query, description: Only what came up to this time. Defaults to now., schema: {$ref: '#/components/schemas/Time'}}
    order:
      name: order
      in: query
      description: Oldest first, or with `desc` newest first. Give the same with every page.
      schema: {type: string, enum: [asc, desc], default: asc}
    cursor: {name: cursor, in: query, description: The `next_cursor` of the page before. It gets 400 from another list or if a restore or a forced quorum has changed the pages., schema: {type: string}}
    limit:
      name: limit
      in: query
      description: A page may be shorter, even empty, and still not be the last. Go on until `next_cursor` is null.
      schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
    Idempotency-Key:
      name: Idempotency-Key
      in: header
      required: true
      description: >-
        Bare or quoted. A new key may not begin or end with a space, nor begin with a double quote. A key that starts
        `{account}` with the payer's id saves one commit. That tag is part of the key, so the same text under another tag pays again.
      schema: {$ref: '#/components/schemas/Key'}
    Prefer:
      name: Prefer
      in: header
      description: >-
        With `return=minimal`, each document of something made (status 201) has only its `id`.
        The response then has `Preference-Applied`. Refusals stay whole.
      schema: {type: string, examples: [return=minimal]}
    webhook-id: {name: webhook-id, in: header, required: true, schema: {type: string}}
    webhook-timestamp: {name: webhook-timestamp, in: header, required: true, schema: {type: integer, format: int64}}

  headers:
    Idempotent-Recorded:
      description: Present on a refusal that is recorded under its key, and on its replays. Only that allows a new key.
      schema: {type: string, enum: ['true']}
    Idempotent-Replayed:
      description: >-
        Present when the key's result was already recorded. The status and body are those of every other answer, byte for
        byte. During a fault, the only answer that you get may have it.
      schema: {type: string, enum: ['true']}

  responses:
    ClusterMap:
      description: The cluster map, with every change made before this request. Its other fields may change between releases.
      content:
        application/json:
          schema:
            type: object
            title: ClusterMap
            required: [version, members, placements]
            additionalProperties: true
            properties:
              version: {type: integer, format: int64}
              members:
                type: array
                items:
                  type: object
                  required: [id, url, peer, zone, state]
                  additionalProperties: true
                  properties:
                    id: {type: integer}
                    url: {type: string}
                    peer: {type: string}
                    zone: {type: string}
                    state: {type: string, enum: [JOINING, ACTIVE, DEAD, DRAINING, REMOVED]}
              placements:
                type: array
                description: By shard.
                items:
                  type: object
                  required: [members, goal]
                  properties:
                    members: {$ref: '#/components/schemas/NodeIds'}
                    joining: {type: integer, description: The node that the shard is being copied to.}
                    goal: {$ref: '#/components/schemas/NodeIds'}
    Account:
      description: The account.
      headers: {Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Account'}}}
    Payment:
      description: The payment.
      headers: {Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Payment'}}}
    Transfer:
      description: The transfer.
      headers: {Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Transfer'}}}
    Transaction:
      description: The transaction.
      headers: {Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Transaction'}}}
    Hold:
      description: The hold.
      headers: {Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Hold'}}}
    Receipt:
      description: The fact is durable. 200 if it is applied; 202 if it is kept for a key that has no payment yet.
      content:
        application/json:
          schema:
            type: object
            title: Receipt
            required: [status]
            properties:
              status: {type: string, enum: [applied, parked]}
    Results:
      description: Each item's own answer, in order.
      content:
        application/json:
          schema:
            type: object
            title: BatchResults
            required: [results]
            properties:
              results:
                type: array
                items:
                  type: object
                  title: BatchResult
                  required: [status, replayed, body]
                  properties:
                    status: {type: integer}
                    replayed: {type: boolean}
                    recorded: {type: boolean, description: True or absent. See the header `Idempotent-Recorded`.}
                    body: {type: object, additionalProperties: true}
    Verification:
      description: The ledger is correct if the stage is `done` and both lists are empty.
      content:
        application/json:
          schema:
            type: object
            title: Verification
            required: [id, stage, replicas, records, sub_accounts, keys, findings, unchecked]
            properties:
              id: {type: string}
              stage: {type: string, enum: [replicas, keys, done]}
              replicas: {type: integer}
              records: {type: integer, format: int64}
              sub_accounts: {type: integer, format: int64}
              keys: {type: integer, format: int64}
              findings:
                type: array
                items:
                  type: object
                  required: [kind, node, shard, subject, detail]
                  properties:
                    kind: {type: string, enum: [unbalanced, balance, chain, disagreement, rights, key, unreadable, divergence, state, archive]}
                    node: {type: integer}
                    shard: {type: integer}
                    subject: {type: string}
                    detail: {type: string}
              unchecked: {type: array, items: {type: string}, description: 'What could not be checked, and why.'}
    Problem:
      description: An RFC 9457 problem document. A 429 or 503 comes with `Retry-After`.
      headers:
        Idempotent-Replayed: {$ref: '#/components/headers/Idempotent-Replayed'}
        Idempotent-Recorded: {$ref: '#/components/headers/Idempotent-Recorded'}
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}

  # Generators make types of these names. So none is a name from a standard library, or begins with `New` as constructors do in Go.
  schemas:
    SlotRange:
      type: object
      required: [from, to, shard]
      properties:
        from: {type: integer}
        to: {type: integer}
        shard: {type: integer}
    StreamCall:
      type: object
      description: One line of at most 512 KiB.
      additionalProperties: false
      required: [id, path]
      properties:
        id: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991, description: Yours to choose. The answer repeats it.}
        method: {type: string, enum: [GET, POST, DELETE], default: POST}
        path: {type: string, description: With any query., examples: [/v1/payments]}
        key: {$ref: '#/components/schemas/Key'}
        headers:
          type: object
          additionalProperties: false
          properties:
            prefer: {type: string, description: In place of the stream's own.}
            webhook-id: {type: string}
            webhook-timestamp: {type: string}
            webhook-signature: {type: string}
            stripe-signature: {type: string}
            traceparent: {type: string, description: W3C Trace Context. A node logs it if the call is slow or fails.}
        body: {description: 'An object, or a string with its exact text. A signed body must be a string.'}
    StreamAnswer:
      type: object
      required: [id, status, replayed, body]
      properties:
        id: {type: [integer, 'null'], format: int64, description: Null if the line was too broken or too long to read it.}
        status: {type: integer}
        replayed: {type: boolean}
        recorded: {type: boolean, description: True or absent. See the header `Idempotent-Recorded`.}
        body: {type: object, additionalProperties: true}
    NodeIds: {type: array, items: {type: integer}}
    StopCheck:
      type: object
      required: [safe, nodes, reasons]
      properties:
        safe: {type: boolean}
        nodes: {$ref: '#/components/schemas/NodeIds'}
        reasons: {type: array, description: A sentence for each shard that might stop., items: {type: string}}
    Status:
      type: object
      required: [version, cluster_version, node, map_version, settled, nodes, shards, traffic, problems]
      properties:
        version: {type: string}
        cluster_version: {type: integer, description: The version whose rules and formats are switched on.}
        node: {type: integer, description: The node that answered.}
        map_version: {type: integer, format: int64}
        settled: {type: boolean, description: Whether every node and replica and slot is in its place.}
        nodes:
          type: array
          items:
            type: object
            required: [id, url, zone, state, membership, payments_per_second, disk_bytes]
            properties:
              id: {type: integer}
              url: {type: string}
              zone: {type: string}
              state: {type: string, enum: [up, catching_up, down]}
              membership: {type: string, enum: [joining, active, dead, draining]}
              version: {type: [string, 'null']}
              supports:
                type: [object, 'null']
                description: The cluster versions that the node's release can serve.
                properties:
                  oldest: {type: integer}
                  newest: {type: integer}
              payments_per_second: {type: integer}
              disk_bytes: {type: integer, format: int64}
        shards:
          type: array
          items:
            type: object
            required: [id, replicas, caught_up, goal, slots]
            properties:
              id: {type: integer}
              leader: {type: [integer, 'null']}
              replicas: {$ref: '#/components/schemas/NodeIds'}
              caught_up: {$ref: '#/components/schemas/NodeIds'}
              dependable: {$ref: '#/components/schemas/NodeIds', description: Those that count when another is to stop.}
              goal: {$ref: '#/components/schemas/NodeIds'}
              slots: {type: integer}
        regions:
          type: array
          description: In their order, and then any other zone that still holds replicas. Empty if no regions are listed.
          items:
            type: object
            required: [name, listed, leading, nodes, nodes_up, shards_led, if_lost, shards_at_risk]
            properties:
              name: {type: string}
              listed: {type: boolean}
              leading: {type: boolean, description: Whether callers are sent there. It is false while none of its nodes is up.}
              nodes: {type: integer}
              nodes_up: {type: integer}
              shards_led: {type: integer}
              if_lost:
                type: string
                enum: [serves, stops, loses_payments]
                description: What the ledger would do if the region were lost now. One that stops has lost no payment.
              shards_at_risk: {type: array, items: {type: integer}, description: Those that might not go on without it.}
        audit:
          type: object
          required: [lag_seconds, findings]
          properties:
            lag_seconds: {type: number}
            findings: {type: array, items: {type: string}}
        archive:
          type: object
          description: The ledger times that the archive alone could restore.
          required: [location, restorable_from, restorable_until, gaps]
          properties:
            location: {type: [string, 'null'], description: Null if the cluster has no archive.}
            restore_days: {type: [integer, 'null']}
            hot_days: {type: [integer, 'null'], description: Null if history stays on the nodes.}
            evicted_until: {type: [string, 'null'], format: date-time, description: All later history is on the nodes. Null if none has left.}
            history_elsewhere: {type: array, items: {type: string}, description: Earlier locations whose history has yet to be copied to this one.}
            spare: {type: [string, 'null'], description: The second location of old history.}
            volumes_without_spare: {type: [integer, 'null'], description: 'How many are not known to be there. Null if there is no such location, or some node has yet to hear of it.'}
            restorable_from: {type: [string, 'null'], format: date-time}
            restorable_until: {type: [string, 'null'], format: date-time, description: Null until some time can be restored.}
            gaps:
              type: array
              description: The times between those two that cannot be restored.
              items:
                type: object
                required: [after, before]
                properties:
                  after: {type: string, format: date-time}
                  before: {type: string, format: date-time}
        open_exceptions: {type: [integer, 'null'], description: Unknown while some shard cannot be read.}
        traffic:
          type: object
          description: Over the last few seconds. Each latency is that of the node where it is highest.
          required: [payments_per_second, p50_ms, p99_ms]
          properties:
            payments_per_second: {type: integer}
            p50_ms: {type: number}
            p99_ms: {type: number}
        problems: {type: array, items: {type: string}, description: Sentences for an operator. Empty if all is well.}
        to_do: {type: array, items: {type: string}, description: 'Steps that an operator has yet to take, such as finalizing an upgrade. They are no problems.'}
    AccountId: {type: string, pattern: '^[A-Za-z0-9_.-]{1,128}$', description: A new account's id may not be `.` or `..`.}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    AmountOrZero: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    # Generators give an `integer` 32 or 64 bits, and some a `number` fewer. Said this way, it is left to the JSON parser.
    Sum:
      description: An integer of any size. Unless your parser keeps those exact, read the `_text` field beside it.
      not: {not: {type: integer}}
    IntegerText: {type: string, pattern: '^-?[0-9]+$', description: 'The field without `_text`, for parsers that round large numbers.'}
    Currency: {type: string, pattern: '^[A-Z]{3}$', description: An ISO 4217 code.}
    Key: {type: string, pattern: '^[ -~]{1,255}$'}
    Time: {type: string, format: date-time, examples: ['2027-01-05T14:30:00.000000Z']}
    NextCursor: {type: [string, 'null'], description: Null on the last page.}
    Role: {type: string, enum: [read-only, payments, read-write, admin]}
    Scope: {type: string, enum: [accounts, payouts, top_ups, debts, risk, exceptions]}
    Actor: {type: string, description: The id of the API key whose attempt was executed.}
    Metadata:
      type: object
      description: Part of the body that a key is bound to. It can never be erased, so put no personal data in it.
      maxProperties: 20
      propertyNames: {minLength: 1, maxLength: 64}
      additionalProperties: {type: string, maxLength: 500}
    AccountKind: {type: string, enum: [customer, merchant, internal, fees, funding, disputes, owed, processor]}
    AccountStatus: {type: string, enum: [active, debits_blocked]}
    PayoutTerms:
      type: object
      additionalProperties: false
      description: How much of a merchant's sales it may not spend yet. A field that a request omits is 0. An account shows them only if they withhold something.
      properties:
        delay_days: {type: integer, minimum: 0, maximum: 180, description: Sales of fewer UTC days ago are withheld whole.}
        reserve_bps: {type: integer, minimum: 0, maximum: 10000, description: The share of the other sales that is withheld. 1000 is 10%.}
        reserve_days: {type: integer, minimum: 0, maximum: 180, description: 'For how long that share is withheld. With a reserve, it must exceed `delay_days`.'}
    Reference: {type: string, pattern: '^[ -~]{1,255}$', description: What the transaction can be found by for ever. It need not be unique.}
    Processor:
      type: string
      pattern: '^[a-z0-9_-]{1,32}$'
      description: The money comes from `processor:<name>:<currency>`, and is pending until the processor confirms it.
    KeepFee: {type: boolean, description: 'Refunds and disputes return no fee, so the merchant bears all of them. An answer has it only if it is true.'}
    Confirmed: {type: boolean, description: 'A wallet payment is made together with its `payment.succeeded`. It is not for a card. An answer has it only if it is true.'}
    AllowOwed: {type: boolean, description: It is never refused for lack of funds. What an account lacks appears on its `owed:` account.}
    Split:
      type: object
      additionalProperties: false
      required: [merchant, amount, fee]
      properties:
        merchant: {$ref: '#/components/schemas/AccountId'}
        amount: {$ref: '#/components/schemas/Amount'}
        fee: {$ref: '#/components/schemas/AmountOrZero'}
    Splits:
      type: array
      description: Different merchants, whose amounts add up to the payment's.
      minItems: 1
      maxItems: 64
      items: {$ref: '#/components/schemas/Split'}
    AccountRequest:
      type: object
      additionalProperties: false
      required: [id, kind, currency]
      properties:
        id: {$ref: '#/components/schemas/AccountId'}
        kind: {type: string, enum: [customer, merchant, internal]}
        allow_negative: {type: boolean, description: Only for an internal account. It is then never short of funds.}
        currency: {$ref: '#/components/schemas/Currency'}
        opening_balance: {$ref: '#/components/schemas/AmountOrZero', description: 'Comes from `funding:`.'}
        credit_limit: {$ref: '#/components/schemas/AmountOrZero'}
    Account:
      type: object
      description: A read with `as_of` has that time in place of `held`, `owed`, `pending`, `available` and `status`. Only reads have the `_text` fields.
      required: [id, kind, currency, balance, credit_limit, sub_accounts]
      properties:
        id: {type: string}
        kind: {$ref: '#/components/schemas/AccountKind'}
        allow_negative: {type: boolean, description: True or absent.}
        status: {$ref: '#/components/schemas/AccountStatus'}
        terms: {$ref: '#/components/schemas/PayoutTerms'}
        currency: {$ref: '#/components/schemas/Currency'}
        balance: {$ref: '#/components/schemas/Sum'}
        balance_text: {$ref: '#/components/schemas/IntegerText'}
        held: {$ref: '#/components/schemas/Sum', description: Reserved by open holds.}
        held_text: {$ref: '#/components/schemas/IntegerText'}
        owed: {$ref: '#/components/schemas/Sum', description: Debt that later funds repay first.}
        owed_text: {$ref: '#/components/schemas/IntegerText'}
        pending: {$ref: '#/components/schemas/Sum', description: The part of the balance that processors have yet to confirm.}
        pending_text: {$ref: '#/components/schemas/IntegerText'}
        available: {$ref: '#/components/schemas/Sum', description: balance + credit_limit - held - owed - pending}
        available_text: {$ref: '#/components/schemas/IntegerText'}
        credit_limit: {type: integer, format: int64}
        sub_accounts: {type: integer, description: How many shards hold a part of it now.}
        as_of: {$ref: '#/components/schemas/Time'}
    PaymentRequest:
      type: object
      additionalProperties: false
      description: It needs `customer` unless it has `processor`, and either `merchant` and `fee` or `splits`. Beside `fee`, an empty `splits` counts as absent.
      required: [amount, currency]
      properties:
        processor: {$ref: '#/components/schemas/Processor'}
        splits: {$ref: '#/components/schemas/Splits'}
        customer: {$ref: '#/components/schemas/AccountId'}
        merchant: {$ref: '#/components/schemas/AccountId'}
        amount: {$ref: '#/components/schemas/Amount'}
        fee: {$ref: '#/components/schemas/AmountOrZero', description: At most the amount. The merchant gets the rest.}
        keep_fee: {$ref: '#/components/schemas/KeepFee'}
        confirmed: {$ref: '#/components/schemas/Confirmed'}
        currency: {$ref: '#/components/schemas/Currency'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        reference: {$ref: '#/components/schemas/Reference'}
    Payment:
      type: object
      required: [id, status, customer, merchant, amount, fee, currency, metadata, created, amount_refunded,
                 amount_disputed, refunds, disputes, entries]
      properties:
        id: {type: string}
        status: {type: string, enum: [pending, failed, succeeded]}
        customer: {type: [string, 'null']}
        merchant: {type: [string, 'null'], description: Null if it has splits.}
        processor: {type: string}
        splits: {$ref: '#/components/schemas/Splits'}
        amount: {type: integer, format: int64}
        fee: {type: integer, format: int64}
        keep_fee: {$ref: '#/components/schemas/KeepFee'}
        confirmed: {$ref: '#/components/schemas/Confirmed'}
        currency: {$ref: '#/components/schemas/Currency'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        reference: {$ref: '#/components/schemas/Reference'}
        created: {$ref: '#/components/schemas/Time'}
        amount_refunded: {type: integer, format: int64, description: 'Succeeded refunds, capped at the amount.'}
        amount_disputed: {type: integer, format: int64, description: 'Open and lost disputes, less what was reinstated, and what was withdrawn since a win, capped at the amount.'}
        charge: {type: string, description: "The processor's charge that the payment is bound to, if it is."}
        processor_account: {type: string, description: The connected account that made that charge.}
        amount_captured: {type: integer, format: int64, description: What that charge has collected. The rest has gone back.}
        refunds:
          type: array
          items:
            type: object
            required: [id, amount, status]
            properties:
              id: {type: string}
              amount: {type: integer, format: int64}
              status: {type: string, enum: [succeeded, failed]}
              merchant: {type: string, description: 'The split that it was asked of, if the payment has several.'}
              processor_id: {type: string, description: "The processor's id, if the refund is listed under another."}
              reported: {type: boolean, description: 'False or absent. It is present until the processor reports a refund that you started, and for one of a charge that has failed.'}
              presumed: {type: boolean, description: 'True or absent. It is present if a refund that you started with no id is taken for this one only because their amounts are equal.'}
        disputes:
          type: array
          items:
            type: object
            required: [id, amount, status]
            properties:
              id: {type: string}
              amount: {type: integer, format: int64}
              status: {type: string, enum: [open, lost, won]}
              amount_reinstated: {type: integer, format: int64, description: 'What the processor has given back, if anything.'}
              amount_withdrawn: {type: integer, format: int64, description: 'What the processor has taken for a won dispute since its win, and not given back, if anything.'}
        entries:
          type: array
          description: The payment's current net for each account.
          items: {$ref: '#/components/schemas/NetAmount'}
    NetAmount:
      type: object
      required: [account, amount]
      properties: {account: {type: string}, amount: {type: integer, format: int64}}
    Leg:
      type: object
      additionalProperties: false
      required: [account, amount, currency]
      properties:
        account: {type: string}
        amount: {type: integer, format: int64, description: Negative for a debit.}
        currency: {$ref: '#/components/schemas/Currency'}
    Transfer:
      type: object
      required: [id, from, to, amount, currency, metadata, created, entries]
      properties:
        id: {type: string}
        from: {type: string}
        to: {type: string}
        amount: {type: integer, format: int64}
        currency: {$ref: '#/components/schemas/Currency'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        reference: {$ref: '#/components/schemas/Reference'}
        created: {$ref: '#/components/schemas/Time'}
        entries: {type: array, items: {$ref: '#/components/schemas/NetAmount'}}
    TransactionType:
      type: string
      enum: [account, account_update, opening, payment, transfer, transaction, notification, refund, hold, hold_end, reversal, shortfall, repayment, administration]
    TransactionFact:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [payment.processing, payment.succeeded, payment.failed, refund.succeeded, refund.failed,
                                    dispute.opened, dispute.lost, dispute.won]}
        refund: {type: string}
        dispute: {type: string}
        amount: {type: integer, format: int64}
        charge: {type: string, description: Only the facts of the charge that the payment is bound to count.}
        processor_account: {type: string}
        amount_captured: {type: integer, format: int64, description: "The charge's running total."}
        amount_reinstated: {type: integer, format: int64, description: "The dispute's running total."}
        amount_withdrawn: {type: integer, format: int64, description: 'What the processor has taken for a won dispute since its win, and not given back, if anything.'}
        refund_request: {type: string, description: The ledger's id of the refund that this one carries out.}
        movements: {type: integer, format: int64, description: "How often Stripe has withdrawn or returned money for the dispute. A fact that has this gives the dispute's whole state, and replaces its earlier facts."}
        amount_unlisted: {type: integer, format: int64, description: "How much of Stripe's total of refunds no event has described. It counts as refunded until other refunds explain it, or a later fact replaces it."}
        charge_amount: {type: integer, format: int64, description: What the charge was made for.}
        charge_created: {type: string, format: date-time, description: When the processor made the charge.}
        trusted: {type: boolean, description: "False or absent. It is present if the account was not known to speak for the payment. Its facts then count only if another of them lacks this."}
    Transaction:
      type: object
      required: [id, type, time, entries]
      properties:
        id: {type: string}
        type: {$ref: '#/components/schemas/TransactionType'}
        time: {$ref: '#/components/schemas/Time'}
        entries: {type: array, items: {$ref: '#/components/schemas/Leg'}}
        pending: {type: array, items: {$ref: '#/components/schemas/Leg'}, description: 'By how much it changes each account''s pending money, if it does.'}
        processor: {type: string}
        keep_fee: {$ref: '#/components/schemas/KeepFee'}
        confirmed: {$ref: '#/components/schemas/Confirmed'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        reference: {$ref: '#/components/schemas/Reference'}
        payment: {type: string}
        fact: {$ref: '#/components/schemas/TransactionFact'}
        hold: {type: string}
        reverses: {type: string}
        reversed_by: {type: string, description: Only in a look-up by id.}
        account: {type: object, additionalProperties: true, description: The answer that the account's creation or update got.}
        actor: {$ref: '#/components/schemas/Actor', description: "Absent in the answer to a write, and for notifications, the ledger's own work and records from before release 0.8.0."}
        action: {type: string, description: Only in a record of the administrative log.}
        subject: {type: string, description: Only in a record of the administrative log.}
    Hold:
      type: object
      required: [id, status, customer, merchant, amount, currency, metadata, expires, created]
      properties:
        id: {type: string}
        status: {type: string, enum: [open, captured, voided, expired]}
        customer: {type: [string, 'null']}
        merchant: {type: string}
        processor: {type: string}
        amount: {type: integer, format: int64}
        currency: {$ref: '#/components/schemas/Currency'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        reference: {$ref: '#/components/schemas/Reference'}
        expires: {$ref: '#/components/schemas/Time'}
        created: {$ref: '#/components/schemas/Time'}
        payment: {type: string}
    FactType:
      type: string
      enum: [payment.succeeded, payment.failed, refund.succeeded, refund.failed, dispute.opened, dispute.lost, dispute.won]
    ProcessorNotification:
      type: object
      description: It has either `payment` or `payment_key`. Refund and dispute types carry that refund's or dispute's id and amount.
      additionalProperties: false
      required: [id, type]
      if: {required: [payment]}
      then: {not: {required: [payment_key]}}
      else: {required: [payment_key]}
      dependentSchemas:
        amount_captured:
          if: {properties: {type: {const: payment.failed}}, additionalProperties: true}
          else: {properties: {amount_captured: {minimum: 1}}, additionalProperties: true}
      properties:
        id: {$ref: '#/components/schemas/Key'}
        type: {$ref: '#/components/schemas/FactType'}
        payment: {type: string, description: The id of a payment or of a card's hold.}
        payment_key: {$ref: '#/components/schemas/Key'}
        charge: {$ref: '#/components/schemas/Key', description: 'The processor''s id of the charge. With it, every type but `payment.failed` needs `amount_captured`.'}
        amount_captured: {$ref: '#/components/schemas/AmountOrZero', description: The charge's running total. Only `payment.failed` may have 0.}
        amount_reinstated: {$ref: '#/components/schemas/AmountOrZero', description: The dispute's running total. It needs `charge`.}
        refund: {$ref: '#/components/schemas/Key'}
        dispute: {$ref: '#/components/schemas/Key'}
        amount: {$ref: '#/components/schemas/Amount'}
        timestamp:
          type: string
          format: date-time
          description: When it happened at the processor. It tells a late win from a contradiction, and a fact that names a key from one for an earlier use of that key, which moves nothing.
    ExceptionCase:
      type: object
      required: [id, kind, subject, detail, created, status]
      properties:
        id: {type: string}
        kind: {type: string, enum: [contradiction, excess, unmatched, unknown_payment, pending_too_long, second_charge, unfollowed,
                      healing_gap, stranded_slots]}
        subject: {type: string}
        detail: {type: string}
        detail_parts:
          type: array
          description: The detail in order, as pieces of text and amounts, for showing its amounts in major units.
          items: {$ref: '#/components/schemas/DetailPart'}
        created: {$ref: '#/components/schemas/Time'}
        status: {type: string, enum: [open, closed]}
        note: {type: string, description: The first note that it was closed with.}
        already_closed:
          type: boolean
          description: Only in the answer to closing. True if another note had closed it, so that yours was not kept.
    DetailPart:
      type: object
      description: Has either `text` or `amount`.
      properties:
        text: {type: string}
        amount: {type: integer, format: int64, description: In minor units.}
        currency: {type: string, description: 'The amount''s currency. If it is absent, that is the currency of the subject.'}
    AdminLogEntry:
      type: object
      required: [time, action, subject]
      properties:
        time: {$ref: '#/components/schemas/Time'}
        clock: {$ref: '#/components/schemas/Time', description: 'What the nodes'' clocks said, if ledger time had not followed them.'}
        actor: {$ref: '#/components/schemas/Actor', description: Absent for a node that joined with a token.}
        action: {type: string, description: Such as `api_key.create`. Later releases may add more.}
        subject: {type: string}
    ChainHead:
      type: object
      required: [shard, position, time, hash]
      properties:
        shard: {type: integer}
        position: {type: integer, format: int64}
        time: {$ref: '#/components/schemas/Time'}
        hash: {type: string, description: 'In hex, the SHA-256 chain over every record of the shard before this position.'}
        archived: {type: boolean, description: Whether the seal has left the nodes with the old history. Only in a look-up by position.}
    ApiKey:
      type: object
      required: [id, name, role, enabled]
      properties:
        id: {type: string}
        name: {type: string}
        role: {$ref: '#/components/schemas/Role'}
        scopes: {type: array, items: {$ref: '#/components/schemas/Scope'}, description: Absent if it has none.}
        max_in_flight: {type: integer, description: Absent if it has no limit.}
        enabled: {type: boolean, description: 'False once it is revoked, and after a restore or a forced quorum until it is turned on.'}
        created: {$ref: '#/components/schemas/Time', description: Absent for the key that the cluster began with.}
        secret: {type: string}
    Problem:
      type: object
      required: [type, title, status, code, detail, retryable]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        retryable: {type: boolean}
        code:
          type: string
          enum: [invalid_request, unauthorized, forbidden, not_found, method_not_allowed, too_large, insufficient_funds,
                 account_not_found, payment_not_found, transaction_not_found, hold_not_found, exception_not_found, head_not_found,
                 api_key_not_found, verification_not_found, key_not_found, account_blocked,
                 currency_mismatch, wrong_account_kind, idempotency_key_expired,
                 idempotency_key_reused, account_exists, already_reversed, not_reversible, refund_exceeds_payment,
                 refund_exists, too_many_refunds, hold_ended, capture_exceeds_hold, last_admin_key, too_many_api_keys,
                 api_key_exists, cluster_change_refused, cut_missed, id_lost,
                 overloaded, unavailable]
