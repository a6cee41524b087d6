// A client of leasekeeper's Ledger service that carries on when a node fails.
//
// A paused node keeps its connections open, so gRPC sees nothing wrong and waits. But
// every call of the ledger may be repeated. So a call that is slow also goes to the next
// node, the first final answer counts, and later calls start at the node that gave it.
// Copies have a budget, or they would keep a cluster slow after whatever slowed it has gone.
'use strict';

const path = require('node:path');
const { inspect } = require('node:util');
const grpc = require('@grpc/grpc-js');
const protoLoader = require('@grpc/proto-loader');

const proto = 'leasekeeper/v1/ledger.proto', includeDirs = [path.join(__dirname, '../../proto')];
// 64-bit numbers are strings, since a Number would round amounts above 2^53.
const definition = protoLoader.loadSync(proto, { includeDirs, longs: String, defaults: true, oneofs: true });
const Service = grpc.loadPackageDefinition(definition).leasekeeper.v1.Ledger;

// These errors are recorded, so every copy of the call gets the same one.
const finalErrors = new Set(['declined', 'conflict', 'closed', 'hold-ended', 'period-closed', 'exceeds-original']);
// Repeating at once will not help with these. They speak only for one copy, and another may apply once the cause has gone.
const refusals = new Set(['not-found', 'invalid', 'damaged', 'rewritten', 'keys-lost', 'no-account', 'not-empty', 'currency', 'denied', 'frozen', 'cold-unavailable']);
// A copy that got one of these has done nothing either.
const passingErrors = new Set(['unavailable', 'overloaded', 'disk-full']);
// No copy of these calls changes an account.
const reads = new Set(['Balance', 'List', 'Lookup', 'Statement', 'GetTransfer', 'ListHolds', 'GetAccount', 'ListAccounts', 'Reconcile', 'TrialBalance', 'TornTransfers']);
// At most this many copies of a call are in flight, so that a slow cluster is not swamped.
const maxCopies = 3;
// The budget for copies starts at its most. Each answer adds a tenth of a copy, and each second a few, with which to find a live node.
const mostBudget = 100, budgetPerAnswer = 0.1, budgetPerSecond = 5;
// No node reads a longer request.
const maxRequestBytes = 64 * 1024 * 1024;

// LedgerError has a kind: one of finalErrors or refusals, or 'outcome-unknown' if a copy of the call may still apply.
// After that one, repeat the post later with the same ID and content.
class LedgerError extends Error {
  constructor(kind, cause) {
    super(cause?.details ?? 'no node answered in time', { cause });
    this.kind = kind;
  }
}

// The encoder would round, cut or wrap a bad number, and the service could not tell.
function integer(name, value, min = -(2n ** 63n), max = 2n ** 63n - 1n) {
  const exact = typeof value === 'bigint' || Number.isSafeInteger(value) || (typeof value === 'string' && /^-?\d+$/.test(value));
  if (!exact || BigInt(value) < min || BigInt(value) > max) refuse(name, value, `an exact integer from ${min} to ${max}`);
  return BigInt(value).toString();
}

function text(name, value) {
  if (typeof value !== 'string' || /\p{Surrogate}/u.test(value)) refuse(name, value, 'a string of whole characters');
  return value;
}

function refuse(name, value, wanted) {
  throw new LedgerError('invalid', { details: `${name} must be ${wanted}, not ${inspect(value)}` });
}

const uint32 = (name, value) => Number(integer(name, value, 0n, 2n ** 32n - 1n));
const optional = (check) => (name, value) => (value === undefined ? undefined : check(name, value));
// The encoder would read a string as base64.
const bytes = (name, value) => (value instanceof Uint8Array ? value : refuse(name, value, 'a Buffer'));
const repeated = (check) => (name, value) =>
  (Array.isArray(value) ? Array.from(value, (one, i) => check(`${name}[${i}]`, one)) : refuse(name, value, 'an array'));

// The encoder would drop a misspelt field, such as a floor.
const message = (fields) => (name, value) => {
  if (typeof value !== 'object' || value === null || Object.keys(value).some((key) => !Object.hasOwn(fields, key))) {
    refuse(name, value, `an object with no fields but ${Object.keys(fields).join(', ')}`);
  }
  return Object.fromEntries(Object.entries(fields).map(([key, check]) => [key, check(`${name}.${key}`, value[key])]));
};

const flag = (name, value) => (typeof value === 'boolean' ? value : refuse(name, value, 'true or false'));
const texts = (name, value) => (value?.constructor === Object
  ? Object.fromEntries(Object.entries(value).map(([key, one]) => [text(name, key), text(`${name}.${key}`, one)]))
  : refuse(name, value, 'an object of strings'));

// A merchant from a response has numberIsZero too.
const merchantFields = message({ region: text, number: uint32, numberIsZero: () => undefined, name: optional(text) });
const merchantByName = message({ name: text });
// An encoder may leave out a 0, and the service refuses a call with no number.
const merchant = (name, value) => {
  if (value?.name && value.region === undefined) return merchantByName(name, value);
  const fields = merchantFields(name, value);
  return { ...fields, numberIsZero: fields.number === 0 };
};
const posting = message({ id: text, amount: integer, data: optional(bytes), floor: optional(integer), unixMilli: optional(integer), effectiveDate: optional(text) });
const leg = message({ merchant, amount: integer, floor: optional(integer) });
const transferFields = { id: text, data: optional(bytes), effectiveDate: optional(text), refs: optional(repeated(text)), metadata: optional(texts) };
const transfer = message({ ...transferFields, legs: repeated(leg) });
// Each of these returns a request that is encoded exactly as it was given, or throws.
const requests = {
  Post: message({ merchant, posting }),
  PostAll: message({ merchant, postings: repeated(posting) }),
  Balance: message({ merchant, at: optional(text) }),
  List: message({ merchant, limit: uint32 }),
  Lookup: message({ merchant, id: text }),
  Statement: message({
    merchant, firstSeq: optional(integer), after: optional(text), limit: uint32,
    fromDate: optional(text), toDate: optional(text), lastSeq: optional(integer),
  }),
  Transfer: transfer,
  Hold: message({ merchant, id: text, amount: integer, forMillis: integer, floor: optional(integer) }),
  AdjustHold: message({ merchant, hold: text, id: text, amount: optional(integer), forMillis: optional(integer), floor: optional(integer) }),
  ListHolds: message({ merchant, after: optional(bytes), limit: uint32 }),
  Capture: message({ merchant, hold: text, transfer, keepOpen: optional(flag) }),
  GetTransfer: message({ merchant: optional(merchant), id: optional(text), ref: optional(text) }),
  Reverse: message({ merchant, of: text, transfer: message({ ...transferFields, legs: optional(repeated(leg)) }) }),
  Void: message({ merchant, hold: text }),
  OpenAccount: message({ merchant, currency: text, floor: optional(integer) }),
  CloseAccount: message({ merchant }),
  GetAccount: message({ merchant }),
  ListAccounts: message({ prefix: optional(text), after: optional(bytes), limit: uint32 }),
  Reconcile: message({ merchant }),
  TrialBalance: message({ prefix: optional(text), at: optional(text) }),
  TornTransfers: message({}),
};

// kindOf names the calls that should take about as long as this one. A transfer between regions takes several times longer than one within a region.
function kindOf(method, request) {
  const legs = request.legs ?? request.transfer?.legs ?? [request];
  return `${method} ${[...new Set(legs.map((one) => (one.merchant?.name || one.merchant?.region)?.split('/')[0]))].sort()}`;
}

// A node that has been frozen together with its neighbours can tell only by its caller's clock, and would otherwise answer a stale balance.
function withClock() {
  const metadata = new grpc.Metadata();
  metadata.set('leasekeeper-clock', String(Date.now()));
  return metadata;
}

class Ledger {
  #nodes;
  #best = 0;
  #options;
  // A function for each open call, which ends it.
  #open = new Set();
  #closed = false;
  #budget = mostBudget;
  #budgetAt = performance.now();
  // When each node last gave a final answer.
  #answeredAt = [];
  // The average time that each kind of call has taken.
  #usualMs = new Map();

  // List the nearest nodes first. hedgeMs is the least wait before a copy. Nodes refuse a pingMs under 5,000.
  constructor(addresses, { credentials = grpc.credentials.createInsecure(), hedgeMs = 250, timeoutMs = 15000, pingMs = 10000 } = {}) {
    this.#options = { hedgeMs, timeoutMs };
    this.#nodes = addresses.map((address) => new Service(address, credentials, {
      'grpc.max_reconnect_backoff_ms': 1000,
      // A connection that clients shared would fail a new one's first calls, if it had lately failed for another.
      'grpc.use_local_subchannel_pool': 1,
      // Only a ping finds a connection that a firewall has forgotten. It may wait behind a call's whole upload.
      'grpc.keepalive_time_ms': pingMs, 'grpc.keepalive_timeout_ms': timeoutMs, 'grpc.keepalive_permit_without_calls': 1,
    }));
    // Connecting now keeps the handshake out of a failover.
    this.#nodes.forEach((node) => node.getChannel().getConnectivityState(true));
  }

  openAccount(merchant, currency) { return this.call('OpenAccount', { merchant, currency }); }
  closeAccount(merchant) { return this.call('CloseAccount', { merchant }); }
  account(merchant) { return this.call('GetAccount', { merchant }); }
  post(merchant, posting) { return this.call('Post', { merchant, posting }); }
  async transfer(transfer) { return (await this.call('Transfer', transfer)).receipts; }
  hold(merchant, hold) { return this.call('Hold', { ...hold, merchant }); }
  async capture(merchant, hold, transfer) { return (await this.call('Capture', { merchant, hold, transfer })).receipts; }
  async reverse(merchant, of, transfer) { return (await this.call('Reverse', { merchant, of, transfer })).receipts; }
  void(merchant, hold) { return this.call('Void', { merchant, hold }); }
  lookup(merchant, id) { return this.call('Lookup', { merchant, id }); }
  list(merchant, limit) { return this.call('List', { merchant, limit }); }
  async balance(merchant) { return BigInt((await this.call('Balance', { merchant })).balance); }

  // call makes any call in requests. Give a long one, such as PostAll, a longer hedgeMs.
  async call(method, given, options = {}) {
    const request = requests[method](method, given);
    const size = Service.service[method].requestSerialize(request).length;
    if (size > maxRequestBytes) refuse(`the size of ${method}`, size, `at most ${maxRequestBytes} bytes`);
    if (this.#closed) throw new LedgerError('outcome-unknown', { details: 'the client is closed' });
    const { hedgeMs: leastMs, timeoutMs } = { ...this.#options, ...options };
    const similar = kindOf(method, request);
    const hedgeMs = Math.min(Math.max(2 * (this.#usualMs.get(similar) ?? 0), leastMs), 4 * leastMs);
    const deadline = Date.now() + timeoutMs, began = performance.now();
    return new Promise((resolve, reject) => {
      const copies = new Map();
      let next = this.#best, failures = 0, dropped = 0, sent = 0, overloaded = false, done = false, lastError, timer;
      // refusal is set once a copy has had one. stray means that a copy which we no longer wait for may still apply.
      let refusal, stray = false;
      const finish = (settle, value) => {
        done = true;
        this.#open.delete(giveUp);
        clearTimeout(timer);
        clearTimeout(expiry);
        copies.forEach((copy) => copy.cancel());
        settle(value);
      };
      const giveUp = () => finish(reject, new LedgerError('outcome-unknown', refusal?.cause ?? lastError));
      const expiry = setTimeout(giveUp, timeoutMs);
      this.#open.add(giveUp);
      const sendIn = (ms) => {
        clearTimeout(timer);
        timer = setTimeout(send, ms);
      };
      const send = () => {
        // If every node has been too slow, so will the next copies be, unless they get longer.
        sendIn(hedgeMs * 2 ** Math.floor(dropped / this.#nodes.length));
        // It is no extra load to move a call from silent nodes to one that answers, so that needs no budget.
        const answers = (node) => this.#answeredAt[node] > Math.max(began, performance.now() - leastMs);
        const moves = copies.size > 0 && ![...copies.keys()].some(answers) && answers(this.#best);
        if (moves) next = this.#best;
        const index = next++ % this.#nodes.length;
        if (copies.has(index)) return;
        if (!moves && (copies.size > 0 || overloaded) && !this.#spend()) {
          next--;
          return;
        }
        const isFirst = sent++ === 0;
        if (copies.size === maxCopies) {
          // The oldest gives way, or three silent nodes would hide all the others.
          const [[oldest, copy]] = copies;
          copies.delete(oldest);
          copy.cancel();
          dropped++;
          stray = true;
        }
        const copy = this.#nodes[index][method](request, withClock(), { deadline }, (error, response) => {
          if (done || copies.get(index) !== copy) return;
          copies.delete(index);
          const kind = error?.metadata?.get('leasekeeper-error')[0];
          if (!error || finalErrors.has(kind) || (refusals.has(kind) && reads.has(method))) {
            this.#noteAnswer(index);
            if (isFirst && !error) this.#noteTime(similar, performance.now() - began);
            if (error) finish(reject, new LedgerError(kind, error));
            else finish(resolve, response);
            return;
          }
          if (refusals.has(kind)) {
            this.#noteAnswer(index);
            refusal = new LedgerError(kind, error);
            clearTimeout(timer);
          } else {
            lastError = error;
            overloaded = kind === 'overloaded';
            stray ||= !passingErrors.has(kind);
          }
          if (!refusal) sendIn(Math.random() * Math.min(1000, 20 * 2 ** failures++));
          else if (copies.size === 0 && stray) giveUp();
          else if (copies.size === 0) finish(reject, refusal);
        });
        copies.set(index, copy);
      };
      send();
    });
  }

  #noteAnswer(node) {
    this.#best = node;
    this.#answeredAt[node] = performance.now();
    this.#budget += budgetPerAnswer;
  }

  #noteTime(kind, ms) {
    const usual = this.#usualMs.get(kind) ?? ms;
    this.#usualMs.set(kind, usual + (ms - usual) / 8);
  }

  // spend reports whether the budget had room for a copy.
  #spend() {
    const now = performance.now();
    this.#budget = Math.min(this.#budget + budgetPerSecond * (now - this.#budgetAt) / 1000, mostBudget);
    this.#budgetAt = now;
    if (this.#budget < 1) return false;
    this.#budget--;
    return true;
  }

  // close ends the open calls with 'outcome-unknown'.
  close() {
    this.#closed = true;
    this.#open.forEach((giveUp) => giveUp());
    this.#nodes.forEach((node) => node.close());
  }
}

module.exports = { Ledger, LedgerError };
