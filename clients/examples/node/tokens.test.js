// Needs a cluster: one site in libpq's variables (PGHOST, PGPORT...), and another's port in FAR_PORT.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import net from 'node:net';
import { pipeline } from 'node:stream';
import { after, before, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import pg from 'pg';
import postgres from 'postgres';
import postgres3 from 'postgres3';
import * as pgToken from './pg-token.js';
import * as postgresToken from './postgres-token.js';

const farPort = Number(process.env.FAR_PORT);
const near = new pg.Pool();
const far = new pg.Pool({ port: farPort });
const noon = new Date('2027-01-05T12:00:00.250Z');

before(() =>
  near.query(`
    CREATE TABLE counters (name text PRIMARY KEY, value integer, seen timestamptz, ok boolean)`),
);
after(() => Promise.all([near.end(), far.end()]));

test('node-postgres sends values, arrays and limits', async () => {
  await near.query('INSERT INTO counters VALUES ($1, $2, $3, $4)', ["o'k", 1, noon, true]);
  const { rows } = await near.query('SELECT * FROM counters WHERE name = ANY($1) LIMIT $2', [
    ["o'k", 'a,"b"'],
    5,
  ]);
  assert.deepEqual(rows, [{ name: "o'k", value: 1, seen: noon, ok: true }]);
  await assert.rejects(near.query('INSERT INTO counters (name) VALUES ($1)', ["o'k"]), {
    code: '23505',
  });
});

test('node-postgres carries a token to another site', async () => {
  const user = { token: '' };
  for (let value = 0; value < 5; value++) {
    await pgToken.withToken(near, user, (client) =>
      client.query(
        "INSERT INTO counters VALUES ('pg', $1) ON CONFLICT (name) DO UPDATE SET value = $1",
        [value],
      ),
    );
    const { rows } = await pgToken.withToken(far, user, (client) =>
      client.query("SELECT value FROM counters WHERE name = 'pg'"),
    );
    assert.deepEqual(rows, [{ value }]);
  }
});

test('node-postgres keeps users apart when one releases early', async (t) => {
  const pool = new pg.Pool({ max: 1 });
  t.after(() => pool.end());
  const [first, next] = [{ token: '11' }, { token: '22' }];
  /** @type {Promise<unknown> | undefined} */
  let waiting;
  await pgToken.withToken(pool, first, async (client) => {
    client.release();
    waiting = pgToken.withToken(pool, next, async () => {});
    await setTimeout(200);
  });
  await waiting;
  assert.deepEqual([first.token, next.token], ['11', '22']);
});

test('node-postgres keeps the token, and the process, when the connection breaks', async () => {
  const user = { token: '' };
  await assert.rejects(
    pgToken.withToken(near, user, async (client) => {
      await client.query("INSERT INTO counters VALUES ('broken', 1)");
      client.connection.stream.destroy();
      await setTimeout(50);
      await client.query('SELECT 1');
    }),
  );
  const { rows } = await pgToken.withToken(far, user, (client) =>
    client.query("SELECT value FROM counters WHERE name = 'broken'"),
  );
  assert.deepEqual(rows, [{ value: 1 }]);
});

/** Stands before the near site, and ends its connections when told to. */
async function startRelay() {
  /** @type {net.Socket[]} */
  const sockets = [];
  const server = net.createServer((client) => {
    const node = net.connect(Number(process.env.PGPORT), process.env.PGHOST);
    sockets.push(client, node);
    pipeline(client, node, client, () => {});
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const cut = () => sockets.splice(0).forEach((socket) => socket.destroy());
  const { port } = /** @type {net.AddressInfo} */ (server.address());
  return { port, cut, close: () => (cut(), server.close()) };
}

const versions = {
  'postgres.js 4': postgres,
  'postgres.js 3': /** @type {typeof postgres} */ (/** @type {unknown} */ (postgres3)),
};

for (const [name, connect] of Object.entries(versions)) {
  test(`${name} sends values and arrays, in a transaction`, async (t) => {
    const sql = connect();
    t.after(() => sql.end());
    const row = { name: `${name} row`, value: 2, seen: noon, ok: false };
    const rows = await sql.begin(async (transaction) => {
      await transaction`INSERT INTO counters ${transaction(row)}`;
      return transaction`SELECT * FROM counters WHERE name = ANY(${[row.name, 'absent']})`;
    });
    assert.deepEqual([...rows], [row]);
  });

  test(`${name} keeps users apart when one releases early`, async (t) => {
    const pool = connect({ max: 1 });
    t.after(() => pool.end());
    const [first, next] = [{ token: '11' }, { token: '22' }];
    /** @type {Promise<unknown> | undefined} */
    let waiting;
    await postgresToken.withToken(pool, first, async (sql) => {
      sql.release();
      waiting = postgresToken.withToken(pool, next, async () => {});
      await setTimeout(200);
    });
    await waiting;
    assert.deepEqual([first.token, next.token], ['11', '22']);
  });

  test(`${name} keeps a result, and covers its write, when the connection then ends`, async (t) => {
    const relay = await startRelay();
    const [writer, reader] = [connect({ port: relay.port, max: 1 }), connect({ port: farPort })];
    t.after(() => Promise.all([writer.end({ timeout: 0 }), reader.end(), relay.close()]));
    for (const pauseMillis of [0, 20, 0, 20]) {
      const [user, key] = [{ token: '' }, randomUUID()];
      /** @param {postgres.ReservedSql} sql */
      const read = (sql) => sql`SELECT value FROM counters WHERE name = ${key}`;
      await postgresToken.withToken(reader, { token: '' }, read);
      const result = await postgresToken.withToken(writer, user, async (sql) => {
        await sql`INSERT INTO counters VALUES (${key}, 1)`;
        relay.cut();
        if (pauseMillis) await setTimeout(pauseMillis);
        return 'done';
      });
      assert.equal(result, 'done');
      assert.deepEqual([...(await postgresToken.withToken(reader, user, read))], [{ value: 1 }]);
      assert.match(user.token, /^\d+$/);
    }
  });

  test(`${name} carries a token to another site`, async (t) => {
    const [writer, reader] = [connect(), connect({ port: farPort })];
    t.after(() => Promise.all([writer.end(), reader.end()]));
    const user = { token: '' };
    for (let value = 0; value < 5; value++) {
      await postgresToken.withToken(
        writer,
        user,
        (sql) => sql`
          INSERT INTO counters VALUES (${name}, ${value})
          ON CONFLICT (name) DO UPDATE SET value = excluded.value`,
      );
      const rows = await postgresToken.withToken(
        reader,
        user,
        (sql) => sql`SELECT value FROM counters WHERE name = ${name}`,
      );
      assert.deepEqual([...rows], [{ value }]);
    }
  });
}
