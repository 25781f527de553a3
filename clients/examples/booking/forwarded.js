// Runs the booking page at home and at a site 150 ms away, which sends its bookings home:
//   node booking/forwarded.js <PostgreSQL's URL> [the first of some 30 ports]
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { createServer, request as send } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { pipeline } from 'node:stream';
import { fileURLToPath } from 'node:url';
import pg from 'pg';

const HOST = '127.0.0.1';
const [url, first = '8080'] = process.argv.slice(2);
if (!url) {
  console.error('usage: node booking/forwarded.js postgresql://USER@HOST/DATABASE [PORT]');
  process.exit(2);
}
const port = Number(first);
const [farPort, homePort, basePort] = [port + 1, port + 2, port + 10];

/** @param {string} path */
const beside = (path) => fileURLToPath(new URL(path, import.meta.url));

/** @type {import('node:child_process').ChildProcess[]} */
const children = [];
/** @type {Promise<unknown>[]} */
const exits = [];
const stopAll = () => children.forEach((child) => child.kill());

/**
 * Starts a program, and waits for the line by which it says that it is ready.
 *
 * @param {string} program
 * @param {string[]} flags
 * @param {Record<string, string | undefined>} env
 * @param {string} ready
 */
async function start(program, flags, env, ready) {
  const child = spawn(program, flags, { env: { ...process.env, ...env }, stdio: ['ignore', 'pipe', 'inherit'] });
  children.push(child);
  exits.push(once(child, 'exit'));
  for await (const line of createInterface(child.stdout)) {
    if (line.startsWith(ready)) return;
  }
  throw new Error(`${program} has stopped`);
}

/**
 * The far site's load balancer. deploy/ has the same rules for nginx and HAProxy.
 *
 * @param {number} forwardPort
 */
function balancer(forwardPort) {
  return createServer((request, response) => {
    const { method, headers, url: path } = request;
    const isSiteBehind = /(^|; *)tidemark_home=/.test(headers.cookie ?? '');
    const to = (method === 'GET' || method === 'HEAD') && !isSiteBehind ? farPort : forwardPort;
    const passed = send({ host: HOST, port: to, method, path, headers }, (answer) =>
      pipeline(answer, response.writeHead(answer.statusCode ?? 502, answer.headers), () => {}),
    );
    passed.on('error', () => (response.headersSent ? response.destroy() : response.writeHead(502).end()));
    request.pipe(passed);
  });
}

const db = new pg.Client(url);
await db.connect();
await db.query(await readFile(beside('schema.sql'), 'utf8'));
await db.end();

const dir = await mkdtemp(join(tmpdir(), 'booking-'));
const tidemark = process.env.TIDEMARK ?? beside('../../../tidemark');
process.on('SIGINT', stopAll).on('SIGTERM', stopAll);
try {
  const login = { PGUSER: db.user, PGPASSWORD: db.password ?? '', PGDATABASE: db.database };
  const home = { ...login, PGHOST: db.host, PGPORT: String(db.port) };
  await start(process.execPath, [beside('server.js'), String(homePort), '--direct'], home, 'http');

  const flags = [`--dir=${dir}`, `--base-port=${basePort}`, `--app=http://${HOST}:${homePort}`];
  await start(tidemark, ['dev', '--sites=eu=150', '--nodes=1', ...flags], { TIDEMARK_POSTGRES: url }, 'ready');
  /** @type {{nodes: {name: string, sql_port: number, forward_port: number}[]}} */
  const { nodes } = JSON.parse(await readFile(join(dir, 'cluster.json'), 'utf8'));
  const cache = nodes.find((node) => node.name === 'eu-1');
  if (!cache) throw new Error('the far site has no cache');

  const far = { ...login, PGHOST: HOST, PGPORT: String(cache.sql_port) };
  await start(process.execPath, [beside('server.js'), String(farPort)], far, 'http');
  await once(balancer(cache.forward_port).listen(port, HOST).unref(), 'listening');

  console.log(`http://${HOST}:${port}/ books in one round trip, and http://${HOST}:${farPort}/ in three.`);
  console.log('Ctrl-C stops it. Then run `tidemark postgres remove URL`.');
  await Promise.race(exits);
} finally {
  stopAll();
  await Promise.allSettled(exits);
  await rm(dir, { recursive: true });
}
