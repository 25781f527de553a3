// Needs a table item(id, name), one site in libpq's variables, and another's port in FAR_PORT.
import assert from 'node:assert/strict';
import { TokenPool } from './token-pool.js';

const near = new TokenPool();
const far = new TokenPool({ port: Number(process.env.FAR_PORT) });
for (let n = 0; n < 5; n++) {
  await near.query('UPDATE item SET name = $1 WHERE id = 1', [`pool ${n}`]);
  far.raiseToken(near.token);
  const reads = [1, 2, 3].map(() => far.query('SELECT name FROM item WHERE id = 1'));
  for (const { rows } of await Promise.all(reads)) assert.deepEqual(rows, [{ name: `pool ${n}` }]);
}
await Promise.all([near.end(), far.end()]);
console.log('passed');
