// What processors said that an operator should look at, and closing each with a note.

import { get, path, post } from './api.js';
import { alertBox, attempt, badge, card, el, heading, idLink, money, pagedTable, time } from './ui.js';

/** The currency of the payment or hold that an exception is about, or null if the ledger has none, or cannot say now. */
async function currencyOf({ subject, detail_parts: parts = [] }) {
  const prefix = /^(pay|hold)_[0-9a-f]+$/.exec(subject)?.[1];
  if (!prefix || parts.every(part => part.amount == null || part.currency)) return null;
  return (await get(prefix === 'pay' ? path`/v1/payments/${subject}` : path`/v1/holds/${subject}`).catch(() => null))?.currency;
}

function detailOf({ detail, detail_parts: parts = [{ text: detail }], currency: ofSubject }) {
  return el('span', { title: detail, class: 'wraps' }, parts.map(({ text, amount, currency = ofSubject }) =>
    text ?? (currency ? money(amount, currency) : `${amount} minor units`)));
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
    status === 'open' ? closeForm(row.id) : el('span', { class: 'wraps' }, row.note)];
  const other = status === 'open' ? 'closed' : 'open';
  return [
    heading('Processor notifications', 'Exceptions'),
    card(status === 'open' ? 'Open' : 'Closed', el('a', { href: `#/exceptions/${other}` }, `Show ${other}`), warning,
      await pagedTable(['Raised (UTC)', 'Kind', 'Subject', 'Detail', 'Note'], await fetchPage(), fetchPage, toRow,
        `No ${status} exceptions.`)),
  ];
}
