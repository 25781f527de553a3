// Carries a user's token through a postgres.js pool.
import { randomInt } from 'node:crypto';

/** A position on a server that no cache knows asks for all that has been saved until now. */
const UNKNOWN_SERVER = '0/0@0.';

/**
 * Runs `work` on a connection that has the user's token, and raises that token to what it saw.
 * The connection goes back to the pool when `work` ends, even if `work` releases it sooner.
 *
 * @template T
 * @param {import('postgres').Sql} pool
 * @param {{token: string}} user kept between requests, in a cookie or session; '' at first
 * @param {(sql: import('postgres').ReservedSql) => Promise<T>} work must end any transaction it begins
 * @returns {Promise<T>}
 */
export async function withToken(pool, user, work) {
  const sql = await pool.reserve();
  // Released early, it would report the next borrower's token to this user.
  const { release } = sql;
  const keep = () => {};
  Object.assign(sql, { release: keep, [Symbol.dispose]: keep, [Symbol.asyncDispose]: keep });
  let isClosed = false;
  /**
   * Version 3 ends the process if a reserved connection is used or released after it has closed.
   * This is how its own transactions learn of that.
   *
   * @param {{onclose: unknown}} connection
   */
  const onexecute = (connection) => (connection.onclose = () => (isClosed = true));
  try {
    await sql.unsafe('SHOW tidemark.token', [], /** @type {object} */ ({ onexecute }));
    const given = user.token ?? '';
    const before = await sql`SELECT tidemark.use_token(${given}) AS token`.then(sighting);
    try {
      return await work(sql);
    } finally {
      // postgres.js reports parameters for the pool as a whole, so this asks the connection. That
      // may have ended, and the failure must not pass for one of work's own statements.
      const after = isClosed
        ? null
        : await sql`SELECT current_setting('tidemark.token') AS token`.then(sighting, () => null);
      const isPosition = !/^\d*$/.test(user.token ?? '');
      // A position is covered only by what a connection has seen since it was given that position.
      if (after?.login !== before.login || (isPosition && user.token !== given)) {
        // Unlike one that was given earlier, which a call beside this one may be about to replace.
        user.token = UNKNOWN_SERVER + randomInt(100_000, 1_000_000);
      } else if (BigInt(after.token) > BigInt(isPosition ? 0 : (user.token ?? 0))) {
        user.token = after.token;
      }
    }
  } finally {
    if (!isClosed) release();
  }
}

/**
 * @param {import('postgres').RowList<import('postgres').Row[]>} rows
 * @returns {{token: string, login: string}}
 */
function sighting(rows) {
  return { token: rows[0].token, login: `${rows.state.pid} ${rows.state.secret}` };
}
