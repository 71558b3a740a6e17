import type { Page } from './documents.js';

/** A list. `for await` goes through all its rows, and fetches each page when it is needed. */
export class Pages<T, P extends Page<T> = Page<T>> implements AsyncIterable<T> {
  /** @param page gives the first page, or the one at a cursor. A page that is not the last may be short, or even empty */
  constructor(readonly page: (cursor?: string) => Promise<P>) {}

  async *[Symbol.asyncIterator](): AsyncIterator<T> {
    let cursor: string | null | undefined;
    while (cursor !== null) {
      const page: P = await this.page(cursor);
      yield* page.data;
      cursor = page.next_cursor;
    }
  }

  async toArray(): Promise<T[]> {
    const rows: T[] = [];
    for await (const row of this) rows.push(row);
    return rows;
  }
}
