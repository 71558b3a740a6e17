import http from 'node:http';
import https from 'node:https';
import { isIP, type LookupFunction } from 'node:net';
import { TLSSocket } from 'node:tls';
import { isObject, type JsonObject, noAnswer, type Problem, readProblem } from './outcome.js';

const MOST_LINE_CHARS = 16 << 20;

export interface Endpoint {
  url: string;
  apiKey: string;
  ca: string | undefined;
  /** Where to connect, if the URL's name has several addresses. */
  address?: string | undefined;
}

export interface Listener {
  line(line: JsonObject): void;
  /** More of an unfinished line has come. */
  receiving(): void;
  writable(): void;
  closed(why: Problem, retryAfterMs: number): void;
}

/** The request and the certificate's check keep the URL's name, whatever the address. */
export function newAgent({ url, ca, address }: Endpoint): http.Agent {
  const options = { keepAlive: true, ...(address && { lookup: always(address) }) };
  return url.startsWith('https:') ? new https.Agent({ ...options, ca }) : new http.Agent(options);
}

/** Makes the next request open a new connection. */
export function closeIdle(agent: http.Agent): void {
  for (const socket of Object.values(agent.freeSockets).flat()) socket?.destroy();
}

function always(address: string): LookupFunction {
  const family = isIP(address);
  return (_name, { all }, found) => setImmediate(found, null, all ? [{ address, family }] : address, family);
}

function parse(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** One `POST /v1/stream`, whose body is written while the lines of its answer are read. */
export class Connection {
  readonly #request: http.ClientRequest;
  readonly #listener: Listener;
  readonly #url: string;
  #closed = false;

  constructor({ url, apiKey }: Endpoint, agent: http.Agent, listener: Listener) {
    this.#url = url;
    this.#listener = listener;
    this.#request = (url.startsWith('https:') ? https : http).request(`${url}/v1/stream`, {
      method: 'POST',
      agent,
      headers: { authorization: `Bearer ${apiKey}`, 'content-type': 'application/x-ndjson' },
    });
    this.#request
      .on('socket', (socket) => socket.setNoDelay().unref())
      .on('drain', () => listener.writable())
      .on('error', (error) => this.#breakOff(error))
      .on('response', (response) => this.#read(response));
  }

  get isFull(): boolean {
    return this.#request.writableNeedDrain;
  }

  /** Whether it is still connecting or writing, either of which keeps the process alive. */
  get isSending(): boolean {
    return this.#request.writableLength > 0;
  }

  write(lines: string): void {
    this.#request.write(lines);
  }

  end(lines: string): void {
    this.#request.end(lines);
  }

  close(why: Problem, retryAfterMs = 0): void {
    if (this.#closed) return;
    this.#closed = true;
    this.#request.destroy();
    this.#listener.closed(why, retryAfterMs);
  }

  #breakOff(error: NodeJS.ErrnoException): void {
    const distrusted = this.#request.socket instanceof TLSSocket && this.#request.socket.authorizationError;
    this.close(noAnswer(distrusted ? 'tls_failed' : 'unreachable', `${this.#url}: ${error.message || error.code}`));
  }

  #read(response: http.IncomingMessage): void {
    const status = response.statusCode ?? 0;
    let rest = '';
    response.setEncoding('utf8').on('error', (error) => this.#breakOff(error));
    response.on('data', (text: string) => {
      const end = status === 200 ? text.lastIndexOf('\n') : -1;
      if (status === 200 && end < 0) this.#listener.receiving();
      const lines = end < 0 ? [] : (rest + text.slice(0, end)).split('\n');
      rest = end < 0 ? rest + text : text.slice(end + 1);
      for (const line of lines.map(parse)) {
        if (isObject(line)) this.#listener.line(line);
      }
      if (rest.length > MOST_LINE_CHARS) this.close(readProblem(this.#url, status, undefined));
    });
    response.on('end', () => {
      const seconds = /^\d{1,4}$/.exec(response.headers['retry-after'] ?? '')?.[0] ?? 0;
      this.close(readProblem(this.#url, status, parse(rest)), 1000 * Number(seconds));
    });
  }
}
