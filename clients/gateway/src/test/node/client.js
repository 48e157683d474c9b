// Google's Node client, unchanged, against the gateway in BIGTABLE_EMULATOR_HOST.
//   node client.js features     tables, writes, reads and filters
//   node client.js rack-loss    its part in RackLossTest
//   node client.js held-up      its part in HeldUpOnTheWireTest
const assert = require('node:assert/strict');
const {once} = require('node:events');
const {Bigtable} = require('@google-cloud/bigtable');

const instance = new Bigtable({projectId: 'p', metricsEnabled: false}).instance('i');
const DEADLINE_EXCEEDED = 4;
const UNIMPLEMENTED = 12;

const keysOf = async (table, options) => (await table.getRows(options))[0].map(row => row.id);
const valuesOf = cells => cells.map(cell => cell.value);

async function tables(table) {
  await table.create({splits: [Buffer.from('m')]});
  await table.createFamily('f', {rule: {versions: 2}});
  await table.createFamily('g', {rule: {versions: 3, age: {seconds: 3600, nanos: 0}, union: true}});
  const [families] = await table.getFamilies();
  assert.deepEqual(families.map(family => family.id).sort(), ['f', 'g']);
  assert.equal((await table.family('f').getMetadata())[0].gcRule.maxNumVersions, 2);
  assert.ok((await instance.getTables())[0].some(each => each.id === table.id));
  const [samples] = await table.sampleRowKeys();
  assert.deepEqual(samples.map(sample => sample.key.toString()), ['m', '']);
  await table.deleteRows('a');
  await assert.rejects(table.generateConsistencyToken(), {code: UNIMPLEMENTED, details: /GenerateConsistencyToken/});
}

async function rows(table) {
  await table.insert(['a', 'b', 'c', 'x1', 'x2'].map(key => ({key, data: {f: {q: `of ${key}`}}})));
  assert.deepEqual(await keysOf(table, {}), ['a', 'b', 'c', 'x1', 'x2']);
  assert.deepEqual(await keysOf(table, {prefix: 'x', limit: 1}), ['x1']);
  assert.deepEqual(await keysOf(table, {keys: ['x2', 'a', 'absent']}), ['a', 'x2']);
  assert.deepEqual(await keysOf(table, {start: 'b', end: 'x1'}), ['b', 'c', 'x1']);
  assert.deepEqual(await keysOf(table, {filter: {value: /of [bx].?/}}), ['b', 'x1', 'x2']);

  const row = table.row('versions');
  for (const millis of [1, 2, 3]) {
    await row.save({f: {q: {value: `v${millis}`, timestamp: new Date(millis)}}});
  }
  assert.deepEqual(valuesOf((await row.get())[0].data.f.q), ['v3', 'v2']);
  const [newest] = await row.get({filter: [{column: {cellLimit: 1}}, {label: 'top'}]});
  assert.deepEqual(newest.data.f.q.map(cell => [cell.value, cell.labels]), [['v3', ['top']]]);
  await row.delete();
  assert.equal((await row.exists())[0], false);

  const large = 'large'.repeat(400_000);
  for (const text of ['日本語'.repeat(50_000), `a${'é😀'.repeat(50_000)}`]) {
    await table.row('text').save({f: {q: text}});
    assert.ok((await table.row('text').get())[0].data.f.q[0].value === text, 'the text is spoilt');
  }
  await table.row('large').save({f: {q: large}});
  assert.ok((await table.row('large').get())[0].data.f.q[0].value === large);
}

async function atomicChanges(table) {
  const row = table.row('a');
  assert.equal((await row.increment('g:n', 2))[0], 2);
  assert.equal((await row.increment('g:n', 3))[0], 5);
  await row.createRules([{column: 'f:q', append: '!'}]);
  const branches = {
    onMatch: [{method: 'insert', data: {g: {found: 'yes'}}}],
    onNoMatch: [{method: 'delete', data: ['g:n']}],
  };
  assert.equal((await row.filter({value: 'of a!'}, branches))[0], true);
  assert.equal((await row.filter({value: 'other'}, branches))[0], false);
  const [{data}] = await row.get();
  assert.deepEqual(Object.keys(data.g), ['found']);
  assert.deepEqual(valuesOf(data.f.q), ['of a!', 'of a']);
}

async function features() {
  const table = instance.table('node');
  await tables(table);
  await rows(table);
  await atomicChanges(table);
  await table.family('g').delete();
  await table.delete();
  assert.equal((await table.exists())[0], false);
}

// The keys and values are those that RackLossTest describes.
const keyOf = number => `${number % 10}-${String(number).padStart(6, '0')}`;

async function writeUntil(stopped) {
  const table = instance.table('writes');
  let written = 0;
  for (let afterwards = 0; afterwards < 30; written++, afterwards += stopped() ? 1 : 0) {
    await table.row(`${keyOf(written)}-node`).save({f: {q: keyOf(written)}});
    const [count] = await table.row(`${written % 10}-node`).increment('f:n', 1);
    assert.equal(count, Math.floor(written / 10) + 1);
  }
  return written;
}

async function rackLoss(rowCount) {
  let struck = false;
  const writing = writeUntil(() => struck);
  let seen = 0;
  for await (const row of instance.table('scanned').createReadStream()) {
    const key = keyOf((seen % (rowCount / 10)) * 10 + Math.floor(seen / (rowCount / 10)));
    assert.equal(row.id, key);
    assert.deepEqual(valuesOf(row.data.f.q), [key.repeat(250)]);
    if (++seen === 10) {
      console.log('scanning');
      await once(process.stdin, 'data');
      struck = true;
    }
  }
  assert.equal(seen, rowCount);
  console.log(`wrote ${await writing}`);
}

async function heldUp(table) {
  const row = instance.table(table).row('r');
  assert.deepEqual(await row.exists(), [false]);
  console.log('connected');
  await once(process.stdin, 'data');
  const onMatch = [{method: 'delete'}];
  await assert.rejects(row.filter({all: true}, {onMatch, gaxOptions: {timeout: 2000}}), {code: DEADLINE_EXCEEDED});
  console.log('gave up');
  await once(process.stdin, 'data');
  assert.deepEqual(await row.exists(), [true]);
}

const [mode, argument] = process.argv.slice(2);
const modes = {features, 'rack-loss': () => rackLoss(Number(argument)), 'held-up': () => heldUp(argument)};
modes[mode]().then(
  () => process.exit(0),
  failure => {
    console.error(failure);
    process.exit(1);
  },
);
