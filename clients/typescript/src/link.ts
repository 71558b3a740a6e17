import type { Agent } from 'node:http';
import type { Call } from './call.js';
import { closeIdle, type Endpoint, newAgent } from './connection.js';
import { type JsonObject, noAnswer, type Problem } from './outcome.js';
import { readRoutes, type SlotRange } from './routing.js';
import { type Attempt, Stream, type StreamOwner } from './stream.js';

/** Waits are counted in ticks, so that a process whose own event loop was blocked blames no node. */
export const TICK_MS = 50;
const TICKS_IN_SECOND = 1000 / TICK_MS;
const LEAST_SILENCE_TICKS = 250 / TICK_MS;
const SILENCES_IN_ATTEMPT = 16;
const LONGEST_REOPEN_TICKS = 60 * TICKS_IN_SECOND;
/** A packet costs the nodes far more than a call, so the gap between two grows with the calls that wait in any case. */
const LEAST_GAP_MS = 1;
const GAP_MS_FOR_CALL = 0.01;
const LONGEST_GAP_MS = 5;
const MOST_IN_PACKET = 400;
/** Proxies limit a request's body, and nginx by default to 1 MiB. */
const FULL_PACKET_BYTES = 512 * 1024;
const MOST_STREAMS = 5;
/** Cold nodes fall silent in turn, and would otherwise pass the same backlog round and round. */
const MOST_COPIES = 2;
/** More than this may be unanswered merely because it is still on its way up a slow line. */
const MOST_BYPASS_BYTES = 64 * 1024;
/** The same while other streams are answered, and so share that line. */
const MOST_BYPASS_BYTES_BESIDE_OTHERS = 8 * 1024;
/** The most for the one call that is copied from a stream with more than that. */
const MOST_SCOUT_BYTES = 2 * 1024;
/** A load balancer may have given the first few to the same silent node. */
const MOST_BYPASS_COPIES = 4;

export interface LinkOwner {
  settled(): void;
  heard(link: Link, routes: unknown): void;
  failed(call: Call, link: Link, why: Problem): void;
}

/**
 * All that goes to one node. Calls travel on one lasting stream. Until that has opened, as it never does behind a gateway that
 * buffers, each packet is a short stream of its own.
 */
export class Link implements StreamOwner {
  leads: SlotRange[] = [];
  routes: unknown;
  /** When its `Retry-After` ends. */
  restUntilMs = 0;
  /** 0 in the leading region, 1 in the one that would lead next, and 2 elsewhere. */
  distance = 0;
  readonly #endpoint: Endpoint;
  readonly #agent: Agent;
  readonly #owner: LinkOwner;
  readonly #attemptTicks: number;
  readonly #silenceTicks: number;
  readonly #streams = new Set<Stream>();
  #lasting: Stream | undefined;
  /** A lasting stream has opened, so no gateway keeps a stream's first call back until its last has come. */
  #isUnbuffered = false;
  #unsent: Call[] = [];
  /** Retries that wait for the next tick, to share a new connection. */
  readonly #detours: Call[] = [];
  #unanswered = 0;
  #flushDue = false;
  #flushedMs = 0;
  /** It has failed, and has not answered since. */
  #down = false;
  #slow = false;
  #quietTicks = 0;
  #ticks = 0;
  #askedRoutesTick = 0;
  #reopenTick = 0;
  #reopenWaitTicks = TICKS_IN_SECOND;

  constructor(endpoint: Endpoint, attemptTimeoutMs: number, owner: LinkOwner) {
    this.#endpoint = endpoint;
    this.#agent = newAgent(endpoint);
    this.#owner = owner;
    this.#attemptTicks = Math.ceil(attemptTimeoutMs / TICK_MS);
    this.#silenceTicks = Math.max(LEAST_SILENCE_TICKS, Math.floor(this.#attemptTicks / SILENCES_IN_ATTEMPT));
  }

  get url(): string {
    return this.#endpoint.url;
  }

  get address(): string | undefined {
    return this.#endpoint.address;
  }

  get load(): number {
    return this.#unsent.length + this.#detours.length + this.#unanswered;
  }

  /** Whether it has not failed, fallen silent or called itself slow. */
  get isWell(): boolean {
    if (this.#down || this.#slow) return false;
    return this.#quietTicks <= this.#silenceTicks;
  }

  /** The URL may be a load balancer's, so a call that it has not served keeps off the lasting stream. */
  add(call: Call): void {
    if (call.unserved && call.failedOn === this && this.#lasting) {
      this.#detours.push(call);
      return;
    }
    this.#queue(call);
  }

  #queue(call: Call): void {
    this.#unsent.push(call);
    this.#flushSoon();
  }

  #flushSoon(): void {
    if (this.#flushDue) return;
    this.#flushDue = true;
    const flush = () => {
      this.#flushDue = false;
      this.flush();
    };
    const gapMs = Math.min(LONGEST_GAP_MS, Math.max(LEAST_GAP_MS, this.#unanswered * GAP_MS_FOR_CALL));
    const waitMs = this.#flushedMs + gapMs - performance.now();
    if (this.#unanswered > 0 && waitMs > 0) setTimeout(flush, Math.ceil(waitMs));
    else setImmediate(flush);
  }

  flush(): void {
    while (this.#unsent.length > 0) {
      const open = this.#lasting?.opened ? this.#lasting : undefined;
      if (open ? open.connection.isFull : this.#streams.size >= MOST_STREAMS) return;
      const calls = takePacket(this.#unsent);
      if (calls.length === 0) return;
      this.#send(open ?? this.#open(false), calls);
      if (!this.#lasting && !this.#down && this.#ticks >= this.#reopenTick) {
        this.#lasting = this.#open(true);
        this.#lasting.send([], true);
      }
    }
  }

  #send(stream: Stream, calls: Call[]): void {
    stream.send(calls, this.#takeTurnToAskRoutes());
    this.#unanswered += calls.length;
    this.#flushedMs = performance.now();
  }

  /** @param active whether the client has calls, or has just had some. If not, nothing may keep the process alive */
  tick(active: boolean): void {
    this.#ticks++;
    if (this.#unanswered > 0) this.#quietTicks++;
    else if (this.isWell) this.#quietTicks = 0;
    for (const stream of [...this.#streams]) stream.tick(this.#attemptTicks);
    const calls = this.#streams.size < MOST_STREAMS ? takePacket(this.#detours) : [];
    if (calls.length > 0) this.#send(this.#open(false), calls);
    for (const call of this.#detours.splice(0)) this.#queue(call);
    if (!active) this.#close([...this.#streams].filter((stream) => stream.connection.isSending));
    else if (!this.isWell || this.distance > 0) this.probe();
  }

  /** Asks a node that has no calls for its routes, at most once a second. */
  probe(): void {
    const free = this.load === 0 && performance.now() >= this.restUntilMs && this.#streams.size < MOST_STREAMS;
    if (free && this.#takeTurnToAskRoutes()) this.#open(false).send([], true);
  }

  /** Gives up calls for other nodes to try: those that are unsent, and the others while `mayCopy` agrees. */
  surrender(mayCopy: () => boolean): Call[] {
    const calls = this.#unsent.filter(isMovable);
    this.#unsent = this.#unsent.filter((call) => !isMovable(call) && !call.ended);
    return calls.concat(supersede(this.#streams, MOST_COPIES, mayCopy));
  }

  /**
   * Copies the calls of silent streams to a new one, which a load balancer may give to another node. If they are too many, it
   * copies only the oldest. On a slow line a copy cannot overtake that call, so a stream on which it does is given up.
   */
  bypass(mayCopy: () => boolean): void {
    if (this.#lasting?.opened) this.#isUnbuffered = true;
    if (this.#isUnbuffered) this.#close([...this.#streams].filter((stream) => stream.isOvertaken(this.#silenceTicks)));
    if (this.#ticks % this.#silenceTicks > 0) return;
    const mostBytes = this.#quietTicks < this.#silenceTicks ? MOST_BYPASS_BYTES_BESIDE_OTHERS : MOST_BYPASS_BYTES;
    const silent = [...this.#streams].filter((stream) => stream.isSilent(this.#silenceTicks));
    const waiting = silent.flatMap((stream) => [...stream.attempts.values()]).filter((attempt) => !attempt.superseded);
    const areFew = waiting.reduce((bytes, { call }) => bytes + call.bytes, 0) <= mostBytes;
    if (!areFew && !this.#isUnbuffered) return;
    for (const stream of silent) {
      const isSpent = !stream.lasting && [...stream.attempts.values()].every((attempt) => attempt.superseded);
      if (isSpent && this.#streams.size >= MOST_STREAMS) this.#close([stream]);
    }
    if (this.#streams.size >= MOST_STREAMS) return;
    const calls = areFew
      ? supersede(silent, MOST_BYPASS_COPIES, mayCopy)
      : silent.flatMap((stream) => supersedeOldest(stream, mayCopy));
    if (calls.length > 0) closeIdle(this.#agent);
    for (const call of calls) {
      call.copies++;
      this.#detours.push(call);
    }
  }

  disconnect(): void {
    this.#close([...this.#streams]);
    this.#agent.destroy();
  }

  #close(streams: Stream[]): void {
    for (const stream of streams) stream.connection.close(noAnswer('unreachable', 'the stream was closed'));
  }

  answered(attempt: Attempt, answer: JsonObject): void {
    // A node that is cut off from the others still says 503, and that must not count for it.
    if (answer.status !== 503) this.#quietTicks = 0;
    const problem = attempt.call.conclude(this.url, answer);
    if (problem) {
      this.failed(attempt, problem);
      return;
    }
    this.#unanswered--;
    this.#recover();
    this.#owner.settled();
  }

  failed({ call, superseded }: Attempt, why: Problem): void {
    this.#unanswered--;
    if (!superseded && !call.ended) this.#owner.failed(call, this, why);
  }

  learn(routes: unknown): void {
    const leads = readRoutes(routes);
    if (!leads) return;
    this.leads = leads;
    this.routes = routes;
    this.#slow = (routes as JsonObject).slow === true;
    const { far, successor } = routes as JsonObject;
    this.distance = far !== true ? 0 : successor === true ? 1 : 2;
    this.#owner.heard(this, routes);
    this.#recover();
    if (this.#unanswered === 0) this.#quietTicks = 0;
  }

  closed(stream: Stream, retryAfterMs: number): void {
    this.#streams.delete(stream);
    if (stream.attempts.size > 0 && !stream.unavailable) this.#down = true;
    // What answers there next may be another cluster.
    if (stream.attempts.size > 0 || stream.lasting) this.routes = undefined;
    if (retryAfterMs > 0) this.restUntilMs = performance.now() + retryAfterMs;
    if (stream.lasting) {
      this.#lasting = undefined;
      // A URL that serves but gives no lasting stream is probably a gateway that never will, so it is asked ever less.
      this.#reopenWaitTicks =
        stream.opened || this.#down ? TICKS_IN_SECOND : Math.min(LONGEST_REOPEN_TICKS, 2 * this.#reopenWaitTicks);
      this.#reopenTick = this.#ticks + (stream.unavailable ? 0 : this.#reopenWaitTicks);
    }
    this.#flushSoon();
  }

  #recover(): void {
    this.#down = false;
    this.restUntilMs = 0;
  }

  #open(lasting: boolean): Stream {
    const stream = new Stream(this.#endpoint, this.#agent, this, lasting);
    this.#streams.add(stream);
    return stream;
  }

  #takeTurnToAskRoutes(): boolean {
    if (this.#ticks - this.#askedRoutesTick < TICKS_IN_SECOND) return false;
    this.#askedRoutesTick = this.#ticks;
    return true;
  }
}

function isMovable(call: Call): boolean {
  return call.copies < MOST_COPIES && !call.ended;
}

/** Takes the unanswered calls that may be copied, while `mayCopy` agrees. */
function supersede(streams: Iterable<Stream>, mostCopies: number, mayCopy: () => boolean): Call[] {
  const calls: Call[] = [];
  for (const stream of streams) {
    for (const attempt of stream.attempts.values()) {
      if (attempt.superseded || attempt.call.copies >= mostCopies || attempt.call.ended) continue;
      if (!mayCopy()) return calls;
      attempt.superseded = true;
      calls.push(attempt.call);
    }
  }
  return calls;
}

/** Takes only the first such call, if it is small. */
function supersedeOldest(stream: Stream, mayCopy: () => boolean): Call[] {
  const oldest = [...stream.attempts.values()].find(({ call, superseded }) => !superseded && !call.ended);
  if (!oldest || oldest.call.copies >= MOST_BYPASS_COPIES || oldest.call.bytes > MOST_SCOUT_BYTES || !mayCopy())
    return [];
  oldest.superseded = true;
  return [oldest.call];
}

/** Takes the first calls from a list, and drops those that have ended. */
function takePacket(waiting: Call[]): Call[] {
  const calls: Call[] = [];
  let taken = 0;
  let bytes = 0;
  for (const call of waiting) {
    if (calls.length === MOST_IN_PACKET || bytes >= FULL_PACKET_BYTES) break;
    taken++;
    if (call.ended) continue;
    calls.push(call);
    bytes += call.bytes;
  }
  waiting.splice(0, taken);
  return calls;
}
