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

// connect returns a client of five servers, which give any post a receipt after answerMs.
async function connect(t, answerMs) {
  const addresses = [];
  for (let i = 0; i < 5; i++) {
    const server = new grpc.Server();
    server.addService(service, { Post: (_, reply) => setTimeout(reply, answerMs, null, {}).unref() });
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
