#!/usr/bin/env bash
# Creates two accounts, pays, and reads a balance. Running it again pays nothing more. curl 7.55 or later.
#   PAYLEDGER_URL=http://127.0.0.1:7400 PAYLEDGER_API_KEY=... bash examples/pay.sh
# For TLS with the cluster's own authority, set CURL_CA_BUNDLE=ca.pem.
set -euo pipefail

# --retry repeats the same request, key included, after a timeout, a 429 or a 503. Then the next node is tried.
# The API key goes through standard input, since other users can see a command's arguments.
call() {
  local url answer head body
  head=$(mktemp) body=$(mktemp)
  # shellcheck disable=SC2064 # The names are wanted as they are now.
  trap "rm -f '$head' '$body'" RETURN
  for url in ${PAYLEDGER_URL//,/ }; do
    answer=$(curl --silent --show-error --max-time 5 --retry 4 --retry-connrefused --output "$body" --write-out '%{http_code}' \
      --dump-header "$head" --header @- --header 'Content-Type: application/json' "${url%/}$1" "${@:2}" \
      <<<"Authorization: Bearer $PAYLEDGER_API_KEY") || continue
    answer+=" $(<"$body")"
    case $answer in
      # A gateway can answer 200 too, but without an id, and its errors can have one.
      20[01]' {"id":'*) echo "${answer#* }" && return ;;
      # Only a refusal that the ledger has recorded is final. After any other error, the key may have paid.
      4*) grep -qi '^idempotent-recorded: true' "$head" && echo "refused: $answer" >&2 && return 1 ;;
    esac
  done
  echo "unknown (${answer:-no answer}): the key may have paid, so send it again later with the same key" >&2
  return 3
}

call /v1/accounts --data '{"id": "curl-customer", "kind": "customer", "currency": "USD", "opening_balance": 10000}'
call /v1/accounts --data '{"id": "curl-shop", "kind": "merchant", "currency": "USD"}'
call /v1/payments --header 'Idempotency-Key: {curl-customer}order-1001' \
  --data '{"customer": "curl-customer", "merchant": "curl-shop", "amount": 2500, "fee": 75, "currency": "USD"}'
call /v1/accounts/curl-shop
