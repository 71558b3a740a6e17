// Pays through the typescript-fetch client of openapi-generator. The arguments are a node's URL and an API key.
import { Configuration, DefaultApi } from './generated';
import type { operations } from './schema';

// The batch is typed by a second generator, openapi-typescript.
type Batch = operations['batch']['requestBody']['content']['application/json'];

async function main(basePath: string, accessToken: string): Promise<void> {
  const api = new DefaultApi(new Configuration({ basePath, accessToken }));
  const amount = Number.MAX_SAFE_INTEGER;

  await api.createAccount({ accountRequest: { id: 'ts-ann', kind: 'customer', currency: 'USD', openingBalance: amount } });
  const batch: Batch = { requests: [{ path: '/v1/accounts', body: { id: 'ts-shop', kind: 'merchant', currency: 'USD' } }] };
  console.log(`opened ${(await api.batch({ batch, prefer: 'return=minimal' })).results[0].body.id}`);

  const payment = await api.createPayment({
    idempotencyKey: 'ts-order',
    paymentRequest: { customer: 'ts-ann', merchant: 'ts-shop', amount, fee: 0, currency: 'USD' },
  });
  console.log(`paid ${payment.amount}`);
  await api.createRefund({ idempotencyKey: 'ts-refund', refundRequest: { payment: payment.id, amount: 5_000_000_000 } });
  const found = await api.findPayments({ key: 'ts-order' });
  console.log(`refunded ${'refunds' in found && found.refunds[0].amount}`);
  console.log(`balance ${(await api.getAccount({ id: 'rich' })).balanceText}`);
  console.log(`exceptions ${(await api.listExceptions()).data.length}`);
}

main(process.argv[2], process.argv[3]);
