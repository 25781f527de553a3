// Carries a user's token through a node-postgres pool.
import { randomInt } from 'node:crypto';
import pg from 'pg';

/** A position on a server that no cache knows asks for all that has been saved until now. */
const UNKNOWN_SERVER = '0/0@0.';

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
  /** @param {string} seen */
  const note = (seen) => {
    if (seen === '0') return;
    if (/^\d*$/.test(user.token)) {
      if (BigInt(seen) > BigInt(user.token)) user.token = seen;
    } else {
      // A position is covered only by what a connection has seen since it was given that position.
      user.token = user.token === given ? seen : UNKNOWN_SERVER + randomInt(100_000, 1_000_000);
    }
  };
  /** @param {{parameterName: string, parameterValue: string}} status */
  const onStatus = ({ parameterName, parameterValue }) => {
    if (parameterName === 'tidemark.token') note(parameterValue);
  };
  try {
    await client.query('SELECT tidemark.use_token($1)', [given]);
    // That may have raised the token to the label of the first read, which would report no change.
    const { rows } = await client.query("SELECT current_setting('tidemark.token', true) AS token");
    note(rows[0].token || '0');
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
