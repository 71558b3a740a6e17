import { isObject, isRecorded, type JsonObject, noAnswer, type Outcome, type Problem, readProblem } from './outcome.js';
import type { Deadline, Pending } from './pending.js';

export interface Request<T> {
  /** The JSON members of its line, without the id. A signature grows old, so a signed line is made for each attempt. */
  members: string | (() => string);
  /** It may be a key, whose hash is taken only where leaders are known. */
  target: number | string;
  /** Reads the body of a yes, or gives undefined if that is not the ledger's. */
  read(body: JsonObject): T | undefined;
  /** The code by which a look-up learns that there is no such thing, which is a yes with no value. */
  absent?: string;
}

export function membersOf({ members }: Request<unknown>): string {
  return typeof members === 'string' ? members : members();
}

/** One request, from its first attempt to its outcome. */
export class Call<T = unknown> {
  ended = false;
  /** Whether it has ended with a yes or a no. */
  settled = false;
  /** The attempts that ended with neither a yes nor a no. */
  failures = 0;
  timeouts = 0;
  /** Whether its last attempt got a 503 or no answer. */
  unserved = false;
  /** How often its present attempt has been taken from a silent node. */
  copies = 0;
  /** The link on which its last attempt failed. */
  failedOn: object | undefined;
  /** URLs. All the addresses of a name are taken to be one cluster's. */
  rejectedBy: Set<string> | undefined;
  #problem: Problem | undefined;
  /** It is dropped at the end, or whatever still lists the call would keep its answer from the collector. */
  #resolve: ((outcome: Outcome<unknown>) => void) | undefined;
  readonly #deadline: Deadline;

  constructor(
    readonly request: Request<T>,
    readonly bytes: number,
    readonly timeoutMs: number,
    resolve: (outcome: Outcome<T>) => void,
    pending: Pending,
  ) {
    this.#resolve = resolve as (outcome: Outcome<unknown>) => void;
    this.#deadline = pending.add(this);
  }

  /** Ends the call if the answer, which may be to any attempt, settles it. Otherwise it returns the problem. */
  conclude(url: string, answer: JsonObject): Problem | undefined {
    const status = Number(answer.status);
    const value = status >= 200 && status < 300 && isObject(answer.body) ? this.request.read(answer.body) : undefined;
    if (value !== undefined) {
      this.#end({ kind: 'applied', value, replayed: answer.replayed === true });
      return undefined;
    }
    const problem = readProblem(url, status, answer.body);
    if (problem.status === 404 && problem.code === this.request.absent && answer.recorded !== true)
      this.#end({ kind: 'applied', value: undefined as T, replayed: false });
    else if (isRecorded(problem)) this.#end({ kind: 'refused', problem });
    else return problem;
    return undefined;
  }

  note(problem: Problem): void {
    if (problem.code === 'timeout') this.timeouts++;
    this.unserved = problem.status === 0 || problem.status === 503;
    // That one node is down says less than the reason that another gave.
    if (!this.#problem || !(this.isForbidden || problem.code === 'unreachable')) this.#problem = problem;
  }

  /** Whether a node knows the API key, and forbids it this call. */
  get isForbidden(): boolean {
    return this.#problem?.status === 403 && this.#problem.code === 'forbidden';
  }

  giveUp(): void {
    this.#end({
      kind: 'unknown',
      problem: this.#problem ?? noAnswer('timeout', `no answer within ${this.timeoutMs} ms`),
    });
  }

  #end(outcome: Outcome<T>): void {
    if (this.ended) return;
    this.ended = true;
    this.settled = outcome.kind !== 'unknown';
    this.#deadline.release(this);
    this.#resolve?.(outcome);
    this.#resolve = undefined;
  }
}
