// Signing in, and choosing the page from the address.

import { accessPage } from './access.js';
import { accountPage } from './account.js';
import { get, meetNode, path, session } from './api.js';
import { exceptionsPage } from './exceptions.js';
import { overviewPage } from './overview.js';
import { holdPage, paymentPage, refundMatch, searchMatch, transactionPage } from './payment.js';
import { arrive, enter, leave } from './place.js';
import { trialBalancePage } from './trial-balance.js';
import { alertBox, el, failure, fitTables, muted } from './ui.js';

const main = document.querySelector('main');
const search = document.querySelector('#search');
const PAGES_BY_PREFIX = { pay: paymentPage, hold: holdPage, trf: transactionPage, txn: transactionPage };
let current = new AbortController();

const unlessAbsent = error => { if (error.status !== 404 && error.status !== 400) throw error; };

/** What a key has made, or its refusal. An update names its account, and a refund its transaction. */
async function keyMatch(key) {
  const { status, body } = await get('/v1/keys', { key });
  if (status >= 400) return { page: alertBox(`The request with that key was refused: ${body.detail}`) };
  const id = body.transaction ?? body.id;
  return { id, page: await (body.kind ? accountPage : PAGES_BY_PREFIX[id.split('_')[0]])(id) };
}

/** One text can be an id, an account, a key and a reference at once, and each may stand for something else. */
async function findPage(query) {
  const prefix = /^(pay|hold|trf|txn)_[0-9a-f]{32,48}$/.exec(query)?.[1];
  const ways = {
    ...(prefix && { 'an id': PAGES_BY_PREFIX[prefix](query).then(page => ({ id: query, page })) }),
    'a reference or charge': searchMatch(query),
    'a refund': refundMatch(query),
    'a key': keyMatch(query),
    'an account': accountPage(query).then(page => ({ id: query, page })),
  };
  const tried = await Promise.all(Object.entries(ways).map(async ([way, match]) => ({
    way,
    ...await match.catch(unlessAbsent).catch(error => ({ page: failure(error, ' So there may be more matches.') })),
  })));
  const found = tried.filter(({ id, page }, i) => page && !(id && tried.slice(0, i).some(earlier => earlier.id === id)));
  if (found.length === 0) throw new Error(`No account, transaction, key, reference, charge or refund matches “${query}”.`);
  return found.map(({ way, page }) => [found.length > 1 && muted(`As ${way}:`), page]);
}

function page(signal) {
  const [address, query] = location.hash.split('?');
  const [name, argument] = address.split('/').slice(1).map(decodeURIComponent);
  search.elements.query.value = name === 'find' ? argument : '';
  if (name) meetNode();
  const choice = Object.fromEntries(new URLSearchParams(query));
  if (name === 'accounts') return accountPage(argument, choice);
  if (name === 'trial-balance') return trialBalancePage(choice);
  if (name === 'access') return accessPage(argument === 'all');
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
  fitTables();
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
addEventListener('resize', fitTables);
new MutationObserver(fitTables).observe(main, { childList: true, subtree: true });
route();
