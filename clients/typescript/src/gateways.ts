import { isObject } from './outcome.js';
import { readRoutes, SLOTS } from './routing.js';

const MOST = 128;

/** The nodes to which the cluster asks busy clients to send each target, by `clients/contract`. */
export class Gateways {
  constructor(
    readonly cluster: unknown = '',
    readonly version = -1,
    readonly urls: string[] = [],
    readonly byTarget = new Map<number, string>(),
  ) {}

  /**
   * What is known after an answer to `GET /v1/routes`. Only a URL that was `given` may say which cluster this is.
   * A client that reaches a node by another URL than its own is behind a proxy, and must stay there.
   */
  after(url: string, given: boolean, routes: unknown): Gateways {
    if (!isObject(routes) || typeof routes.version !== 'number' || !Array.isArray(routes.gateways)) return this;
    if (routes.url !== url || (this.isOwn(routes) ? routes.version <= this.version : !given)) return this;
    const named = routes.gateways.filter((row) => isLike(row?.url, url)).slice(0, MOST);
    const byTarget = new Map<number, string>();
    for (const row of [...named].reverse()) {
      for (const { from, to, shard } of readRoutes(row) ?? []) {
        for (let slot = Math.max(0, from); slot < Math.min(SLOTS, to); slot++) byTarget.set(slot, row.url);
        byTarget.set(SLOTS + shard, row.url);
      }
    }
    const urls = named.map((row) => row.url);
    return new Gateways(routes.cluster, routes.version, urls, byTarget);
  }

  /** Whether an answer is from this cluster. A gateway's address may have gone to another. */
  isOwn(routes: unknown): boolean {
    return isObject(routes) && routes.cluster === this.cluster;
  }
}

function isLike(named: unknown, url: string): boolean {
  return typeof named === 'string' && URL.canParse(named) && new URL(named).protocol === new URL(url).protocol;
}
