// Carries a user's token through a node-postgres pool.

/**
 * Runs `work` on a connection that has the user's token, and raises that token to what it saw.
 *
 * @template T
 * @param {import('pg').Pool} pool
 * @param {{token: string}} user kept between requests, in a cookie or session; '' at first
 * @param {(client: import('pg').PoolClient) => Promise<T>} work must end any transaction it begins
 * @returns {Promise<T>}
 */
export async function withToken(pool, user, work) {
  const client = await pool.connect();
  /** @param {{parameterName: string, parameterValue: string}} status */
  const onStatus = ({ parameterName, parameterValue }) => {
    if (parameterName === 'tidemark.token' && BigInt(parameterValue) > BigInt(user.token)) {
      user.token = parameterValue;
    }
  };
  try {
    await client.query('SELECT tidemark.use_token($1)', [user.token]);
    client.connection.on('parameterStatus', onStatus);
    return await work(client);
  } finally {
    client.connection.off('parameterStatus', onStatus);
    client.release();
  }
}
