// Needs a table item(id, name) in PostgreSQL, one site in libpq's variables, and another's port in FAR_PORT.
import assert from 'node:assert/strict';
import pg from 'pg';
import postgres from 'postgres';
import * as pgToken from './pg-token.js';
import * as postgresToken from './postgres-token.js';

const READ = 'SELECT name FROM item WHERE id = 1';
const port = Number(process.env.FAR_PORT);
const [near, far, nearSql, farSql] = [new pg.Pool(), new pg.Pool({ port }), postgres(), postgres({ port })];

/** @type {((user: {token: string}, sql: string, isNear?: boolean) => Promise<any[]>)[]} */
const helpers = [
  (user, sql, isNear) => pgToken.withToken(isNear ? near : far, user, async (db) => (await db.query(sql)).rows),
  (user, sql, isNear) =>
    postgresToken.withToken(isNear ? nearSql : farSql, user, async (db) => [...(await db.unsafe(sql))]),
];
for (const [n, ask] of helpers.entries()) {
  for (const server of ["''", "'@' || extract(epoch FROM pg_postmaster_start_time())", "'@1.000000'"]) {
    const name = `${n} ${server}`;
    await near.query('UPDATE item SET name = $1 WHERE id = 1', [name]);
    const given = await near.query(`SELECT pg_current_wal_insert_lsn() || ${server} AS token`);
    const user = { token: given.rows[0].token };
    // A call that reads nothing, at another site, must leave a token that covers the write.
    await ask(user, 'SHOW tidemark.source', true);
    assert.deepEqual(await ask(user, READ), [{ name }]);
  }
  // Home makes a timestamp of the position, and the read may have that for its label.
  const fresh = { token: '0/0@0.000000' };
  await ask(fresh, READ, true);
  assert.match(fresh.token, /^[1-9]\d*$/);
  await ask({ token: '0/0' }, READ);
  await assert.rejects(ask({ token: 'junk' }, READ), { code: '22023' });
}

// A position that the user gets during a call does not cover what that call writes later.
const WRITE = "UPDATE item SET name = gen_random_uuid() WHERE id = 1 RETURNING name";
const early = await near.query(
  "SELECT pg_current_wal_insert_lsn() || '@' || extract(epoch FROM pg_postmaster_start_time()) AS token",
);
const [one, other] = [{ token: '' }, { token: '' }];
const first = await pgToken.withToken(near, one, (db) => (Object.assign(one, early.rows[0]), db.query(WRITE)));
assert.deepEqual(await helpers[0](one, READ), first.rows);
const second = await postgresToken.withToken(nearSql, other, (db) => (Object.assign(other, early.rows[0]), db.unsafe(WRITE)));
assert.deepEqual(await helpers[0](other, READ), [...second]);

await Promise.all([near.end(), far.end(), nearSql.end(), farSql.end()]);
console.log('passed');
