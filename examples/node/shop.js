// Posts sales to one merchant until its input ends, checks every answer, and prints the
// worst wait. It writes real entries, so use it only on a lab.
//
//   node shop.js REGION NUMBER HOST:PORT...
'use strict';

const assert = require('node:assert/strict');
const { randomUUID } = require('node:crypto');
const { Ledger } = require('./ledger');

// chargeFees makes a transfer and captures a hold, and then pays both back.
async function chargeFees(books, buyer) {
  const fees = { region: 'central', number: buyer.number };
  await books.openAccount(fees, 'EUR');
  const opening = BigInt((await books.openAccount(buyer, 'EUR')).balance);
  const charge = (amount, floor) => ({ id: randomUUID(), legs: [{ merchant: buyer, amount: -amount, floor }, { merchant: fees, amount }] });
  const fee = charge(30);
  const [paid] = await books.transfer(fee);
  assert.equal(BigInt(paid.balance), opening - 30n);
  assert.equal((await books.transfer(fee))[0].seq, paid.seq);
  await assert.rejects(books.transfer(charge(1, paid.balance)), { kind: 'declined' });
  await assert.rejects(books.transfer({ id: randomUUID(), legs: [fee.legs[0], { merchant: fees, amount: 29 }] }), { kind: 'invalid' });
  const hold = { id: randomUUID(), amount: 500, forMillis: 60000 };
  await books.hold(buyer, hold);
  assert.equal(BigInt((await books.account(buyer)).available), opening - 530n);
  await books.capture(buyer, hold.id, charge(70));
  await assert.rejects(books.void(buyer, hold.id), { kind: 'hold-ended' });
  await books.transfer(charge(-100));
}

async function main([region, number, ...addresses]) {
  assert(addresses.length > 0, 'usage: node shop.js REGION NUMBER HOST:PORT...');
  const books = new Ledger(addresses);
  const shop = { region, number: Number(number) };
  await books.openAccount(shop, 'EUR');
  await assert.rejects(books.openAccount(shop, 'USD'), { kind: 'currency' });
  await assert.rejects(books.account({ ...shop, region: randomUUID() }), { kind: 'no-account' });
  const opening = await books.balance(shop);

  const sale = { id: randomUUID(), amount: 4000, data: Buffer.from('beans') };
  const receipt = await books.post(shop, sale);
  assert.equal((await books.post(shop, sale)).seq, receipt.seq);
  assert.equal((await books.lookup(shop, sale.id)).data.toString(), 'beans');
  assert.equal((await books.list(shop, 10)).entries[0].id, sale.id);
  await assert.rejects(books.post(shop, { ...sale, amount: 1 }), { kind: 'conflict' });
  await assert.rejects(books.post(shop, { id: randomUUID(), amount: String(-opening - 4001n), floor: 0 }), { kind: 'declined' });
  await assert.rejects(books.lookup(shop, randomUUID()), { kind: 'not-found' });
  await assert.rejects(books.list(shop, 0), { kind: 'invalid' });
  for (const amount of [19.99 * 100, '12.50', '1,000', NaN, 2 ** 53, '9223372036854775808', undefined]) {
    await assert.rejects(books.post(shop, { id: randomUUID(), amount }), { kind: 'invalid' });
    await assert.rejects(books.call('PostAll', { merchant: shop, postings: [{ id: randomUUID(), amount }] }), { kind: 'invalid' });
  }
  for (const slip of [{ floor: 0.5 }, { flor: 0 }, { data: 'beans' }]) {
    await assert.rejects(books.post(shop, { id: randomUUID(), amount: 1, ...slip }), { kind: 'invalid' });
  }
  for (const wrong of [undefined, 'm42', 2 ** 32]) {
    await assert.rejects(books.post({ region, number: wrong }, sale), { kind: 'invalid' });
  }
  assert.equal((await books.call('PostAll', { merchant: shop, postings: [{ ...sale, amount: 4000n }] })).answers[0].receipt.seq, receipt.seq);
  const page = await books.call('Statement', { merchant: shop, firstSeq: receipt.seq, limit: 1 });
  assert.equal(page.entries[0].id, sale.id);
  assert.notEqual((await books.call('Statement', { merchant: shop, after: page.bookmark, limit: 1 })).entries[0]?.id, sale.id);
  const { date } = page.entries[0];
  assert.equal((await books.call('Statement', { merchant: shop, fromDate: date, toDate: date, limit: 1 })).entries[0].date, date);
  assert.equal((await books.call('Reconcile', { merchant: shop }, { hedgeMs: 5000 })).balance, receipt.balance);
  await chargeFees(books, { region, number: shop.number + 1 });

  let open = true, posts = 0, worstWaitMs = 0;
  process.stdin.on('end', () => { open = false; }).resume();
  console.log('posting');
  const till = async () => {
    while (open) {
      const began = performance.now();
      await books.post(shop, { id: randomUUID(), amount: 1 });
      worstWaitMs = Math.max(worstWaitMs, Math.ceil(performance.now() - began));
      posts++;
    }
  };
  await Promise.all(Array.from({ length: 8 }, till));

  assert.equal(await books.balance(shop), opening + 4000n + BigInt(posts));
  console.log(JSON.stringify({ posts, worstWaitMs }));
  books.close();
}

main(process.argv.slice(2)).catch((error) => {
  console.error(error);
  process.exit(1);
});
