// An account: its balance, its statement, and its part on each shard.

import { get, path, post } from './api.js';
import { endOf, rangeForm } from './period.js';
import { place } from './place.js';
import { termsCard } from './terms.js';
import { attempt, badge, card, count, el, failure, heading, idLink, money, muted, pagedTable, table, tile, time, words } from './ui.js';

const PAGE_SIZE = 50;

async function statement({ id, currency }, { from, to, order = 'desc' }) {
  const here = place;
  // New entries would push away the rows that a reader has opened or paged down to.
  const left = here.asOf;
  const range = { from: endOf(from, -1), to: left ?? endOf(to), order };
  const read = cursor => get(path`/v1/accounts/${id}/entries`, { ...range, cursor, limit: PAGE_SIZE });
  const first = await read();
  const onclick = event => { if (event.target.closest('a, button')) here.asOf = first.as_of; };
  const newestFirst = order === 'desc';
  let balance = BigInt(newestFirst ? first.closing_balance : first.opening_balance);
  const toRow = line => {
    const after = newestFirst ? balance : balance + BigInt(line.amount);
    balance = newestFirst ? after - BigInt(line.amount) : after;
    return [time(line.time), words(line.type === 'notification' && line.fact ? line.fact.type : line.type),
      [idLink(line.payment ?? line.transaction), line.reference && el('p', { class: 'muted wraps' }, line.reference)],
      money(line.amount, currency, { signed: true }), money(after, currency)];
  };
  return [
    muted(['Opens at ', money(first.opening_balance, currency), ' and closes at ',
      money(first.closing_balance, currency), ', as of ', time(first.as_of), '.',
      first.owed > 0 && [' It owed ', money(first.owed, currency), ' then.'],
      left && ' It is as you left it. Choose Show for any later entries.']),
    el('div', { onclick },
      await pagedTable(['Time (UTC)', 'Type', 'Id', '>Amount', '>Balance'], first, read, toRow, 'No entries.'))];
}

function statementForm(id, choice) {
  const order = (value, label) => el('option', { value, selected: value === choice.order ? '' : null }, label);
  return rangeForm(path`#/accounts/${id}`, choice,
    el('select', { name: 'order', 'aria-label': 'Order' }, order('desc', 'Newest first'), order('asc', 'Oldest first')));
}

/** Every click has the same key, so one whose answer was lost can be repeated. */
function blockButton({ id, status }) {
  const key = `console-${crypto.getRandomValues(new BigUint64Array(2)).join('-')}`;
  const blocked = status === 'debits_blocked';
  const problem = el('div');
  const onclick = () => attempt(button, problem, async () => {
    await post(path`/v1/accounts/${id}/updates`, { status: blocked ? 'active' : 'debits_blocked' }, { 'idempotency-key': key });
    dispatchEvent(new Event('hashchange'));
  });
  const button = el('button', { onclick }, blocked ? 'Unblock' : 'Block debits');
  return [blocked && badge(status), button, problem];
}

export async function accountPage(id, choice = {}) {
  const account = await get(path`/v1/accounts/${id}`);
  const [entries, parts, terms] = await Promise.all([statement(account, choice).catch(failure),
    get(path`/v1/accounts/${id}/sub_accounts`), account.kind === 'merchant' && termsCard(account)]);
  const amount = value => money(value, account.currency);
  return [
    heading(`${words(account.kind)} account`, account.id, ['customer', 'merchant', 'internal'].includes(account.kind) && blockButton(account)),
    el('div', { class: 'tiles' },
      tile('Balance', amount(account.balance), `on ${count(account.sub_accounts, 'shard')}`),
      tile('Available', amount(account.available), ['credit limit ', amount(account.credit_limit)]),
      tile('Pending', amount(account.pending), 'until processors confirm it'),
      tile('Held', amount(account.held), 'by open holds'),
      tile('Owed', amount(account.owed), 'for refunds and disputes', account.owed ? 'warn' : 'plain')),
    terms,
    el('div', { class: 'columns wide' }, card('Statement', statementForm(id, choice), entries),
      card('Sub-accounts', null, muted('Rights are what a shard may debit without asking another.'),
        table(['Shard', '>Balance', '>Rights'],
          parts.data.toSorted((a, b) => a.shard - b.shard)
            .map(part => [part.shard, amount(part.balance), amount(part.rights)])))),
  ];
}
