// @ts-check
// Shows /v1/cluster once a second.
import { DASH, duration, localPercent, number, reads, size, table, withCode } from "./cells.js";
import { plotMoment } from "./plots.js";
import { element, redraw } from "./redraw.js";
import { waitsOf } from "./waits.js";

/**
 * @import {Column, Disk, Lag, Mirror, NodeState, Overview, Problem, QueryLoad, Site, Table,
 *   Traffic, View} from "./cells.js"
 */

const POLL_MILLIS = 1000;
const TIMEOUT_MILLIS = 4000;
const SLOW_MILLIS = 250;
const STUCK_MILLIS = 2000;
const MAX_PARTITIONS_NAMED = 3;

/** @type {Column<{lag: ?Lag}>} */
const LAG = {
  label: "Lag",
  style: "number",
  show: ({ lag }) => duration(lag?.millis) + inPartitions(lag?.partitions ?? []),
  isTrouble: ({ lag }) => (lag?.millis ?? 0) >= STUCK_MILLIS,
};

/** @type {Column<{per_second: ?Traffic}>[]} */
const TRAFFIC = [
  { label: "Reads/s", style: "number", show: (row) => number(reads(row.per_second)) },
  { label: "Local", style: "number", show: (row) => number(localPercent(row.per_second), "%") },
  { label: "Forwarded/s", style: "number", show: (row) => number(row.per_second?.forwarded) },
  {
    label: "Refused/s",
    style: "number",
    show: (row) => number(row.per_second?.refused),
    isTrouble: (row) => Boolean(row.per_second?.refused),
  },
];

/** @type {Column<Site>[]} */
const SITE_COLUMNS = [
  { label: "Site", style: "name", show: (site) => site.name },
  { label: "Partitions", style: "whole", show: (site) => strip(site.partition_lag_millis) },
  {
    label: "Ready",
    style: "number",
    show: (site) => `${number(site.ready_nodes)} of ${site.nodes}`,
    isTrouble: (site) => site.ready_nodes !== site.nodes,
  },
  LAG,
  ...TRAFFIC,
];

/** @type {Column<NodeState>[]} */
const NODE_COLUMNS = [
  { label: "Node", style: "name", show: (node) => node.name },
  { label: "Site", show: (node) => node.site },
  { label: "Role", show: (node) => node.role },
  { label: "State", show: state, isTrouble: (node) => !["ready", "warming"].includes(node.state) },
  LAG,
  { label: "Warm", style: "number", show: (node) => number(node.warm_percent, "%") },
  {
    label: "Disk",
    style: "number",
    show: (node) => disk(node.disk),
    isTrouble: (node) => node.disk?.failed_millis_ago != null,
  },
  ...TRAFFIC.map(onlyOfCaches),
];

/**
 * @param {QueryLoad} query
 * @param {number} calls
 */
function atLeast(query, calls) {
  return (query.is_partial ? "≥ " : "") + number(calls);
}

/** @type {Column<QueryLoad>[]} */
const QUERY_COLUMNS = [
  { label: "Statement", style: "name prose", show: statement },
  { label: "Calls/s", style: "number", show: (query) => atLeast(query, query.calls_per_second) },
  { label: "Calls", style: "number", show: (query) => atLeast(query, query.calls) },
  { label: "p50", style: "number", show: (query) => duration(query.p50_ms) },
  { label: "p99", style: "number", show: (query) => duration(query.p99_ms) },
  { label: "Answered by", show: shares },
  { label: "Invalidated/s", style: "number", show: (query) => number(query.invalidations) },
];

/** @type {Column<Mirror>[]} */
const MIRROR_COLUMNS = [
  {
    label: "Home",
    show: (mirror) => (mirror.trouble === null ? "following" : "not following"),
    isTrouble: (mirror) => mirror.trouble !== null,
  },
  {
    label: "Lag",
    style: "number",
    show: (mirror) => duration(mirror.lag_millis),
    isTrouble: (mirror) => mirror.lag_millis >= STUCK_MILLIS,
  },
  { label: "Slot lag", style: "number", show: (mirror) => slotSize(mirror, "lag_bytes") },
  { label: "WAL retained", style: "number", show: (mirror) => slotSize(mirror, "retained_bytes") },
  { label: "WAL allowed", style: "number", show: (mirror) => slotSize(mirror, "limit_bytes") },
  { label: "Tables served", style: "number", show: (mirror) => tableCount(mirror, "SERVED") },
  { label: "Being copied", style: "number", show: (mirror) => tableCount(mirror, "COPYING") },
  {
    label: "Passed through",
    style: "number",
    show: (mirror) => tableCount(mirror, "PASSED_THROUGH"),
  },
];

/** @type {Column<Table>[]} */
const TABLE_COLUMNS = [
  { label: "Table", style: "name", show: (table) => table.name },
  {
    label: "State",
    style: "whole",
    show: (table) => (table.state === "COPYING" ? "being copied" : "passed through"),
  },
  { label: "Detail", style: "whole prose", show: (table) => table.detail },
];

/** @type {Column<NodeState>[]} */
const REQUEST_COLUMNS = [
  { label: "Cache", style: "name", show: (node) => node.name },
  requestColumn("Open", "open", false),
  requestColumn("Answered/s", "answered", false),
  requestColumn("Not sent/s", "unsent", true),
  requestColumn("Outcome unknown/s", "unknown", true),
  requestColumn("Log late/s", "late_holds", true),
];

/**
 * @param {string} label
 * @param {keyof NonNullable<NodeState["forwarded_requests"]>} figure
 * @param {boolean} isBad
 * @returns {Column<NodeState>}
 */
function requestColumn(label, figure, isBad) {
  return {
    label,
    style: "number",
    show: (node) => number(node.forwarded_requests?.[figure]),
    isTrouble: (node) => isBad && Boolean(node.forwarded_requests?.[figure]),
  };
}

/**
 * Replicas do not count reads by their source.
 * @param {Column<NodeState>} column
 * @returns {Column<NodeState>}
 */
function onlyOfCaches(column) {
  const isCache = (/** @type {NodeState} */ node) => ["cache", "relay"].includes(node.role);
  return { ...column, show: (node) => (isCache(node) ? column.show(node) : DASH) };
}

/** @param {number[]} partitions */
function inPartitions(partitions) {
  if (partitions.length > MAX_PARTITIONS_NAMED) {
    return ` in ${partitions.length} partitions`;
  }
  const noun = partitions.length === 1 ? "partition" : "partitions";
  return partitions.length ? ` in ${noun} ${partitions.join(", ")}` : "";
}

/** @param {number[]} lags */
function strip(lags) {
  const squares = lags.map((millis, partition) => ({
    tag: "span",
    attributes: {
      title: `partition ${partition}`,
      "data-lag": millis < SLOW_MILLIS ? "good" : millis < STUCK_MILLIS ? "slow" : "stuck",
    },
    content: "",
  }));
  return lags.length ? [{ tag: "div", attributes: { class: "partitions" }, content: squares }] : DASH;
}

/** @param {NodeState} node */
function state({ state, heard_millis_ago: silence }) {
  if (state === "missing" && silence !== null) {
    return `missing for ${duration(silence)}`;
  }
  return state;
}

/** @param {?Disk} disk */
function disk(disk) {
  if (disk?.failed_millis_ago != null) {
    return `failed ${duration(disk.failed_millis_ago)} ago`;
  } else if (disk?.free_bytes == null) {
    return DASH;
  }
  return disk.used_bytes === null
    ? `${size(disk.free_bytes)} free`
    : `${size(disk.used_bytes)} of ${size(disk.used_bytes + disk.free_bytes)}`;
}

/** @param {QueryLoad} query */
function statement({ sql, shares, why_not_local: why, invalidated_by: cause }) {
  const far = number(100 * (shares.home + shares.postgres), "%");
  return [
    { tag: "code", content: sql },
    { tag: "p", content: why && `Why ${far} are not local: ${why}` },
    { tag: "p", content: cause && `Last invalidated by ${cause}` },
  ];
}

/** @param {QueryLoad} query */
function shares(query) {
  return Object.entries(query.shares)
    .filter(([, share]) => share >= 0.0005)
    .map(([place, share]) => ({ tag: "div", key: place, content: `${place} ${number(100 * share, "%")}` }));
}

/**
 * @param {Mirror} mirror
 * @param {keyof Mirror["slot"]} figure
 */
function slotSize({ slot }, figure) {
  const isKnown = Object.values(slot).some(Boolean);
  return !isKnown ? DASH : slot[figure] < 0 ? "no limit" : size(slot[figure]);
}

/**
 * Home knows of no table until it has reached PostgreSQL.
 * @param {Mirror} mirror
 * @param {string} state
 */
function tableCount({ tables, trouble }, state) {
  const isKnown = tables.length || trouble === null;
  return isKnown ? number(tables.filter((table) => table.state === state).length) : DASH;
}

/** @param {Overview} overview */
function summary({ served_by: servedBy, nodes, postgres }) {
  const leader = nodes.find((node) => node.role === "leader");
  const parts = [`Seen from ${servedBy}`];
  if (leader) {
    /** @param {keyof Traffic} figure */
    const all = (figure) => nodes.reduce((sum, node) => sum + (node.per_second?.[figure] ?? 0), 0);
    parts.push(`${leader.name} leads`);
    parts.push(number(leader.per_second?.commits, " commits/s"));
    if (postgres) {
      parts.push(number(all("postgres_reads"), " reads/s in PostgreSQL"));
    }
    parts.push(number(all("database_reads"), postgres ? " in the mirror" : " database reads/s"));
  }
  return parts.join(" · ");
}

/** @param {Omit<Problem, "nodes">[]} problems */
function showProblems(problems) {
  const isWell = problems.every((problem) => problem.severity === "notice");
  const well = { id: "well", severity: "well", text: "Nothing is wrong.", advice: "" };
  document.title = isWell ? "Tidemark" : `⚠ ${problems[0].text} – Tidemark`;
  redraw(
    element("problems"),
    [...(isWell ? [well] : []), ...problems].map(({ id, severity, text, advice }) => ({
      tag: "li",
      key: id,
      attributes: { class: severity },
      content: [
        { tag: "strong", content: text },
        { tag: "p", content: withCode(advice) },
      ],
    })),
  );
}

/**
 * Those that the worst problems name come first.
 * @param {Overview} overview
 */
function troubleFirst({ nodes, problems }) {
  const named = [...new Set(problems.flatMap((problem) => problem.nodes))];
  const ranks = new Map(named.map((name, rank) => [name, rank]));
  /** @param {NodeState} node */
  const rank = (node) => ranks.get(node.name) ?? named.length;
  return nodes.toSorted((a, b) => rank(a) - rank(b));
}

/** @param {Overview} overview */
function show(overview) {
  const { problems, sites, queries, postgres } = overview;
  /** @param {{name: string}} row */
  const byName = (row) => row.name;
  const unserved = postgres?.tables.filter((table) => table.state !== "SERVED") ?? [];
  showProblems(problems);
  redraw(element("summary"), summary(overview));
  redraw(
    element("events"),
    overview.events.map(({ text, millis_ago: age }) => ({
      tag: "li",
      key: text,
      content: `${duration(age)} ago: ${text}`,
    })),
  );
  redraw(element("sites"), table(SITE_COLUMNS, sites, byName));
  redraw(element("nodes"), table(NODE_COLUMNS, troubleFirst(overview), byName));
  redraw(element("queries"), table(QUERY_COLUMNS, queries, (query) => query.sql));
  redraw(element("waits"), overview.waits.map(waitsOf));
  element("no-waits").hidden = overview.waits.length > 0;
  const forwarding = troubleFirst(overview).filter((node) => node.forwarded_requests);
  element("forwarding").hidden = forwarding.length === 0;
  redraw(element("requests"), table(REQUEST_COLUMNS, forwarding, byName));
  element("no-queries").hidden = queries.length > 0;
  element("postgres").hidden = !postgres;
  redraw(element("mirror"), table(MIRROR_COLUMNS, postgres ? [postgres] : [], () => "mirror"));
  redraw(element("tables"), table(TABLE_COLUMNS, unserved, byName));
  plotMoment(sites);
}

/**
 * @param {string} node
 * @param {Date} since
 * @param {string} why
 */
function showSilence(node, since, why) {
  const clock = since.toLocaleTimeString("en-GB");
  const silence = duration(Math.max(2000, Date.now() - since.getTime()));
  showProblems([
    {
      id: "silence",
      severity: "critical",
      text: `${node} has not answered since ${clock}, ${silence} ago.`,
      advice: `The grey figures are from then. Any other node's page shows the cluster. (${why})`,
    },
  ]);
}

/** @returns {Promise<Overview>} */
async function fetchOverview() {
  // A relative address would inherit a password in the page's own, which fetch refuses.
  const address = location.origin + location.pathname + "v1/cluster";
  const response = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
  if (!response.ok) {
    throw new Error(`HTTP ${response.status}`);
  }
  return response.json();
}

let lastAnswer = { node: "This node", at: new Date() };

async function poll() {
  try {
    const overview = await fetchOverview();
    if (document.body.classList.contains("stale")) {
      plotMoment([]);
    }
    show(overview);
    lastAnswer = { node: overview.served_by, at: new Date() };
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    showSilence(lastAnswer.node, lastAnswer.at, error instanceof Error ? error.message : "");
  } finally {
    setTimeout(poll, POLL_MILLIS);
  }
}

poll();
