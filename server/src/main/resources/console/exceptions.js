// What processors said that an operator should look at, and closing each with a note.

import { get, path, post } from './api.js';
import { alertBox, attempt, badge, card, el, heading, idLink, money, pagedTable, time } from './ui.js';

// An exception's text is its identity, so the ledger never rewords it. This finds the amounts by the words around them.
const AMOUNT = new RegExp(String.raw`(?<=(?:\b(?:for|of|by|(?:up|come|from \d+) to|and|with|collected|paid out|refunded,)|:) )(\d+)`
  + String.raw`(?: (?:in )?([A-Z]{3})\b|(?= of a payment of \d+ ([A-Z]{3}))|(?=$|[,:;]| (?:refunded|lost|open|disputed|with th)))`, 'g');

/** The currency of the payment that an exception is about, or null if the ledger has none, or cannot say now. */
async function currencyOf({ subject, detail }) {
  if (!/^pay_[0-9a-f]+$/.test(subject) || detail.search(AMOUNT) < 0) return null;
  return (await get(path`/v1/payments/${subject}`).catch(() => null))?.currency;
}

function detailOf({ detail, currency: ofPayment }) {
  const parts = [];
  let end = 0;
  for (const { 0: whole, 1: digits, 2: named, 3: assumed, index } of detail.matchAll(AMOUNT)) {
    const currency = named ?? assumed ?? ofPayment;
    parts.push(detail.slice(end, index), currency ? money(digits, currency) : `${digits} minor units`);
    end = index + whole.length;
  }
  return el('span', { title: detail, class: 'wraps' }, parts, detail.slice(end));
}

function closeForm(id) {
  const note = el('input', { required: '', pattern: '.*\\S.*', placeholder: 'What was done', 'aria-label': 'Note' });
  const button = el('button', {}, 'Close');
  const problem = el('div');
  const onsubmit = event => {
    event.preventDefault();
    attempt(button, problem, async () => {
      const closed = await post(path`/v1/exceptions/${id}/close`, { note: note.value });
      form.replaceWith(closed.already_closed
        ? alertBox(`Already closed: ${closed.note}\nYour note was not kept: ${note.value}`)
        : badge('closed'));
    });
  };
  const form = el('form', { class: 'inline', onsubmit }, note, button, problem);
  return form;
}

export async function exceptionsPage(status) {
  const missing = new Set();
  const warning = el('div');
  const fetchPage = async cursor => {
    const page = await get('/v1/exceptions', { status, partial: true, cursor, limit: 50 });
    page.missing_shards.forEach(shard => missing.add(`shard ${shard}`));
    if (missing.size) warning.replaceChildren(alertBox(`This list is incomplete: ${[...missing].join(', ')} did not answer.`));
    return { ...page, data: await Promise.all(page.data.map(async row => ({ ...row, currency: await currencyOf(row) }))) };
  };
  const toRow = row => [time(row.created), badge(row.kind), idLink(row.subject), detailOf(row),
    status === 'open' ? closeForm(row.id) : row.note];
  const other = status === 'open' ? 'closed' : 'open';
  return [
    heading('Processor notifications', 'Exceptions'),
    card(status === 'open' ? 'Open' : 'Closed', el('a', { href: `#/exceptions/${other}` }, `Show ${other}`), warning,
      await pagedTable(['Raised (UTC)', 'Kind', 'Subject', 'Detail', 'Note'], await fetchPage(), fetchPage, toRow,
        `No ${status} exceptions.`)),
  ];
}
