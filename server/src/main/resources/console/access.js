// The API keys, the administrative log and the heads of the hash chains.

import { get } from './api.js';
import { badge, card, el, failure, heading, muted, number, pagedTable, table, time, words } from './ui.js';

const DAY_MILLIS = 86_400_000;
const RECENT_DAYS = 7;

const id = text => el('span', { class: 'id wraps' }, text);

/** Each part stands alone, since a key may be allowed only some, and the log needs every shard. */
const orWhyNot = part => part.catch(error => error.status === 403 ? muted('This needs an admin key.') : failure(error));

async function keyTable(keys) {
  return table(['Id', 'Name', 'Role', 'Scopes', '>Most in flight', 'State'], (await keys).map(key =>
    [id(key.id), key.name, key.role, (key.scopes ?? []).join(', '), key.max_in_flight ? number(key.max_in_flight) : '',
      badge(key.enabled ? 'on' : 'off')]));
}

async function logTable(keys, from) {
  const names = new Map((await keys).map(key => [key.id, key.name]));
  const named = text => [id(text), names.has(text) && ` (${names.get(text)})`];
  const fetchPage = cursor => get('/v1/admin_log', { from, cursor, limit: 100 });
  return pagedTable(['Time (UTC)', 'API key', 'Action', 'Subject'], await fetchPage(), fetchPage,
    entry => [entry.clock ? [time(entry.time), ', by the clocks ', time(entry.clock)] : time(entry.time),
      entry.actor ? named(entry.actor) : '', words(entry.action), named(entry.subject)],
    'Nothing was changed.');
}

async function headTable() {
  return table(['>Shard', '>Position', 'Time (UTC)', 'Hash'], (await get('/v1/heads')).data.map(head =>
    [number(head.shard), number(head.position), time(head.time), id(head.hash)]));
}

export async function accessPage(showsAll) {
  const keys = get('/v1/api_keys').then(list => list.data);
  const from = showsAll ? null : new Date(Date.now() - RECENT_DAYS * DAY_MILLIS).toISOString();
  const [keyList, log, heads] = await Promise.all([keyTable(keys), logTable(keys, from), headTable()].map(orWhyNot));
  const other = showsAll
    ? el('a', { href: '#/access' }, `Show the last ${RECENT_DAYS} days`)
    : el('a', { href: '#/access/all' }, `Show more than the last ${RECENT_DAYS} days`);
  return [
    heading('Who may do what, and who did', 'Access'),
    card('API keys', null, keyList),
    card('Administrative log', other, log),
    card('Chain heads', muted('Save them with payledger heads'), heads),
  ];
}
