// The pieces that pages are built from. Strings only ever become text nodes or attribute values, never markup.

import { path } from './api.js';
// ISO 4217's exponents. The browser's own table differs from them for several currencies.
import { decimals } from './currencies.js';
import { place } from './place.js';

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(child => child != null && child !== false));
  return element;
}

export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const number = (value, digits = 0) =>
  value.toLocaleString('en-US', { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export function money(minorUnits, currency, { signed = false } = {}) {
  const value = BigInt(minorUnits);
  const size = value < 0n ? -value : value;
  const places = decimals[currency] ?? 0;
  const unit = 10n ** BigInt(places);
  const fraction = places ? `.${String(size % unit).padStart(places, '0')}` : '';
  const credit = signed && value > 0n;
  return el('span', { class: credit ? 'money credit' : 'money' },
    `${value < 0n ? '−' : credit ? '+' : ''}${number(size / unit)}${fraction} `, el('small', {}, currency));
}

export const time = stamp => el('time', { datetime: stamp, title: stamp }, stamp.slice(0, 23).replace('T', ' '));

const TONES = {
  succeeded: 'good', won: 'good', up: 'good', healthy: 'good', closed: 'good', captured: 'good',
  pending: 'warn', open: 'warn', catching_up: 'warn', degraded: 'warn',
  debits_blocked: 'bad', failed: 'bad', lost: 'bad', down: 'bad', no_leader: 'bad',
};

export const tone = state => Object.hasOwn(TONES, state) ? TONES[state] : 'plain';

export const words = name => name.replaceAll(/[_.]/g, ' ');

export const badge = state => el('span', { class: `badge ${tone(state)}` }, words(state));

export const accountLink = id => el('a', { href: path`#/accounts/${id}`, class: 'wraps' }, id);

export const idLink = id => el('a', { href: path`#/find/${id}`, class: 'id' }, id);

export const card = (title, aside, ...content) =>
  el('section', { class: 'card' }, el('div', { class: 'card-head' }, el('h2', {}, title), aside), content);

export const tile = (label, value, note, state = 'plain') =>
  el('div', { class: `card tile ${state}` }, el('h2', {}, label), el('strong', {}, value), el('p', {}, note));

export const heading = (kind, name, ...extra) =>
  el('div', { class: 'heading' }, el('p', {}, kind), el('h1', {}, name), extra);

export const muted = text => el('p', { class: 'muted' }, text);

export const alertBox = text => el('p', { class: 'alert', role: 'alert' }, text);

const MOST_OTHER_NODES = 3;

/** If this node is silent, it links to the same page on some others. */
export function failure({ message, others = [] }, consequence = '') {
  const links = others.slice(0, MOST_OTHER_NODES).map((node, i) =>
    [i ? ', ' : ' Try ', el('a', { href: `${node.url}/${location.hash}` }, `node ${node.id}`)]);
  return alertBox([message, consequence, links, links.length > 0 && '.']);
}

export const fields = pairs => el('dl', {}, pairs.filter(([, value]) => value != null)
  .map(([label, value]) => [el('dt', {}, label), el('dd', {}, value)]));

/** A table whose `add(rows)` appends. A header that starts with ">" is a column of numbers. */
export function table(headers, rows = []) {
  const align = column => headers[column].startsWith('>') ? { class: 'right', 'data-label': headers[column].slice(1) } : {};
  const body = el('tbody');
  const head = el('thead', {}, el('tr', {}, headers.map((name, i) => el('th', align(i), name.replace(/^>/, '')))));
  const add = more => body.append(...more.map(row => el('tr', {}, row.map((cell, i) => el('td', align(i), cell)))));
  add(rows);
  return Object.assign(el('div', { class: 'table' }, el('table', {}, head, body)), { add });
}

const NARROW_PX = 700;

/** Has each table that is too wide for its card wrap its rows, so that no amount is ever out of sight. */
export function fitTables() {
  for (const list of document.querySelectorAll('.table')) {
    list.classList.toggle('wrapped', innerWidth <= NARROW_PX);
    if (list.scrollWidth > list.clientWidth) list.classList.add('wrapped');
  }
}

/** A table of a paged list, with a button that fetches the next page. It opens as many as the reader had open. */
export async function pagedTable(headers, first, fetchPage, toRow, whenEmpty) {
  if (!first.data.length && !first.next_cursor) return muted(whenEmpty);
  const list = table(headers);
  const problem = el('div');
  const here = place;
  let cursor;
  const show = page => {
    list.add(page.data.map(toRow));
    cursor = page.next_cursor;
    more.hidden = !cursor;
  };
  const more = el('button', {
    class: 'more',
    onclick: () => attempt(more, problem, async () => {
      show(await fetchPage(cursor));
      here.pages++;
    }),
  }, 'Show more');
  show(first);
  for (let pages = 1; pages < here.pages && cursor; pages++) show(await fetchPage(cursor));
  return [list, problem, more];
}

/** Runs a button's action once at a time, and shows its failure in `problem`. */
export async function attempt(button, problem, action) {
  button.disabled = true;
  problem.replaceChildren();
  try {
    await action();
  } catch (error) {
    problem.append(failure(error));
  }
  button.disabled = false;
}
