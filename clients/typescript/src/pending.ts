import type { Call } from './call.js';
import { Retries } from './retries.js';

const GROUP_MS = 10;
/** The longest wait that Node's timers take, less what rounding to a group adds. */
export const LONGEST_TIMEOUT_MS = 2 ** 31 - 1 - GROUP_MS;

export interface Deadline {
  release(call: Call): void;
}

/** The calls that have not ended. Those whose deadlines fall together share a timer, which alone keeps the process alive. */
export class Pending {
  count = 0;
  readonly retries = new Retries();
  readonly #groups = new Map<number, Deadline & { calls: Call[] }>();

  add(call: Call): Deadline {
    const dueMs = Math.ceil((performance.now() + call.timeoutMs) / GROUP_MS) * GROUP_MS;
    const group = this.#groups.get(dueMs) ?? this.#open(dueMs);
    group.calls.push(call);
    this.count++;
    return group;
  }

  #open(dueMs: number): Deadline & { calls: Call[] } {
    let ended = 0;
    const timer = setTimeout(() => {
      this.#groups.delete(dueMs);
      for (const call of group.calls) call.giveUp();
    }, dueMs - performance.now());
    const group = {
      calls: [] as Call[],
      release: (call: Call) => {
        this.count--;
        if (call.failures > 0) this.retries.delete(call);
        if (2 * ++ended <= group.calls.length) return;
        group.calls = group.calls.filter((other) => !other.ended);
        ended = 0;
        if (group.calls.length > 0) return;
        clearTimeout(timer);
        this.#groups.delete(dueMs);
      },
    };
    this.#groups.set(dueMs, group);
    return group;
  }
}
