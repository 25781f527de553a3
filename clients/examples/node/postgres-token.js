// Carries a user's token through a postgres.js pool.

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
  try {
    await sql`SELECT tidemark.use_token(${user.token})`;
    try {
      return await work(sql);
    } finally {
      // postgres.js reports parameters for the pool as a whole, so this asks the connection.
      const [{ token }] = await sql`SELECT current_setting('tidemark.token') AS token`;
      if (BigInt(token) > BigInt(user.token)) user.token = token;
    }
  } finally {
    release();
  }
}
