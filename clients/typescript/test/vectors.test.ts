import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { Gateways } from '../src/gateways.js';
import { isRecorded, isRejection } from '../src/outcome.js';
import { ANYWHERE, accountTarget, idTarget, keyTarget, SLOTS } from '../src/routing.js';

const vectors = JSON.parse(readFileSync('../contract/vectors.json', 'utf8'));

test('accounts, keys and ids have the published slots and shards', () => {
  for (const { account, slot } of vectors.accounts) assert.equal(accountTarget(account), slot, account);
  for (const { key, slot } of vectors.keys) assert.equal(keyTarget(key), slot, key);
  for (const { id, shard } of vectors.ids) assert.equal(idTarget(id), shard === null ? ANYWHERE : SLOTS + shard, id);
});

test('calls go to the published gateways', () => {
  let known = new Gateways();
  for (const { rule, from, given, routes, calls } of vectors.gateways) {
    known = known.after(from, given, routes);
    for (const { key, id, to } of calls)
      assert.equal(known.byTarget.get(key ? keyTarget(key) : idTarget(id)) ?? null, to, rule);
  }
});

test('errors have the published meanings', () => {
  for (const error of vectors.errors) {
    assert.equal(isRecorded(error) ? 'refused' : isRejection(error) ? 'rejected' : 'retry', error.means, error.code);
  }
});
