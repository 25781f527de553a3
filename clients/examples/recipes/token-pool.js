// A node-postgres pool for Prisma, and for other libraries that choose the connections themselves.
import pg from 'pg';

/**
 * All its connections share one token. Prisma merges the queries of different requests, so a token
 * for each user could not be relied on. Hand it only tokens that your own servers have signed: one
 * that the database never issued would fail everybody's reads.
 */
export class TokenPool extends pg.Pool {
  #token = 0n;

  /** @type {WeakMap<pg.PoolClient, bigint>} */
  #held = new WeakMap();

  /** @param {pg.PoolConfig} [config] */
  constructor(config) {
    super(config);
    this.on('connect', (client) => {
      client.connection.on('parameterStatus', ({ parameterName, parameterValue }) => {
        if (parameterName === 'tidemark.token') {
          this.#held.set(client, BigInt(parameterValue));
          this.raiseToken(parameterValue);
        }
      });
    });
  }

  /** Covers all that any of its connections has written or read. */
  get token() {
    return String(this.#token);
  }

  /** @param {string} token */
  raiseToken(token) {
    if (BigInt(token) > this.#token) this.#token = BigInt(token);
  }

  /**
   * @param {(error: Error | undefined, client: any, done: any) => void} [callback]
   * @returns {any} as in `pg.Pool`, a promise unless it is given a callback
   */
  connect(callback) {
    const lent = this.#lend();
    if (!callback) return lent;
    lent.then(
      (client) => callback(undefined, client, client.release),
      (error) => callback(error, undefined, () => {}),
    );
  }

  async #lend() {
    const client = await super.connect();
    // The pool does not listen while a client is lent, and an unheard error ends the process.
    const ignore = () => {};
    client.on('error', ignore);
    try {
      if ((this.#held.get(client) ?? 0n) < this.#token) {
        await client.query(`SET tidemark.token = '${this.#token}'`);
      }
      return client;
    } catch (error) {
      client.release(true);
      throw error;
    } finally {
      client.off('error', ignore);
    }
  }
}
