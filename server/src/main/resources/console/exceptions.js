// What processors said that an operator should look at, and closing each with a note.

import { get, path, post } from './api.js';
import { alertBox, attempt, badge, card, el, heading, idLink, pagedTable, time } from './ui.js';

function closeForm(id) {
  const note = el('input', { required: '', placeholder: 'What was done', 'aria-label': 'Note' });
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
  const fetchPage = cursor => get('/v1/exceptions', { status, cursor, limit: 50 });
  const toRow = row => [time(row.created), badge(row.kind), idLink(row.subject), row.detail,
    status === 'open' ? closeForm(row.id) : row.note];
  const other = status === 'open' ? 'closed' : 'open';
  return [
    heading('Processor notifications', 'Exceptions'),
    card(status === 'open' ? 'Open' : 'Closed', el('a', { href: `#/exceptions/${other}` }, `Show ${other}`),
      pagedTable(['Raised (UTC)', 'Kind', 'Subject', 'Detail', 'Note'], await fetchPage(), fetchPage, toRow,
        `No ${status} exceptions.`)),
  ];
}
