import type { Agent } from 'node:http';
import { type Call, membersOf } from './call.js';
import { Connection, type Endpoint } from './connection.js';
import { type JsonObject, noAnswer, type Problem } from './outcome.js';

const MOST_DOUBLINGS = 2;
const ROUTES_ID = 0;
const ROUTES = `{"id":${ROUTES_ID},"method":"GET","path":"/v1/routes"}\n`;

export interface Attempt {
  call: Call;
  /** Another node has taken over, so only a verdict on this attempt still counts. */
  superseded: boolean;
}

export interface StreamOwner {
  answered(attempt: Attempt, answer: JsonObject): void;
  failed(attempt: Attempt, why: Problem): void;
  learn(routes: unknown): void;
  flush(): void;
  closed(stream: Stream, retryAfterMs: number): void;
}

/** A connection, and the attempts that it has not answered. */
export class Stream {
  /** By id, from the oldest. */
  readonly attempts = new Map<number, Attempt>();
  readonly connection: Connection;
  /** A line has been answered, which shows that no gateway waits for the end of the request. */
  opened = false;
  /** Its latest answer was 503, which even a node that is cut off from the others gives. */
  unavailable = false;
  readonly #owner: StreamOwner;
  readonly #late: Problem;
  #lastId = ROUTES_ID;
  /** The highest id that has been answered. A node reads in order, so it has reached all before that. */
  #reached = ROUTES_ID;
  readonly #reachedAtTicks: number[] = [];
  #quietTicks = 0;
  #overtakenTicks = 0;
  #doublings = 0;

  /** @param lasting whether its request goes on after the first packet */
  constructor(
    endpoint: Endpoint,
    agent: Agent,
    owner: StreamOwner,
    readonly lasting: boolean,
  ) {
    this.#owner = owner;
    this.#late = noAnswer('timeout', `${endpoint.url} did not answer in time`);
    this.connection = new Connection(endpoint, agent, {
      line: (line) => this.#receive(line),
      receiving: () => {
        this.#quietTicks = 0;
      },
      writable: () => owner.flush(),
      closed: (why, retryAfterMs) => {
        owner.closed(this, retryAfterMs);
        this.#failBefore(Number.POSITIVE_INFINITY, why);
      },
    });
  }

  isSilent(ticks: number): boolean {
    return this.attempts.size > 0 && this.#quietTicks >= ticks;
  }

  /** Whether it has stayed silent for so long after the copy of one of its oldest calls was settled. */
  isOvertaken(ticks: number): boolean {
    return this.isSilent(ticks) && this.#overtakenTicks >= ticks;
  }

  send(calls: Call[], askRoutes: boolean): void {
    let packet = askRoutes ? ROUTES : '';
    if (this.attempts.size === 0) this.#doublings = 0;
    for (const call of calls) {
      // A call that has run out of time before gets longer, so that an answer which is merely slow can come.
      if (call.timeouts > this.#doublings) this.#doublings = Math.min(MOST_DOUBLINGS, call.timeouts);
      this.attempts.set(++this.#lastId, { call, superseded: false });
      packet += `{"id":${this.#lastId},${membersOf(call.request)}}\n`;
    }
    if (this.lasting) this.connection.write(packet);
    else this.connection.end(packet);
  }

  /** An attempt's time begins when the node reaches it. Until then it stands in line, which a resend would lengthen. */
  tick(attemptTicks: number): void {
    const patience = attemptTicks * 2 ** this.#doublings;
    this.#reachedAtTicks.push(this.#reached);
    while (this.#reachedAtTicks.length > patience) this.#failBefore(this.#reachedAtTicks.shift() ?? 0, this.#late);
    this.#overtakenTicks = this.#quietTicks > 0 && this.#hasSettledCopy() ? this.#overtakenTicks + 1 : 0;
    const resting = this.lasting && this.opened && this.attempts.size === 0;
    if (resting && !this.unavailable) this.#quietTicks = 0;
    // Behind a load balancer, only a new connection can lead to another node.
    else if (++this.#quietTicks > (resting ? patience / 4 : patience)) this.connection.close(this.#late);
  }

  #hasSettledCopy(): boolean {
    for (const { call, superseded } of this.attempts.values()) {
      if (!superseded || call.settled) return superseded;
    }
    return false;
  }

  #failBefore(endId: number, why: Problem): void {
    for (const [id, attempt] of this.attempts) {
      if (id >= endId) break;
      this.attempts.delete(id);
      this.#owner.failed(attempt, why);
    }
  }

  #receive(line: JsonObject): void {
    if (typeof line.id !== 'number') return;
    const attempt = this.attempts.get(line.id);
    if (attempt) {
      this.attempts.delete(line.id);
      this.#reached = Math.max(this.#reached, line.id);
      this.unavailable = line.status === 503;
      if (!this.unavailable) this.#quietTicks = 0;
      this.#owner.answered(attempt, line);
      // The agent would otherwise keep the connection, and give it to the retry.
      if (this.unavailable && !this.lasting && this.attempts.size === 0) this.connection.close(this.#late);
    } else if (line.id === ROUTES_ID) {
      this.opened = true;
      this.#owner.learn(line.body);
      this.#owner.flush();
    }
  }
}
