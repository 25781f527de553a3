// Carries a user's token through a node-postgres pool.
import pg from 'pg';

/**
 * Runs `work` on a connection that has the user's token, and raises that token to what it saw.
 * The connection goes back to the pool when `work` ends, even if `work` releases it sooner.
 *
 * @template T
 * @param {import('pg').Pool} pool
 * @param {{token: string}} user kept between requests, in a cookie or session; '' at first
 * @param {(client: import('pg').PoolClient) => Promise<T>} work must end any transaction it begins
 * @returns {Promise<T>}
 */
export async function withToken(pool, user, work) {
  const client = await pool.connect();
  // Released early, it would report the next borrower's token to this user.
  const { release } = client;
  let discard = false;
  client.release = (error) => {
    discard ||= Boolean(error);
  };
  // The pool does not listen while a client is lent, and an unheard error ends the process.
  const onError = () => {
    discard = true;
  };
  client.on('error', onError);
  const given = user.token;
  /** @param {{parameterName: string, parameterValue: string}} status */
  const onStatus = ({ parameterName, parameterValue: seen }) => {
    if (parameterName !== 'tidemark.token' || seen === '0') return;
    // A position is covered by whatever a connection has seen since it was given that position.
    const covers = /^\d*$/.test(user.token) ? BigInt(seen) > BigInt(user.token) : user.token === given;
    if (covers) user.token = seen;
  };
  try {
    await client.query('SELECT tidemark.use_token($1)', [given]);
    client.connection.on('parameterStatus', onStatus);
    return await work(client);
  } catch (error) {
    // After a timeout, say, the connection may still be running this user's statement.
    discard ||= !(error instanceof pg.DatabaseError) || error.severity === 'FATAL';
    throw error;
  } finally {
    client.connection.off('parameterStatus', onStatus);
    client.off('error', onError);
    client.release = release;
    release(discard);
  }
}
