'use strict';

const assert = require('node:assert/strict');
const net = require('node:net');
const path = require('node:path');
const { test } = require('node:test');
const { promisify } = require('node:util');
const grpc = require('@grpc/grpc-js');
const protoLoader = require('@grpc/proto-loader');
const { Ledger } = require('./ledger');

const proto = 'leasekeeper/v1/ledger.proto', includeDirs = [path.join(__dirname, '../../proto')];
const { service } = grpc.loadPackageDefinition(protoLoader.loadSync(proto, { includeDirs })).leasekeeper.v1.Ledger;
const shop = { region: 'east', number: 1 };
const sale = { id: 'sale', amount: 100 };

// connect returns a client of some servers, which give any post a receipt after answerMs. more gives each its other calls, and via a proxy's port.
async function connect(t, answerMs, { more = () => ({}), servers = 5, via = (port) => port, options } = {}) {
  const addresses = [];
  for (let i = 0; i < servers; i++) {
    const server = new grpc.Server();
    server.addService(service, { Post: (_, reply) => setTimeout(reply, answerMs, null, {}).unref(), ...more(i) });
    const port = await promisify(server.bindAsync).call(server, '127.0.0.1:0', grpc.ServerCredentials.createInsecure());
    addresses.push(`127.0.0.1:${await via(port)}`);
    t.after(() => server.forceShutdown());
  }
  const books = new Ledger(addresses, options);
  t.after(() => books.close());
  return books;
}

test('a post that is slow at every node gets its receipt', async (t) => {
  const books = await connect(t, 1200);
  await assert.doesNotReject(books.post(shop, sale));
});

test('each call tells the time', async (t) => {
  const Balance = (call, reply) => reply(null, { balance: call.metadata.get('leasekeeper-clock')[0] });
  const books = await connect(t, 0, { more: () => ({ Balance }) });
  const before = Date.now(), told = await books.balance(shop);
  assert.ok(before <= told && told <= Date.now(), `it told ${told}`);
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
  ['Transfer', { ...payment, refs: ['psp:1'], metadata: { order: '1' } }, 'frozen', 'frozen', 'frozen'],
  ['Reverse', { merchant: { name: 'east/acct_1/main' }, of: 'pay', transfer: { id: 'back' } }, undefined, 'exceeds-original', 'exceeds-original', 60000],
  ['GetTransfer', { ref: 'psp:1' }, undefined, 'cold-unavailable', 'cold-unavailable', 60000],
  ['CloseAccount', { merchant: shop }, undefined, 'not-empty', undefined],
  ['GetAccount', { merchant: shop }, undefined, 'no-account', 'no-account', 60000],
]) {
  test(`${method} with ${quick} from one copy and ${slow ?? 'success'} from an earlier one`, async (t) => {
    const books = await connect(t, 0, { servers: 2, more: (node) => ({ [method]: node === 0 ? answering(slowMs, slow) : answering(0, quick) }) });
    assert.equal(await books.call(method, request, { hedgeMs: 20 }).then(() => undefined, (error) => error.kind), want);
  });
}

test('a new client does not inherit the failure of an earlier one at its address', async (t) => {
  let up = false;
  const proxy = net.createServer(), via = async (port) => {
    proxy.on('connection', (socket) => {
      if (up) socket.on('error', () => {}).pipe(net.connect(port, '127.0.0.1').on('error', () => {})).pipe(socket);
      else socket.destroy();
    });
    await promisify(proxy.listen).call(proxy, 0, '127.0.0.1');
    return proxy.address().port;
  };
  t.after(() => proxy.close());
  const options = { timeoutMs: 5000 };
  const earlier = await connect(t, 0, { servers: 1, via, options, more: () => ({ Transfer: answering(0, 'currency') }) });
  await assert.rejects(earlier.call('Transfer', payment, { timeoutMs: 300 }), { kind: 'outcome-unknown' });
  up = true;
  const books = new Ledger([`127.0.0.1:${proxy.address().port}`], options);
  t.after(() => books.close());
  await assert.rejects(books.transfer(payment), { kind: 'currency' });
});

// counting returns a client of nodes whose transfers take the given times, and the number of copies that they have had.
async function counting(t, msAt, options) {
  const had = { copies: 0 };
  const more = (node) => ({ Transfer: (call, reply) => { had.copies++; answering(msAt(node))(call, reply); } });
  return [await connect(t, 0, { more, options }), had];
}

test('calls that are slow at every node are not multiplied', async (t) => {
  const [books, had] = await counting(t, () => 1500, { hedgeMs: 200 });
  await Promise.all(Array.from({ length: 400 }, () => books.transfer(payment)));
  assert.ok(had.copies < 2 * 400, `400 transfers became ${had.copies}`);
});

test('more calls than the budget covers all leave a silent node', async (t) => {
  const [books] = await counting(t, (node) => (node === 0 ? 60000 : 0), { hedgeMs: 200, timeoutMs: 10000 });
  await Promise.all(Array.from({ length: 400 }, () => books.transfer(payment)));
});

test('a kind of transfer that is always slower than the hedge is sent once', async (t) => {
  const [books, had] = await counting(t, () => 300, { hedgeMs: 250 });
  await books.transfer(payment);
  had.copies = 0;
  for (let i = 0; i < 4; i++) await books.transfer(payment);
  assert.ok(had.copies < 2 * 4, `4 transfers became ${had.copies}`);
});

test('a connection that has gone silent is replaced', async (t) => {
  let era = 0;
  const via = async (port) => {
    const proxy = net.createServer((from) => {
      const to = net.connect(port, '127.0.0.1'), own = era;
      for (const [a, b] of [[from, to], [to, from]]) a.unref().on('error', () => {}).on('data', (data) => own === era && b.write(data));
    }).unref();
    await promisify(proxy.listen).call(proxy, 0, '127.0.0.1');
    return proxy.address().port;
  };
  const books = await connect(t, 0, { servers: 1, via, options: { pingMs: 100, timeoutMs: 1000 } });
  const post = () => books.call('Post', { merchant: shop, posting: sale }, { timeoutMs: 20000 });
  await post();
  era++;
  await assert.doesNotReject(post());
});

test('a listed merchant can be passed on, and a trial balance asked for', async (t) => {
  const more = () => ({ ListAccounts: (_, reply) => reply(null, { merchants: [shop] }), TrialBalance: answering(0), TornTransfers: answering(0) });
  const books = await connect(t, 0, { more });
  await books.post((await books.call('ListAccounts', { limit: 1 })).merchants[0], sale);
  await books.call('TrialBalance', {});
  await books.call('TornTransfers', {});
});
