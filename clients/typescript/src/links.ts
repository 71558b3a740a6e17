import dns from 'node:dns';
import type { Endpoint } from './connection.js';
import { type Link, TICK_MS } from './link.js';

const LOOK_UP_TICKS = 5000 / TICK_MS;

/** Keeps a link for each URL, or for each address of a URL whose name has several, and for each gateway. */
export class Links {
  current: Link[];
  gateways = new Map<string, Link>();
  /** Their names no longer lead to them, but they have calls to finish. */
  #leaving: Link[] = [];
  readonly #endpoints: Endpoint[];
  readonly #connect: (to: Endpoint) => Link;
  readonly #lookingUp = new Set<Endpoint>();
  #ticksSinceLookUp = LOOK_UP_TICKS;

  constructor(endpoints: Endpoint[], connect: (to: Endpoint) => Link) {
    this.#endpoints = endpoints;
    this.#connect = connect;
    this.current = fromAnywhere(endpoints).map(connect);
  }

  get all(): Link[] {
    return [...this.current, ...this.gateways.values(), ...this.#leaving];
  }

  keepGateways(urls: string[]): void {
    const old = this.gateways;
    const connect = (url: string) => this.#connect({ ...(this.#endpoints[0] as Endpoint), url });
    this.gateways = new Map(urls.map((url) => [url, old.get(url) ?? connect(url)]));
    this.#leaving.push(...[...old.values()].filter((link) => !this.gateways.has(link.url)));
  }

  /** @param active whether the client has calls, or has just had some */
  tick(active: boolean): void {
    for (const link of this.#leaving) if (link.load === 0) link.disconnect();
    this.#leaving = this.#leaving.filter((link) => link.load > 0);
    for (const link of this.all) link.tick(active);
    if (++this.#ticksSinceLookUp < LOOK_UP_TICKS || !active) return;
    this.#ticksSinceLookUp = 0;
    for (const endpoint of this.#endpoints) this.#lookUp(endpoint);
  }

  #lookUp(endpoint: Endpoint): void {
    const { hostname } = new URL(endpoint.url);
    if (hostname.startsWith('[') || this.#lookingUp.has(endpoint)) return;
    this.#lookingUp.add(endpoint);
    dns.lookup(hostname, { all: true }, (error, found) => {
      this.#lookingUp.delete(endpoint);
      // While the name service fails, the addresses that it last gave are the best there are.
      if (!error) this.#update(endpoint, found.length > 1 ? found.map(({ address }) => address) : [undefined]);
    });
  }

  #update(endpoint: Endpoint, addresses: (string | undefined)[]): void {
    const known = this.current.filter((link) => link.url === endpoint.url);
    const gone = known.filter((link) => !addresses.includes(link.address));
    const added = [...new Set(addresses)].filter((address) => !known.some((link) => link.address === address));
    this.#leaving.push(...gone);
    this.current = this.current.filter((link) => !gone.includes(link));
    this.current.push(...fromAnywhere(added).map((address) => this.#connect({ ...endpoint, address })));
  }
}

/** Each client starts elsewhere, so that many of them cover a large cluster evenly. */
function fromAnywhere<T>(items: T[]): T[] {
  const first = Math.floor(Math.random() * items.length);
  return [...items.slice(first), ...items.slice(0, first)];
}
