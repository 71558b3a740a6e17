// The sums of each kind of account over a period, with a table for each currency.

import { get } from './api.js';
import { endOf, rangeForm } from './period.js';
import { card, el, money, muted, table, words } from './ui.js';

const SUMS = ['opening', 'debits', 'credits', 'closing'];

function currencyCard([currency, rows]) {
  const total = name => rows.reduce((sum, row) => sum + BigInt(row[name]), 0n);
  return card(currency, null, table(['Kind', '>Opening', '>Debits', '>Credits', '>Closing'], [
    ...rows.map(row => [words(row.kind), ...SUMS.map(name => money(row[name], currency))]),
    [el('strong', {}, 'Total'), ...SUMS.map(name => money(total(name), currency))]]));
}

export async function trialBalancePage(choice) {
  const { data } = await get('/v1/trial_balance', { from: endOf(choice.from, -1), to: endOf(choice.to) });
  return [card('Trial balance', rangeForm('#/trial-balance', choice), data.length === 0 && muted('No entries.')),
    [...Map.groupBy(data, row => row.currency)].map(currencyCard)];
}
