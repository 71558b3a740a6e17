import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { createInterface } from 'node:readline';
import type { TestContext } from 'node:test';
import type { SlotRange } from '../src/routing.js';

export const applied = (key: string) => ({ status: 201, body: { id: key } });
export const failed = (status: number, code: string) => ({ status, body: { code, retryable: status >= 429 } });

/** A node on loopback that answers as its test tells it to. */
export class FakeNode {
  url = '';
  keys: string[] = [];
  packets = 0;
  slots: SlotRange[] = [];
  routes: object = {};
  /** Undefined leaves the call unanswered. */
  script: (key: string) => object | undefined = applied;
  /** An answer to each whole request. */
  whole: { status: number; body: object; headers?: Record<string, string> } | undefined;

  static async start(context: TestContext, address = '127.0.0.1', port = 0): Promise<FakeNode> {
    const node = new FakeNode();
    const server = createServer((request, response) => {
      if (node.whole) {
        response.writeHead(node.whole.status, node.whole.headers).end(JSON.stringify(node.whole.body));
        return;
      }
      request.on('data', () => node.packets++);
      const lines = createInterface({ input: request });
      let unanswered = false;
      lines.on('close', () => unanswered || response.end()).on('error', () => response.destroy());
      lines.on('line', (line) => {
        const { id, key, path } = JSON.parse(line);
        if (key) node.keys.push(key);
        const routes = { slots: node.slots, ...node.routes };
        const answer = path === '/v1/routes' ? { status: 200, body: routes } : node.script(key);
        if (answer) response.write(`${JSON.stringify({ id, ...answer })}\n`);
        else unanswered = true;
      });
    });
    await once(server.listen(port, address), 'listening');
    context.after(() => server.close().closeAllConnections());
    node.url = `http://${address}:${(server.address() as AddressInfo).port}`;
    return node;
  }
}
