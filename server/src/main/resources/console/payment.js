// A payment with its timeline, and the simpler pages of a transaction and of a hold.

import { get, path } from './api.js';
import { accountLink, badge, card, count, el, fields, heading, idLink, money, muted, table, tile, time, tone, words } from './ui.js';

const MOST_FOUND = 200;

const entryTable = (entries, currency) => table(['Account', '>Amount'], entries.map(entry =>
  [accountLink(entry.account), money(entry.amount, entry.currency ?? currency, { signed: true })]));

const metadataCard = metadata => Object.keys(metadata ?? {}).length > 0 &&
  card('Metadata', null, fields(Object.entries(metadata)));

const payer = ({ customer, processor, currency }) => !processor ? accountLink(customer)
  : [customer && [accountLink(customer), ', '], 'by card from ', accountLink(`processor:${processor}:${currency}`)];

function step({ type, fact, entries, pending, actor, time: stamp }) {
  const event = fact?.type ?? type;
  return el('li', { class: tone(event.split('.').at(-1)) },
    el('div', { class: 'card-head' },
      el('h3', {}, words(event), ' ', el('span', { class: 'id' }, fact?.refund ?? fact?.dispute)), time(stamp)),
    actor && muted(`By ${actor}`),
    entries.length ? entryTable(entries) : muted(pending ? 'Its money is no longer pending.' : 'No money moved.'));
}

export async function paymentPage(id) {
  const [payment, timeline] = await Promise.all([get(path`/v1/payments/${id}`), get(path`/v1/payments/${id}/timeline`, { limit: 1000 })]);
  const amount = value => money(value, payment.currency);
  const feeNow = BigInt(payment.entries.find(entry => entry.account === `fees:${payment.currency}`)?.amount ?? 0);
  const remark = part => part.amount_withdrawn ? [amount(part.amount_withdrawn), ' withdrawn since']
    : part.amount_reinstated ? [amount(part.amount_reinstated), ' reinstated']
    : [part.merchant && `of ${part.merchant}`, part.processor_id && `reported as ${part.processor_id}`, part.reported === false && 'not reported by the processor',
      part.presumed && 'presumed to be a request with no id'].filter(Boolean).join(', ');
  const status = part => [badge(part.status), remark(part) && el('p', { class: 'muted wraps' }, remark(part))];
  const adjustments = (title, parts) => parts.length > 0 && card(title, null,
    table(['Id', 'Status', '>Amount'], parts.map(part => [el('span', { class: 'id wraps' }, part.id), status(part), amount(part.amount)])));
  return [
    heading('Payment', payment.id, badge(payment.status)),
    el('div', { class: 'tiles' },
      tile('Amount', amount(payment.amount), [payer(payment), ' to ',
        payment.splits ? count(payment.splits.length, 'merchant') : accountLink(payment.merchant)]),
      payment.amount_captured != null && tile('Captured', amount(payment.amount_captured), 'as the processor reports',
        payment.amount_captured === payment.amount ? 'plain' : 'warn'),
      tile('Fee', amount(payment.fee), ['as first charged', feeNow !== BigInt(payment.fee) && ['; ', amount(feeNow), ' is kept now'],
        payment.keep_fee && '; refunds and disputes return none']),
      tile('Refunded', amount(payment.amount_refunded), 'refunds that succeeded'),
      tile('Disputed', amount(payment.amount_disputed), 'open and lost disputes')),
    el('div', { class: 'columns wide' },
      card('Timeline', muted(timeline.next_cursor ? `UTC. Only the first ${timeline.data.length} are shown.` : 'UTC'),
        el('ol', { class: 'timeline' }, timeline.data.map(step))),
      el('div', { class: 'stack' }, card('Net now', null, entryTable(payment.entries, payment.currency)),
        payment.splits && card('Splits', null, table(['Merchant', '>Amount', '>Fee'],
          payment.splits.map(split => [accountLink(split.merchant), amount(split.amount), amount(split.fee)]))),
        (payment.reference ?? payment.charge) && card('Known as', null,
          fields([['Reference', payment.reference], ['Charge', payment.charge]])),
        adjustments('Refunds', payment.refunds), adjustments('Disputes', payment.disputes),
        metadataCard(payment.metadata))),
  ];
}

async function rows(list, field, text) {
  const page = await get(list, { [field]: text, limit: MOST_FOUND }).catch(error => {
    if (error.status !== 400) throw error;
  });
  return page?.data ?? [];
}

const asTransaction = ({ id, created }) => ({ id, type: 'payment', time: created });

/** What has a text as its reference or its charge, or null if nothing does. */
export async function searchMatch(text) {
  const [referring, charged] = await Promise.all([
    rows('/v1/transactions', 'reference', text), rows('/v1/payments', 'charge', text)]);
  return match('Reference or charge', text,
    [...referring, ...charged.filter(({ id }) => !referring.some(row => row.id === id)).map(asTransaction)]);
}

/** The payments that have a refund with an id, or null if none does. */
export async function refundMatch(id) {
  return match('Refund', id, (await rows('/v1/payments', 'refund', id)).map(asTransaction));
}

async function match(title, text, found) {
  if (found.length === 1 && found[0].type === 'payment') return { id: found[0].id, page: await paymentPage(found[0].id) };
  return found.length === 0 ? null : { page: [
    heading(title, text),
    card('Transactions', muted(found.length >= MOST_FOUND ? `Only the first ${MOST_FOUND} are shown.` : 'Oldest first'),
      table(['Time (UTC)', 'Type', 'Id'], found.map(row => [time(row.time), words(row.type), idLink(row.id)]))),
  ] };
}

export async function transactionPage(id) {
  const transaction = await get(path`/v1/transactions/${id}`);
  const link = field => transaction[field] && idLink(transaction[field]);
  return [
    heading(words(transaction.type), transaction.id),
    card('Details', null, fields([['Time (UTC)', time(transaction.time)], ['Payment', link('payment')],
      ['Hold', link('hold')], ['Reverses', link('reverses')], ['Reversed by', link('reversed_by')],
      ['Account', transaction.account && accountLink(transaction.account.id)], ['Reference', transaction.reference],
      ['API key', transaction.actor]])),
    card('Entries', null, entryTable(transaction.entries)),
    metadataCard(transaction.metadata),
  ];
}

export async function holdPage(id) {
  const hold = await get(path`/v1/holds/${id}`);
  return [
    heading('Hold', hold.id, badge(hold.status)),
    card('Details', null, fields([['Amount', money(hold.amount, hold.currency)],
      ['Payer', payer(hold)], ['Merchant', accountLink(hold.merchant)], ['Reference', hold.reference],
      ['Created (UTC)', time(hold.created)], ['Expires (UTC)', time(hold.expires)],
      ['Payment', hold.payment && idLink(hold.payment)]])),
    metadataCard(hold.metadata),
  ];
}
