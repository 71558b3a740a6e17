import { Call, membersOf, type Request } from './call.js';
import type { Endpoint } from './connection.js';
import { Gateways } from './gateways.js';
import { Link, type LinkOwner, TICK_MS } from './link.js';
import { Links } from './links.js';
import { isObject, isRejection, noAnswer, type Outcome, type Problem } from './outcome.js';
import { Pending } from './pending.js';
import { covers, keyTarget } from './routing.js';

/** No valid call is longer. A node of 0.6.0 takes 128 KiB, id included, and cannot say which call a longer line was. */
const MOST_LINE_BYTES = 127 * 1024;
/** One process cannot fill packets for more nodes. */
const MOST_NODES_IN_USE = 8;
/** The gateways are used from this many calls a second for each, unless this many are unanswered for each. */
const RATE_FOR_GATEWAY = 500;
const LOAD_FOR_GATEWAY = 2048;
/** A client stays with the gateways of a larger cluster, since its other nodes reach the shards through them. */
const MOST_NODES_THAT_SHARE = 18;
const STEADY_MS = 5000;
const MOST_REJECTIONS = 3;
/** The drawback of each step of a node's distance. */
const FAR = 2;
const FIRST_BACKOFF_MS = 20;
const LONGEST_BACKOFF_MS = 1000;
/** For this long after its last call, a client still opens connections and looks names up. */
const ACTIVE_TICKS = 250 / TICK_MS;
const IDLE_TICKS = 30_000 / TICK_MS;
const MOST_SAVED_RESENDS = 10_000;
const RESENDS_EARNED_IN_TICK = 50;

/** Chooses the node for each attempt, and decides when to make another. */
export class Dispatcher implements LinkOwner {
  resends = 0;
  readonly #links: Links;
  readonly #maxPending: number;
  #inUse: Link[] = [];
  /** Where few nodes lead, those are the busiest, and calls are spread instead. */
  #toLeaders = false;
  readonly #pending = new Pending();
  /** Each settled call earns a resend, so a cluster that falls behind is not given ever more copies of its backlog. */
  #savedResends = MOST_SAVED_RESENDS;
  #ticker: NodeJS.Timeout | undefined;
  #idleTicks = 0;
  #gateways = new Gateways();
  readonly #toGateways = new Map<string | undefined, Link>();
  #isLarge = false;
  #calls = 0;
  #countedSinceMs = performance.now();
  #busyUntilMs = 0;
  #behindUntilMs = 0;

  constructor(endpoints: Endpoint[], attemptTimeoutMs: number, maxPending: number) {
    this.#maxPending = maxPending;
    this.#links = new Links(endpoints, (to) => new Link(to, attemptTimeoutMs, this));
    this.#review();
  }

  call<T>(request: Request<T>, timeoutMs: number): Promise<Outcome<T>> {
    const bytes = Buffer.byteLength(membersOf(request));
    return new Promise((resolve) => {
      if (bytes > MOST_LINE_BYTES) {
        resolve({
          kind: 'unknown',
          problem: { status: 413, code: 'too_large', detail: `a call is at most ${MOST_LINE_BYTES} bytes` },
        });
        return;
      }
      if (this.#pending.count >= this.#maxPending) {
        resolve({
          kind: 'unknown',
          problem: noAnswer('overloaded', `this client already has ${this.#pending.count} calls pending`),
        });
        return;
      }
      this.#calls++;
      this.#idleTicks = 0;
      this.#ticker ??= setInterval(() => this.#tick(), TICK_MS).unref();
      this.#send(new Call(request, bytes, timeoutMs, resolve, this.#pending));
    });
  }

  settled(): void {
    if (this.#savedResends < MOST_SAVED_RESENDS) this.#savedResends++;
  }

  heard(on: Link, routes: unknown): void {
    const known = this.#gateways;
    this.#gateways = known.after(on.url, this.#links.current.includes(on), routes);
    if (isObject(routes) && this.#gateways.isOwn(routes)) this.#isLarge = Number(routes.nodes) > MOST_NODES_THAT_SHARE;
    if (this.#gateways === known) return;
    this.#links.keepGateways(this.#gateways.urls);
    this.#toGateways.clear();
  }

  failed(call: Call, on: Link, why: Problem): void {
    call.note(why);
    call.failedOn = on;
    call.copies = 0;
    if (isRejection(why)) call.rejectedBy = (call.rejectedBy ?? new Set<string>()).add(on.url);
    const others = this.#links.current.filter((link) => !call.rejectedBy?.has(link.url));
    const rejections = call.rejectedBy?.size ?? 0;
    // One rejection may be one node's, or another cluster's. Two do if a third node would have to be waited for.
    // So does one that shows that its node knows the API key.
    if (
      others.length === 0 ||
      rejections >= MOST_REJECTIONS ||
      ((rejections > 1 || call.isForbidden) && !others.some((link) => link.isWell))
    ) {
      call.giveUp();
    } else if (isRejection(why)) {
      this.#send(call);
    } else {
      const backoffMs =
        (Math.min(LONGEST_BACKOFF_MS, FIRST_BACKOFF_MS * 2 ** call.failures++) * (1 + Math.random())) / 2;
      const restMs = Math.min(...others.map((link) => link.restUntilMs)) - performance.now();
      const pauseMs = Math.ceil(backoffMs + Math.max(0, restMs));
      if (pauseMs < call.timeoutMs) setTimeout(() => this.#retry(call), pauseMs).unref();
    }
  }

  #retry(call: Call): void {
    if (call.ended) return;
    if (this.#pending.retries.size === 0 && this.#spendResend()) this.#send(call);
    else this.#pending.retries.add(call);
  }

  #spendResend(): boolean {
    if (this.#savedResends === 0) return false;
    this.#savedResends--;
    this.resends++;
    return true;
  }

  #send(call: Call): void {
    const gateway = this.#toGateways.size > 0 && this.#toGateways.get(this.#gateways.byTarget.get(targetOf(call)));
    (gateway && drawback(gateway, call) === 0 ? gateway : this.#choose(call)).add(call);
  }

  #choose(call: Call): Link {
    const target = this.#toLeaders ? targetOf(call) : undefined;
    let best: Link | undefined;
    for (const link of this.#inUse) {
      if (drawback(link, call) > FAR * link.distance) continue;
      const leads = target !== undefined && covers(link.leads, target);
      if (leads || !best || link.load < best.load) best = link;
      if (leads) break;
    }
    best ??= this.#links.current
      .map((link) => ({
        link,
        cost: drawback(link, call) + (link.restUntilMs > performance.now() ? 16 : 0) + Math.random(),
      }))
      .reduce((one, other) => (one.cost < other.cost ? one : other)).link;
    return best;
  }

  #review(): void {
    const well = this.#links.current.filter((link) => link.isWell);
    const nearest = Math.min(...well.map((link) => link.distance));
    this.#inUse = well.filter((link) => link.distance === nearest).slice(0, MOST_NODES_IN_USE);
    this.#toLeaders = 4 * this.#inUse.filter((link) => link.leads.length > 0).length >= 3 * this.#inUse.length;
  }

  #reviewGateways(): void {
    const nowMs = performance.now();
    const links = this.#links.gateways;
    const seconds = (nowMs - this.#countedSinceMs) / 1000;
    if (seconds >= 1) {
      if (links.size > 0 && this.#calls >= RATE_FOR_GATEWAY * links.size * seconds)
        this.#busyUntilMs = nowMs + STEADY_MS;
      this.#calls = 0;
      this.#countedSinceMs = nowMs;
    }
    if (links.size > 0 && !this.#isLarge && this.#pending.count > LOAD_FOR_GATEWAY * links.size)
      this.#behindUntilMs = nowMs + STEADY_MS;
    this.#toGateways.clear();
    if (nowMs < this.#behindUntilMs || nowMs >= this.#busyUntilMs) return;
    for (const [url, link] of links) {
      if (this.#gateways.isOwn(link.routes)) this.#toGateways.set(url, link);
      else link.probe();
    }
  }

  #tick(): void {
    this.#links.tick(this.#idleTicks < ACTIVE_TICKS);
    this.#review();
    this.#reviewGateways();
    this.#savedResends = Math.min(MOST_SAVED_RESENDS, this.#savedResends + RESENDS_EARNED_IN_TICK);
    for (const call of this.#pending.retries) {
      if (!this.#spendResend()) break;
      this.#pending.retries.delete(call);
      this.#send(call);
    }
    for (const link of this.#links.all) {
      const isAlone = this.#links.current.every((other) => other === link || !other.isWell);
      if (isAlone) link.bypass(() => this.#spendResend());
      if (link.isWell || this.#inUse.length === 0) continue;
      for (const call of link.surrender(() => this.#spendResend())) {
        call.copies++;
        this.#send(call);
      }
    }
    if (this.#pending.count === 0 && ++this.#idleTicks > IDLE_TICKS) {
      clearInterval(this.#ticker);
      this.#ticker = undefined;
      for (const link of this.#links.all) link.disconnect();
    }
  }
}

function targetOf({ request: { target } }: Call): number {
  return typeof target === 'string' ? keyTarget(target) : target;
}

/** How much speaks against a node for a call. Each reason outweighs all lesser ones together, and a rest counts 16. */
function drawback(link: Link, call: Call): number {
  // If none is well, the leading region has probably been lost, and the next is being elected.
  const standing = link.isWell ? FAR * link.distance : 8 + FAR * (link.distance || 3);
  return (call.rejectedBy?.has(link.url) ? 32 : 0) + standing + (link === call.failedOn ? 1 : 0);
}
