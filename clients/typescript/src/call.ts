import { isObject, isRecorded, type JsonObject, noAnswer, type Outcome, type Problem, readProblem } from './outcome.js';

export interface Request<T> {
  /** The JSON object of its line, without the id. It is asked for at each attempt, since a signature grows old. */
  line(): string;
  /** It may cost a hash, so it is asked for only where leaders are known. */
  target(): number;
  /** Reads the body of a yes, or gives undefined if that is not the ledger's. */
  read(body: JsonObject): T | undefined;
}

/** One request, from its first attempt to its outcome. */
export class Call<T = unknown> {
  ended = false;
  /** The attempts that ended with neither a yes nor a no. */
  failures = 0;
  /** How often its present attempt has been taken from a silent node. */
  copies = 0;
  /** The link on which its last attempt failed. */
  failedOn: object | undefined;
  /** URLs. All the addresses of a name are taken to be one cluster's. */
  rejectedBy: Set<string> | undefined;
  #problem: Problem | undefined;
  readonly #resolve: (outcome: Outcome<unknown>) => void;
  /** It also keeps the process alive, as nothing else in the client does. */
  readonly #deadline: NodeJS.Timeout;

  constructor(
    readonly request: Request<T>,
    readonly timeoutMs: number,
    resolve: (outcome: Outcome<T>) => void,
  ) {
    this.#resolve = resolve as (outcome: Outcome<unknown>) => void;
    this.#deadline = setTimeout(() => this.giveUp(), timeoutMs);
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
    if (!isRecorded(problem)) return problem;
    this.#end({ kind: 'refused', problem });
    return undefined;
  }

  note(problem: Problem): void {
    // That one node is down says less than the reason that another gave.
    if (!this.#problem || problem.code !== 'unreachable') this.#problem = problem;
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
    clearTimeout(this.#deadline);
    this.#resolve(outcome);
  }
}
