// Uses the cluster whose addresses are the arguments through the etcd3 package.
const assert = require('node:assert/strict');
const { Etcd3, isRecoverableError } = require('etcd3');

const refused = (message) => (err) => message.test(err.message) && !isRecoverableError(err);

async function main() {
  const kv = new Etcd3({ hosts: process.argv.slice(2) });

  await kv.put('npm/{1}/a').value('1');
  await kv.put('npm/{1}/b').value(Buffer.from([0, 255]));
  await kv.put('npm/{2}/a').value('3');
  assert.equal(await kv.get('npm/{1}/a').string(), '1');
  assert.deepEqual(await kv.get('npm/{1}/b').buffer(), Buffer.from([0, 255]));
  assert.equal(await kv.get('npm/missing').string(), null);
  assert.equal((await kv.put('npm/{1}/a').value('2').getPrevious()).value.toString(), '1');
  assert.equal(await kv.getAll().prefix('npm/').count(), 3);
  assert.deepEqual(await kv.getAll().prefix('npm/').sort('Key', 'Descend').limit(2).keys(), ['npm/{2}/a', 'npm/{1}/b']);
  assert.equal(await kv.namespace('npm/{2}/').get('a').string(), '3');

  const swap = () => kv.if('npm/{1}/a', 'Value', '==', '2').then(kv.put('npm/{1}/a').value('4')).else(kv.get('npm/{1}/a')).commit();
  assert.equal((await swap()).succeeded, true);
  assert.equal((await swap()).responses[0].response_range.kvs[0].value.toString(), '4');

  const across = await kv.if('npm/{9}/a', 'Version', '>', 0).then(kv.put('npm/{2}/a').value('5')).else(kv.get('npm/{1}/a')).commit();
  assert.equal(across.responses[0].response_range.kvs[0].value.toString(), '4');

  const watcher = await kv.watch().key('npm/{1}/a').create();
  const watched = new Promise((resolve) => watcher.once('put', resolve));
  await kv.put('npm/{1}/a').value('6');
  assert.equal((await watched).value.toString(), '6');

  await assert.rejects(kv.get('npm/{1}/a').revision(1).exec(), refused(/old revisions are not supported/));
  await assert.rejects(kv.leaseClient.leaseGrant({ TTL: 10 }), refused(/key leases are not supported/));
  await assert.rejects(kv.watch().key('npm/{1}/a').withPreviousKV().create(), refused(/prev_kv is not supported/));

  assert.equal((await kv.delete().prefix('npm/')).deleted, '3');
  kv.close();
}

// The package leaves its watch stream open after a refusal, which would keep node running.
main().then(
  () => process.exit(0),
  (err) => {
    console.error(err);
    process.exit(1);
  },
);
