// Makes the calls of the scenarios that all clients share, as clients/contract/README.md describes.

import dns from 'node:dns';
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { Ledger, LedgerError } from 'payledger';

const settings = JSON.parse(process.env.SETTINGS ?? '');
const { urls, api_key: apiKey, webhook_secret: webhookSecret, ca, addresses } = settings;
const attemptTimeoutMs = settings.attempt_timeout_ms;
if (addresses) {
  const found = addresses.map((address: string) => ({ address, family: 4 }));
  Reflect.set(dns, 'lookup', (_name: string, _options: object, done: (error: null, found: object) => void) =>
    setImmediate(done, null, found),
  );
}
const ledger = new Ledger({ urls, apiKey, webhookSecret, attemptTimeoutMs, ca: ca && readFileSync(ca, 'utf8') });

async function make(call: string, args: unknown[], options: object): Promise<object> {
  try {
    const result = await Reflect.get(ledger, call).call(ledger, ...args, options);
    if (result === undefined) return { outcome: 'absent' };
    if (result.toArray) return { outcome: 'found', value: await result.toArray() };
    if (result.id || !result.kind) return { outcome: 'found', value: result };
    return { outcome: result.kind, value: result.value, replayed: result.replayed, code: result.problem?.code };
  } catch (error) {
    if (!(error instanceof LedgerError)) throw error;
    return { outcome: error.retryable ? 'unknown' : 'refused', code: error.problem.code };
  }
}

createInterface({ input: process.stdin }).on('line', async (line) => {
  const { id, call, args, options, timeout_ms: timeoutMs } = JSON.parse(line);
  const result = { id, ...(await make(call, args, { ...options, timeoutMs })) };
  console.log(JSON.stringify(result, (_, value) => (typeof value === 'bigint' ? String(value) : value)));
});
