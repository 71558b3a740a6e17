// Signing in, and choosing the page from the address.

import { accountPage } from './account.js';
import { get, meetNode, path, session } from './api.js';
import { exceptionsPage } from './exceptions.js';
import { overviewPage } from './overview.js';
import { holdPage, paymentPage, searchPage, transactionPage } from './payment.js';
import { arrive, enter, leave } from './place.js';
import { trialBalancePage } from './trial-balance.js';
import { alertBox, el, failure, idLink, muted } from './ui.js';

const main = document.querySelector('main');
const search = document.querySelector('#search');
const PAGES_BY_PREFIX = { pay: paymentPage, hold: holdPage, trf: transactionPage, txn: transactionPage };
let current = new AbortController();

/** What a key has made. An update names its account, and a refund its transaction. */
async function keyPage(key) {
  const { body } = await get('/v1/keys', { key });
  const id = body.transaction ?? body.id;
  return id && (body.kind ? accountPage(id) : PAGES_BY_PREFIX[id.split('_')[0]](id));
}

async function findPage(query) {
  const prefix = /^(pay|hold|trf|txn)_[0-9a-f]{32,48}$/.exec(query)?.[1];
  const unlessAbsent = error => { if (error.status !== 404 && error.status !== 400) throw error; };
  // An account's name or a key may look like an id.
  const page = prefix && await PAGES_BY_PREFIX[prefix](query).catch(unlessAbsent);
  if (page) return page;
  const account = await accountPage(query).catch(unlessAbsent);
  const payment = await get('/v1/payments', { key: query }).catch(error => {
    if (account || error.code === 'payment_not_found' || error.status === 400) return null;
    throw error.status < 429 ? new Error(`The request with that key was refused: ${error.message}`) : error;
  });
  if (account) return [payment && muted(['This is also the key of payment ', idLink(payment.id), '.']), account];
  const found = payment ? paymentPage(payment.id) : await searchPage(query) ?? await keyPage(query).catch(unlessAbsent);
  if (!found) throw new Error(`No account, id, key, reference or charge matches “${query}”.`);
  return found;
}

function page(signal) {
  const [address, query] = location.hash.split('?');
  const [name, argument] = address.split('/').slice(1).map(decodeURIComponent);
  search.elements.query.value = name === 'find' ? argument : '';
  if (name) meetNode();
  const choice = Object.fromEntries(new URLSearchParams(query));
  if (name === 'accounts') return accountPage(argument, choice);
  if (name === 'trial-balance') return trialBalancePage(choice);
  if (name === 'find') return findPage(argument);
  if (name === 'exceptions') return exceptionsPage(argument === 'closed' ? 'closed' : 'open');
  return overviewPage(signal);
}

function signInPage(reason) {
  const key = el('input', { id: 'key', type: 'password', required: '', autocomplete: 'off', pattern: '\\s*[!-~]+\\s*' });
  const onsubmit = event => {
    event.preventDefault();
    session.signIn(key.value.trim());
    route();
  };
  return el('form', { class: 'card sign-in', onsubmit },
    el('h1', {}, 'Sign in'),
    muted('Any API key will do, such as api_key in cluster.json. It stays in this tab until you close it.'),
    reason && alertBox(reason), el('label', { for: 'key' }, 'API key'), key,
    el('button', { class: 'primary' }, 'Open the console'));
}

async function route(reason) {
  // A link may carry the key in its fragment, which is never sent to a server.
  if (location.hash.startsWith('#key=')) {
    session.signIn(location.hash.slice('#key='.length));
    history.replaceState(null, '', '#/');
  }
  leave();
  enter();
  // The last page goes at once, or it could be taken for the answer to a slow search.
  main.replaceChildren(el('p', { class: 'muted', role: 'status' }, 'Loading…'));
  current.abort();
  current = new AbortController();
  const { signal } = current;
  document.body.classList.toggle('has-key', session.key != null);
  for (const link of document.querySelectorAll('nav a')) {
    link.classList.toggle('current', link.hash.split('/')[1] === (location.hash.split(/[/?]/)[1] ?? ''));
  }
  let content;
  try {
    content = session.key == null ? signInPage(reason) : await page(signal);
  } catch (error) {
    content = failure(error);
  }
  if (signal.aborted) return;
  main.replaceChildren(el('div', { class: 'stack' }, content));
  arrive();
  main.querySelector('#key')?.focus();
}

search.addEventListener('submit', event => {
  event.preventDefault();
  const target = path`#/find/${event.target.elements.query.value.trim()}`;
  if (location.hash === target) route();
  else location.hash = target;
});
document.querySelector('#sign-out').addEventListener('click', () => session.signOut());
addEventListener('signedout', event => route(event.detail));
addEventListener('hashchange', () => route());
route();
