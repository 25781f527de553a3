// A booking page that keeps its visitor's token in a cookie. Run one beside each site:
//   PGPORT=<the site's SQL port> node booking/server.js <HTTP port>
// With --direct it is connected straight to PostgreSQL, and takes the requests that sites forward.
import { randomUUID } from 'node:crypto';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import pg from 'pg';
import { withToken } from '../node/pg-token.js';
import { notice, page } from './page.js';

/** @typedef {{id: string, token: string}} Visitor */
/** @typedef {{status: number, headers?: Record<string, string>, body?: string}} Reply */

const IS_DIRECT = process.argv[3] === '--direct';
const MAX_FORM_BYTES = 4096;
const MAX_ATTEMPTS = 5;
const MAX_DELETED_COOKIES = 16;
const BACK_TO_PAGE = { status: 303, headers: { Location: '/' } };
const UNKNOWN_OUTCOME =
  'Your booking may have gone through, but we could not confirm it. ' +
  'Try again to make sure: you will not be booked twice.';
// A try that fails cannot tell what an earlier one with the same form did.
const NOT_KNOWN =
  'If you sent this form before, that booking may have gone through. ' +
  'Try again: you will not be booked twice.';

/** A commit was sent, and nothing says whether it happened. */
class UnknownOutcome extends Error {}

const pool = new pg.Pool({
  host: process.env.PGHOST ?? '127.0.0.1',
  user: process.env.PGUSER ?? 'tidemark',
  connectionTimeoutMillis: 3000,
  query_timeout: 6000, // A live node answers within 5 s, if only with an error.
});
pool.on('error', (error) => console.error('an idle connection was lost:', error.message));

/**
 * @param {number} status
 * @param {string} message
 * @param {URLSearchParams} [form] to offer to send again
 * @returns {Reply}
 */
function problem(status, message, form) {
  return { status, body: notice(message, form) };
}

/**
 * @param {pg.PoolClient} db
 * @param {Visitor} visitor
 * @returns {Promise<Reply>}
 */
async function show(db, visitor) {
  const inns = await db.query('SELECT * FROM inns ORDER BY id');
  const stays = await db.query(
    `SELECT guest, name FROM stays JOIN inns ON inns.id = inn_id
     WHERE visitor = $1 ORDER BY booked_at`,
    [visitor.id],
  );
  const label = await db.query(
    `SELECT current_setting('tidemark.snapshot', true) AS snapshot,
            current_setting('tidemark.source', true) AS source`,
  );
  return {
    status: 200,
    body: page({ inns: inns.rows, stays: stays.rows, label: label.rows[0], stayId: randomUUID() }),
  };
}

/**
 * The form carries the stay's id, so sending it twice books one room.
 *
 * @param {pg.PoolClient} db
 * @param {Visitor} visitor
 * @param {URLSearchParams} form
 * @returns {Promise<Reply>}
 */
async function book(db, visitor, form) {
  await db.query('BEGIN');
  try {
    const added = await db.query(
      `INSERT INTO stays (visitor, id, inn_id, guest) VALUES ($1, $2, $3, $4)
       ON CONFLICT DO NOTHING`,
      [visitor.id, form.get('stay'), form.get('inn'), form.get('guest')],
    );
    if (added.rowCount === 0) {
      await db.query('ROLLBACK');
      return BACK_TO_PAGE;
    }
    const taken = await db.query(
      'UPDATE inns SET free_rooms = free_rooms - 1 WHERE id = $1 AND free_rooms > 0',
      [form.get('inn')],
    );
    if (taken.rowCount === 0) {
      await db.query('ROLLBACK');
      return problem(409, 'That inn has no room free.');
    }
  } catch (error) {
    // After any other error withToken closes the connection, which rolls back too.
    if (error instanceof pg.DatabaseError) await db.query('ROLLBACK');
    throw error;
  }
  await db.query('COMMIT').catch((cause) => {
    const refused = cause instanceof pg.DatabaseError && cause.code !== '08007';
    throw refused ? cause : new UnknownOutcome('the commit was not confirmed', { cause });
  });
  return BACK_TO_PAGE;
}

/**
 * At home it serves pages too, since a site that is behind sends its visitors there for a moment.
 *
 * @param {(db: pg.PoolClient) => Promise<Reply>} work
 * @returns {Promise<Reply>}
 */
async function directly(work) {
  const db = await pool.connect();
  // A lost connection also fails the query, and an unheard error would end the process.
  const ignore = () => {};
  let hasFailed = true;
  try {
    const reply = await work(db.on('error', ignore));
    hasFailed = false;
    return reply;
  } finally {
    db.off('error', ignore).release(hasFailed);
  }
}

/**
 * @param {import('node:http').IncomingMessage} request
 * @param {Visitor} visitor
 * @returns {Promise<Reply>}
 */
async function answer(request, visitor) {
  if (request.url?.split('?')[0] !== '/') return problem(404, 'There is no such page.');
  const posted = request.method === 'POST';
  if (posted && !(Number(request.headers['content-length']) <= MAX_FORM_BYTES)) {
    return problem(413, 'The form is too large.');
  }
  const form = new URLSearchParams(posted ? await text(request) : '');
  /** @param {pg.PoolClient} db */
  const work = (db) => (posted ? book(db, visitor, form) : show(db, visitor));
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    try {
      return await (IS_DIRECT ? directly(work) : withToken(pool, visitor, work));
    } catch (error) {
      const code = (error instanceof pg.DatabaseError && error.code) || '';
      if (code === '22023') {
        visitor.token = ''; // The cookie holds a token that this database never issued.
      } else if (/^2[23]/.test(code)) {
        return problem(400, 'The form is incomplete or malformed.');
      } else if (code !== '40001') {
        if (!posted) throw error;
        console.error(error);
        return error instanceof UnknownOutcome
          ? problem(504, UNKNOWN_OUTCOME, form)
          : problem(503, `Bookings cannot be reached just now. ${NOT_KNOWN}`, form);
      }
    }
  }
  return problem(409, `Others are booking that inn too. ${NOT_KNOWN}`, form);
}

const server = createServer({ requestTimeout: 30_000, headersTimeout: 10_000 }, async (request, response) => {
  const cookies = request.headers.cookie ?? '';
  const given = [...cookies.matchAll(/\b(tidemark_token\w*)=(\d{1,19})\b/g)];
  const first = String(given.reduce((most, [, , it]) => (BigInt(it) > most ? BigInt(it) : most), 0n));
  const visitor = {
    id: /\bvisitor=([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})/.exec(cookies)?.[1] ?? randomUUID(),
    token: first,
  };
  /** @type {Reply} */
  const reply = await answer(request, visitor).catch((error) => {
    console.error(error);
    return problem(503, 'Bookings cannot be reached just now. Please reload.');
  });
  response.writeHead(reply.status, {
    'Cache-Control': 'no-store',
    'Content-Type': 'text/html; charset=utf-8',
    // A late reply about an icon must not give the visitor another id.
    'Set-Cookie': reply.status === 404 ? [] : cookiesOf(visitor, given.map(([, name]) => name)),
    ...reply.headers,
  });
  response.end(reply.body);
});

/**
 * Each token has a cookie of its own, so that a slower response cannot replace a newer one.
 *
 * @param {Visitor} visitor
 * @param {string[]} given the names of the tokens' cookies that came with the request
 */
function cookiesOf({ id, token }, given) {
  const name = `tidemark_token_${token}`;
  return [
    `visitor=${id}`,
    ...(given.includes(name) ? [] : [`${name}=${token}; Max-Age=10`]),
    ...given.filter((old) => old !== name).slice(0, MAX_DELETED_COOKIES).map((old) => `${old}=; Max-Age=0`),
  ].map((cookie) => `${cookie}; Path=/; HttpOnly; SameSite=Lax`);
}

server.listen(Number(process.argv[2] ?? 8080), '127.0.0.1', () => {
  const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
  console.log(`http://127.0.0.1:${port}/`);
});
