// The sums of each kind of account over a period, with a table for each currency.

import { get } from './api.js';
import { endOf, rangeForm } from './period.js';
import { alertBox, card, el, failure, money, muted, table, time, words } from './ui.js';

const SUMS = ['opening', 'debits', 'credits', 'closing'];

function currencyCard([currency, rows]) {
  const total = name => rows.reduce((sum, row) => sum + BigInt(row[name]), 0n);
  const pending = rows.find(row => row.kind === 'fees')?.pending;
  return card(currency, pending > 0 && muted(['Of the fees, ', money(pending, currency), ' was pending.']), table(['Kind', '>Opening', '>Debits', '>Credits', '>Closing'], [
    ...rows.map(row => [words(row.kind), ...SUMS.map(name => money(row[name], currency))]),
    [el('strong', {}, 'Total'), ...SUMS.map(name => money(total(name), currency))]]));
}

async function sums({ from, to }) {
  const read = end => get('/v1/trial_balance', { from: endOf(from, -1), to: end });
  const { data, as_of: asOf, unended } = await read(endOf(to)).catch(async error => {
    if (error.message !== 'to is in the future') throw error;
    return { ...await read(null), unended: true };
  });
  return [unended ? alertBox(['This period has not ended. Its sums so far are as of ', time(asOf), '.']) : muted(['As of ', time(asOf), '.']),
    data.length === 0 && muted('No entries.'), [...Map.groupBy(data, row => row.currency)].map(currencyCard)];
}

export async function trialBalancePage(choice) {
  return [card('Trial balance', rangeForm('#/trial-balance', choice)), await sums(choice).catch(failure)];
}
