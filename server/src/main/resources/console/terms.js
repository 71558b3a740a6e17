// A merchant's payout terms: what they withhold now, and a form that replaces them.

import { get, path, post } from './api.js';
import { attempt, card, el, failure, money, muted, table } from './ui.js';

const FIELDS = [['delay_days', 'Delay in days', 180], ['reserve_bps', 'Reserve in basis points', 10000], ['reserve_days', 'Reserve in days', 180]];

async function sums({ id, currency }, blocked) {
  const read = await get(path`/v1/accounts/${id}/payable`);
  return table(['>Delayed', '>Reserved', '>Payable'], [[read.delayed, read.reserved, blocked ? 0 : read.payable].map(sum => money(sum, currency))]);
}

/** The same terms get the same key, so a click whose answer was lost can be repeated. */
function form({ id, terms = {} }) {
  const prefix = `console-${crypto.getRandomValues(new BigUint64Array(2)).join('-')}`;
  const inputs = FIELDS.map(([name, , max]) => el('input', { name, type: 'number', min: 0, max, value: String(terms[name] ?? 0) }));
  const problem = el('div');
  const button = el('button', {}, 'Set terms');
  const onsubmit = event => {
    event.preventDefault();
    const next = Object.fromEntries(inputs.map(input => [input.name, Number(input.value)]));
    attempt(button, problem, async () => {
      await post(path`/v1/accounts/${id}/updates`, { terms: next }, { 'idempotency-key': [prefix, ...Object.values(next)].join('-') });
      dispatchEvent(new Event('hashchange'));
    });
  };
  return [el('form', { class: 'range', onsubmit }, FIELDS.map(([, label], index) => el('label', {}, label, inputs[index])), button), problem];
}

export async function termsCard(account) {
  const blocked = account.status === 'debits_blocked';
  return card('Payout terms', null, blocked && muted('Its debits are blocked, so nothing may be paid out.'),
    account.terms ? await sums(account, blocked).catch(failure)
      : muted(blocked ? 'It has no terms.' : 'It has none, so all that is available may be paid out.'), form(account));
}
