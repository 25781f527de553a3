// A node-postgres pool for Prisma, and for other libraries that choose the connections themselves.
import pg from 'pg';

const POSITION = /^[\dA-F]{1,8}\/[\dA-F]{1,8}(@\d{1,12}\.\d{6})?$/i;

/** A position on a server that no cache knows, which asks for all that has been saved until now. */
const EVERYTHING = '0/0@0.000000';

/** After this long every read reflects a write anyway. */
const STALENESS_MILLIS = 2_000;

/**
 * All its connections share one token. Prisma merges the queries of different requests, so a token
 * for each user could not be relied on. Hand it only tokens that your own servers have signed: one
 * that the database never issued fails the reads that are under way, whoever they are for.
 */
export class TokenPool extends pg.Pool {
  #token = 0n;

  /** The last token that the database has disowned, as it does after a restore. */
  #disowned = 0n;

  /** When it was last given a direct writer's position, which only a cache could compare. */
  #positionMillis = -Infinity;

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
      client.connection.on('errorMessage', ({ code, message }) => {
        if (code === '22023' && new RegExp(`^(the )?token ${this.#token} `).test(message)) {
          [this.#disowned, this.#token] = [this.#token, 0n];
        }
      });
    });
  }

  /** Covers all that any of its connections has written or read, and each token that it has taken up. */
  get token() {
    return String(this.#token);
  }

  /**
   * Its queries reflect the token from now on. Await the result before saving `token`, since it takes
   * a round trip to turn a position into a timestamp.
   *
   * @param {string} token a timestamp, or a direct writer's position
   * @returns {Promise<void>}
   */
  raiseToken(token) {
    if (POSITION.test(token)) {
      this.#positionMillis = performance.now();
      const covered = this.refresh();
      // A failure that nobody awaits must not end the process.
      covered.catch(() => {});
      return covered;
    }
    if (!/^\d{0,19}$/.test(token)) {
      throw new TypeError('a Tidemark token is a decimal integer or a WAL position');
    } else if (BigInt(token) > this.#token && BigInt(token) !== this.#disowned) {
      this.#token = BigInt(token);
    }
    return Promise.resolve();
  }

  /**
   * Raises the token past all that has been saved until now, which takes a round trip to home. Await
   * it before a request that may write what it reads.
   */
  async refresh() {
    const { rows } = await this.query("SELECT set_config('tidemark.token', $1, false) AS token", [EVERYTHING]);
    // The built-in database gives its old token, and raises it only at that connection's next read.
    if (rows[0].token !== EVERYTHING) this.#positionMillis = performance.now();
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
      // Even a token of 0 is handed over once, since only then does PgBouncer carry the next ones.
      if (this.#held.get(client) !== this.#token) {
        await client.query('SELECT tidemark.use_token($1)', [this.token]).catch((error) => {
          // A plain PostgreSQL lacks the schema, and needs no token.
          if (error.code !== '3F000' || this.#token !== 0n) throw error;
          this.#held.set(client, 0n);
        });
      }
      if (performance.now() - this.#positionMillis < STALENESS_MILLIS) {
        await client.query(`SET tidemark.token = '${EVERYTHING}'`);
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
