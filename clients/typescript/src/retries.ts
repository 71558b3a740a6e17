import type { Call } from './call.js';

/** The calls that wait to be sent again. Look-ups take turns with the others, so that no payment waits behind a backlog of reads. */
export class Retries {
  readonly #lookUps = new Set<Call>();
  readonly #others = new Set<Call>();

  get size(): number {
    return this.#lookUps.size + this.#others.size;
  }

  add(call: Call): void {
    this.#lineOf(call).add(call);
  }

  delete(call: Call): void {
    this.#lineOf(call).delete(call);
  }

  *[Symbol.iterator](): Iterator<Call> {
    const lookUps = this.#lookUps.values();
    for (const other of this.#others) {
      yield other;
      const lookUp = lookUps.next();
      if (!lookUp.done) yield lookUp.value;
    }
    yield* lookUps;
  }

  #lineOf(call: Call): Set<Call> {
    return call.request.absent === undefined ? this.#others : this.#lookUps;
  }
}
