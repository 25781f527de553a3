// A booking page that keeps its visitor's token in a cookie. Run one beside each site:
//   PGPORT=<the site's SQL port> node booking/server.js <HTTP port>
import { randomUUID } from 'node:crypto';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import pg from 'pg';
import { withToken } from '../node/pg-token.js';
import { page } from './page.js';

/** @typedef {{id: string, token: string}} Visitor */
/** @typedef {{status: number, headers?: Record<string, string>, body?: string}} Reply */

const MAX_FORM_BYTES = 4096;
const MAX_ATTEMPTS = 5;
const BACK_TO_PAGE = { status: 303, headers: { Location: '/' } };

const pool = new pg.Pool({
  host: process.env.PGHOST ?? '127.0.0.1',
  user: process.env.PGUSER ?? 'tidemark',
});
pool.on('error', (error) => console.error('an idle connection was lost:', error.message));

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
    `SELECT current_setting('tidemark.snapshot') AS snapshot,
            current_setting('tidemark.source') AS source`,
  );
  return {
    status: 200,
    headers: { 'Content-Type': 'text/html; charset=utf-8' },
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
    if (added.rowCount === 0) return BACK_TO_PAGE;
    const taken = await db.query(
      'UPDATE inns SET free_rooms = free_rooms - 1 WHERE id = $1 AND free_rooms > 0',
      [form.get('inn')],
    );
    if (taken.rowCount === 0) return { status: 409, body: 'That inn has no room free.' };
    await db.query('COMMIT');
    return BACK_TO_PAGE;
  } finally {
    await db.query('ROLLBACK'); // Does nothing after a COMMIT.
  }
}

/**
 * @param {import('node:http').IncomingMessage} request
 * @param {Visitor} visitor
 * @returns {Promise<Reply>}
 */
async function answer(request, visitor) {
  if (request.url !== '/') return { status: 404, body: 'There is no such page.' };
  const posted = request.method === 'POST';
  if (posted && !(Number(request.headers['content-length']) <= MAX_FORM_BYTES)) {
    return { status: 413, body: 'The form is too large.' };
  }
  const form = new URLSearchParams(posted ? await text(request) : '');
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    try {
      return await withToken(pool, visitor, (db) =>
        posted ? book(db, visitor, form) : show(db, visitor),
      );
    } catch (error) {
      const code = (error instanceof pg.DatabaseError && error.code) || '';
      if (code === '22023') {
        visitor.token = ''; // The cookie holds a token that this database never issued.
      } else if (/^2[23]/.test(code)) {
        return { status: 400, body: 'The form is incomplete or malformed.' };
      } else if (code !== '40001') {
        throw error;
      }
    }
  }
  return { status: 409, body: 'Others are booking that inn too. Please try again.' };
}

const server = createServer(async (request, response) => {
  const cookies = request.headers.cookie ?? '';
  const visitor = {
    id: /\bvisitor=([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})/.exec(cookies)?.[1] ?? randomUUID(),
    token: /\btidemark_token=(\d{1,18})/.exec(cookies)?.[1] ?? '',
  };
  /** @type {Reply} */
  const reply = await answer(request, visitor).catch((error) => {
    console.error(error);
    return { status: 503, body: 'Bookings cannot be reached just now. Please reload.' };
  });
  response.writeHead(reply.status, {
    'Cache-Control': 'no-store',
    'Content-Type': 'text/plain; charset=utf-8',
    // A late reply about an icon must not bring back an older token.
    ...(reply.status === 404 ? {} : { 'Set-Cookie': cookiesOf(visitor) }),
    ...reply.headers,
  });
  response.end(reply.body);
});

/** @param {Visitor} visitor */
function cookiesOf({ id, token }) {
  return [`visitor=${id}`, `tidemark_token=${token}`].map(
    (cookie) => `${cookie}; Path=/; HttpOnly; SameSite=Lax`,
  );
}

server.listen(Number(process.argv[2] ?? 8080), '127.0.0.1', () => {
  const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
  console.log(`http://127.0.0.1:${port}/`);
});
