// Calls to the node that served the page. The key lives in this tab alone, and is never put in a cookie.

const KEY = 'payledger.key';

export const session = {
  get key() { return sessionStorage.getItem(KEY); },
  signIn(key) { sessionStorage.setItem(KEY, key); },
  signOut(reason = '') {
    sessionStorage.removeItem(KEY);
    dispatchEvent(new CustomEvent('signedout', { detail: reason }));
  },
};

/** An integer may be too large for a double, so such a one is read from its text field or from its digits. */
function exact(name, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  const digits = this[`${name}_text`] ?? context?.source;
  if (!digits) throw new Error('This browser is too old to read an amount this large exactly.');
  return BigInt(digits);
}

/** The last status that this node gave, by which it can be named once it is silent. */
let status = null;

export function silence() {
  const name = status ? `Node ${status.node} (${location.host})` : location.host;
  const others = status?.nodes.filter(node => node.id !== status.node && node.state === 'up') ?? [];
  return Object.assign(new Error(`${name}, which serves this console, does not answer.`), { others });
}

async function call(url, options) {
  const fail = () => { throw silence(); };
  const response = await fetch(url, {
    ...options,
    headers: { authorization: `Bearer ${session.key}`, ...options.headers },
    cache: 'no-store',
    signal: AbortSignal.timeout(15_000),
  }).catch(fail);
  const body = JSON.parse(await response.text().catch(fail), exact);
  if (response.ok) return body;
  if (response.status === 401) session.signOut('That key was not accepted.');
  throw Object.assign(new Error(body.detail ?? body.code), { status: response.status, code: body.code });
}

/** A template tag that escapes each value as one path segment. */
export function path(parts, ...values) {
  return String.raw(parts, ...values.map(value => encodeURIComponent(value).replaceAll('%3A', ':')));
}

export function get(url, parameters = {}) {
  const query = Object.entries(parameters).filter(([, value]) => value != null)
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join('&');
  return call(query ? `${url}?${query}` : url, {});
}

export async function getStatus() {
  status = await get('/v1/status');
  return status;
}

/** Finds out which node this is, for a tab that does not start on the overview. */
export function meetNode() {
  if (!status) getStatus().catch(() => {});
}

export function post(url, body, headers = {}) {
  return call(url, { method: 'POST', headers: { 'content-type': 'application/json', ...headers }, body: JSON.stringify(body) });
}
