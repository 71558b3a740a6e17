// An account: its balance, its statement, and its part on each shard.

import { get, path } from './api.js';
import { attempt, card, count, el, heading, idLink, money, muted, pagedTable, table, tile, time, words } from './ui.js';

const PAGE_SIZE = 50;
const RANGES = [['All time', null], ['Last 30 days', 30 * 86_400], ['Last day', 86_400], ['Last hour', 3600],
  ['Last minute', 60]];

async function statement({ id, currency }, seconds) {
  const from = seconds && new Date(Date.now() - seconds * 1000).toISOString();
  const fetchPage = cursor => get(path`/v1/accounts/${id}/entries`, { from, cursor, limit: PAGE_SIZE });
  const first = await fetchPage();
  let balance = BigInt(first.opening_balance);
  const toRow = line => {
    balance += BigInt(line.amount);
    return [time(line.time), words(line.type), idLink(line.payment ?? line.transaction),
      money(line.amount, currency, { signed: true }), money(balance, currency)];
  };
  return el('div', {},
    muted(['Opens at ', money(first.opening_balance, currency), ' and closes at ',
      money(first.closing_balance, currency), ', as of ', time(first.as_of), '. Oldest first.']),
    pagedTable(['Time (UTC)', 'Type', 'Id', '>Amount', '>Balance'], first, fetchPage, toRow, 'No entries.'));
}

function statementCard(account, initial) {
  const content = el('div', {}, initial);
  const range = el('select', {
    'aria-label': 'Range',
    onchange: () => attempt(range, content,
      async () => content.append(await statement(account, RANGES[range.selectedIndex][1]))),
  }, RANGES.map(([label]) => el('option', {}, label)));
  return card('Statement', range, content);
}

export async function accountPage(id) {
  const account = await get(path`/v1/accounts/${id}`);
  const [entries, parts] = await Promise.all([statement(account), get(path`/v1/accounts/${id}/sub_accounts`)]);
  const amount = value => money(value, account.currency);
  return [
    heading(`${words(account.kind)} account`, account.id),
    el('div', { class: 'tiles' },
      tile('Balance', amount(account.balance), `on ${count(account.sub_accounts, 'shard')}`),
      tile('Available', amount(account.available), ['credit limit ', amount(account.credit_limit)]),
      tile('Held', amount(account.held), 'by open holds'),
      tile('Owed', amount(account.owed), 'for refunds and disputes', account.owed ? 'warn' : 'plain')),
    el('div', { class: 'columns wide' }, statementCard(account, entries),
      card('Sub-accounts', null, muted('Rights are what a shard may debit without asking another.'),
        table(['Shard', '>Balance', '>Rights'],
          parts.data.toSorted((a, b) => a.shard - b.shard)
            .map(part => [part.shard, amount(part.balance), amount(part.rights)])))),
  ];
}
