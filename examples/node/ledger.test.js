'use strict';

const assert = require('node:assert/strict');
const path = require('node:path');
const { test } = require('node:test');
const { promisify } = require('node:util');
const grpc = require('@grpc/grpc-js');
const protoLoader = require('@grpc/proto-loader');
const { Ledger } = require('./ledger');

const proto = path.join(__dirname, '../../proto/leasekeeper/v1/ledger.proto');
const { service } = grpc.loadPackageDefinition(protoLoader.loadSync(proto)).leasekeeper.v1.Ledger;
const shop = { region: 'east', number: 1 };
const sale = { id: 'sale', amount: 100 };

// connect returns a client of some servers, which give any post a receipt after answerMs. more gives each its other calls.
async function connect(t, answerMs, more = () => ({}), servers = 5) {
  const addresses = [];
  for (let i = 0; i < servers; i++) {
    const server = new grpc.Server();
    server.addService(service, { Post: (_, reply) => setTimeout(reply, answerMs, null, {}).unref(), ...more(i) });
    const port = await promisify(server.bindAsync).call(server, '127.0.0.1:0', grpc.ServerCredentials.createInsecure());
    addresses.push(`127.0.0.1:${port}`);
    t.after(() => server.forceShutdown());
  }
  const books = new Ledger(addresses);
  t.after(() => books.close());
  return books;
}

test('a post that is slow at every node gets its receipt', async (t) => {
  const books = await connect(t, 1200);
  await assert.doesNotReject(books.post(shop, sale));
});

test('closing ends the open calls, and later ones', async (t) => {
  const books = await connect(t, 400);
  await books.post(shop, sale);
  const open = books.post(shop, sale);
  books.close();
  await assert.rejects(open, { kind: 'outcome-unknown' });
  await assert.rejects(books.post(shop, sale), { kind: 'outcome-unknown' });
});

test('a call that no node would read is invalid, and is not repeated', async (t) => {
  const books = await connect(t, 0);
  const data = Buffer.alloc(7000);
  const postings = Array.from({ length: 10000 }, (_, i) => ({ id: `${i}`, amount: 1, data }));
  await assert.rejects(books.call('PostAll', { merchant: shop, postings }), { kind: 'invalid' });
});

// answering returns a handler that replies after ms, with the named error if there is one.
const answering = (ms, kind) => (_, reply) => {
  const metadata = new grpc.Metadata();
  if (kind) metadata.set('leasekeeper-error', kind);
  setTimeout(reply, ms, kind ? { code: grpc.status.FAILED_PRECONDITION, metadata } : null, {}).unref();
};
const payment = { id: 'pay', legs: [] };

// The first node is slow, and the second answers at once.
for (const [method, request, slow, quick, want, slowMs = 600] of [
  ['Transfer', payment, undefined, 'no-account', undefined],
  ['Transfer', payment, 'no-account', 'no-account', 'no-account'],
  ['Transfer', payment, 'outcome-unknown', 'currency', 'outcome-unknown'],
  ['Transfer', payment, 'unavailable', 'currency', 'currency'],
  ['Transfer', payment, undefined, 'declined', 'declined', 60000],
  ['CloseAccount', { merchant: shop }, undefined, 'not-empty', undefined],
  ['GetAccount', { merchant: shop }, undefined, 'no-account', 'no-account', 60000],
]) {
  test(`${method} with ${quick} from one copy and ${slow ?? 'success'} from an earlier one`, async (t) => {
    const books = await connect(t, 0, (node) => ({ [method]: node === 0 ? answering(slowMs, slow) : answering(0, quick) }), 2);
    assert.equal(await books.call(method, request, { hedgeMs: 20 }).then(() => undefined, (error) => error.kind), want);
  });
}
