#!/usr/bin/env bash
# Creates two accounts, pays, and reads a balance. Running it again pays nothing more. curl 7.76 or later.
#   PAYLEDGER_URL=http://127.0.0.1:7400 PAYLEDGER_API_KEY=... bash examples/pay.sh
# For TLS with the cluster's own authority, set CURL_CA_BUNDLE=ca.pem.
set -euo pipefail

# --retry repeats the same request, key included, after a timeout, a 429 or a 503.
# The API key goes through standard input, since other users can see a command's arguments.
call() {
  curl --silent --show-error --fail-with-body --max-time 5 --retry 8 --retry-connrefused --write-out '\n' \
    --header @- --header 'Content-Type: application/json' "${PAYLEDGER_URL%%,*}$1" "${@:2}" \
    <<<"Authorization: Bearer $PAYLEDGER_API_KEY"
}

call /v1/accounts --data '{"id": "curl-customer", "kind": "customer", "currency": "USD", "opening_balance": 10000}'
call /v1/accounts --data '{"id": "curl-shop", "kind": "merchant", "currency": "USD"}'
call /v1/payments --header 'Idempotency-Key: {curl-customer}order-1001' \
  --data '{"customer": "curl-customer", "merchant": "curl-shop", "amount": 2500, "fee": 75, "currency": "USD"}'
call /v1/accounts/curl-shop
