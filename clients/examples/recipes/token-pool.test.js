// Needs a table item(id, name), one site in libpq's variables, and another's port in FAR_PORT.
import assert from 'node:assert/strict';
import { TokenPool } from './token-pool.js';

const READ = 'SELECT name FROM item WHERE id = 1';
const near = new TokenPool();
const far = new TokenPool({ port: Number(process.env.FAR_PORT) });
for (let n = 0; n < 5; n++) {
  await near.query('UPDATE item SET name = $1 WHERE id = 1', [`pool ${n}`]);
  far.raiseToken(near.token);
  const reads = [1, 2, 3].map(() => far.query(READ));
  for (const { rows } of await Promise.all(reads)) assert.deepEqual(rows, [{ name: `pool ${n}` }]);
}

// Another visitor's write, of which no token tells.
for (let n = 0; n < 3; n++) {
  await near.query('UPDATE item SET name = $1 WHERE id = 1', [`other ${n}`]);
  await far.refresh();
  assert.deepEqual((await far.query(READ)).rows, [{ name: `other ${n}` }]);
}

// A direct writer's token, in both of its forms.
for (const server of ["''", "'@' || extract(epoch FROM pg_postmaster_start_time())"]) {
  await near.query('UPDATE item SET name = $1 WHERE id = 1', [server]);
  const given = await near.query(`SELECT pg_current_wal_insert_lsn() || ${server} AS token`);
  far.raiseToken(given.rows[0].token);
  const reads = [1, 2, 3].map(() => far.query(READ));
  for (const { rows } of await Promise.all(reads)) assert.deepEqual(rows, [{ name: server }]);
}

// A request that runs no query still hands on a position that it was given.
await near.query("UPDATE item SET name = 'handed on' WHERE id = 1");
const written = BigInt(near.token);
const position = await near.query('SELECT pg_current_wal_insert_lsn() AS token');
await far.raiseToken(position.rows[0].token);
assert.ok(BigInt(far.token) >= written, 'the saved token leaves the position out');

// A visitor's input may be quoted in an error.
const held = far.token;
await assert.rejects(far.query("SELECT set_config('tidemark.max_staleness', $1, true)", [`token ${held} x`]), { code: '22023' });
assert.ok(BigInt(far.token) >= BigInt(held));

// A token that the database does not know, as after a restore, fails reads only until it is found out.
assert.throws(() => far.raiseToken("1'; SELECT '"), TypeError);
far.raiseToken('999999999999999999');
await assert.rejects(far.query(READ), { code: '22023' });
far.raiseToken('999999999999999999');
await Promise.all([1, 2, 3].map(() => far.query(READ)));

await Promise.all([near.end(), far.end()]);
console.log('passed');
