// @ts-check
// The shape of /v1/cluster, and how its figures are written in tables. What is unknown is a dash.

/**
 * @typedef {{local: number, forwarded: number, refused: number, commits: number,
 *   database_reads: number, postgres_reads: number}} Traffic
 * @typedef {{millis: number, partitions: number[]}} Lag
 * @typedef {{name: string, nodes: number, ready_nodes: ?number, partition_lag_millis: number[],
 *   lag: ?Lag, per_second: ?Traffic}} Site
 * @typedef {{used_bytes: ?number, free_bytes: ?number, failed_millis_ago: ?number}} Disk
 * @typedef {{name: string, site: string, role: string, state: string, heard_millis_ago: ?number,
 *   lag: ?Lag, warm_percent: ?number, disk: ?Disk, per_second: ?Traffic,
 *   forwarded_requests: ?{open: number, answered: number, unsent: number, unknown: number,
 *     late_holds: number}}} NodeState
 * @typedef {{sql: string, calls_per_second: number, calls: number, is_partial: boolean,
 *   p50_ms: number, p99_ms: number,
 *   shares: Record<string, number>, why_not_local: string, invalidations: number,
 *   invalidated_by: string}} QueryLoad
 * @typedef {{cause: string, waited_ms: number, share: number, round_trips: number, remedy: string,
 *   is_partial?: boolean}} Wait
 * @typedef {Wait & {sql: string, why_not_local: string}} StatementWait
 * @typedef {{site: string, waited_ms: number, round_trips: number, causes: Wait[],
 *   statements: StatementWait[]}} SiteWaits
 * @typedef {{name: string, state: string, detail: string}} Table
 * @typedef {{trouble: ?string, lag_millis: number, tables: Table[],
 *   slot: {lag_bytes: number, retained_bytes: number, limit_bytes: number}}} Mirror
 * @typedef {{id: string, severity: string, text: string, advice: string, nodes: string[]}} Problem
 * @typedef {{served_by: string, whole_cluster: boolean, problems: Problem[], sites: Site[],
 *   nodes: NodeState[], queries: QueryLoad[], waits: SiteWaits[],
 *   events: {text: string, millis_ago: number}[], postgres: ?Mirror}} Overview
 * @typedef {import("./redraw.js").View} View
 */

/**
 * @template Row
 * @typedef {{label: string, style?: string, show: (row: Row) => string | View[],
 *   isTrouble?: (row: Row) => boolean}} Column
 */

export const DASH = "–";

/**
 * @param {number | null | undefined} value
 * @param {string} [unit]
 */
export function number(value, unit = "") {
  return value == null ? DASH : value.toLocaleString("en", { maximumFractionDigits: 1 }) + unit;
}

/** @param {number | null | undefined} millis */
export function duration(millis) {
  if (millis == null) {
    return DASH;
  }
  const seconds = Math.floor(millis / 1000);
  if (seconds < 2) {
    const maximumFractionDigits = millis < 1 ? 3 : millis < 10 ? 1 : 0;
    return millis.toLocaleString("en", { maximumFractionDigits }) + " ms";
  } else if (seconds < 120) {
    return `${seconds} s`;
  } else if (seconds < 2 * 3600) {
    return `${Math.floor(seconds / 60)} min`;
  }
  const hours = Math.floor(seconds / 3600);
  return hours < 48 ? `${hours} h` : `${Math.floor(hours / 24)} days`;
}

/** @param {number | null | undefined} bytes */
export function size(bytes) {
  if (bytes == null) {
    return DASH;
  } else if (bytes < 2 ** 20) {
    return number(Math.floor(bytes / 2 ** 10), " kB");
  }
  return bytes < 2 ** 30 ? number(Math.floor(bytes / 2 ** 20), " MB") : number(bytes / 2 ** 30, " GB");
}

/** @param {string} text with commands in backquotes */
export function withCode(text) {
  return text.split("`").map((content, i) => ({ tag: i % 2 ? "code" : "span", content }));
}

/** @param {?Traffic} traffic */
export function reads(traffic) {
  return traffic && traffic.local + traffic.forwarded + traffic.refused;
}

/**
 * Rounded down, so that 100 means all.
 * @param {?Traffic} traffic
 */
export function localPercent(traffic) {
  const all = reads(traffic);
  return traffic && all ? Math.floor((1000 * traffic.local) / all) / 10 : null;
}

/**
 * A table's head and body. Each cell carries its label, which a narrow screen shows beside it.
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {(row: Row) => string} keyOf
 * @returns {View[]}
 */
export function table(columns, rows, keyOf) {
  const heads = columns.map(({ label, style = "" }) => ({
    tag: "th",
    attributes: { class: style },
    content: label,
  }));
  const body = rows.map((row) => ({
    tag: "tr",
    key: keyOf(row),
    content: columns.map(({ label, style = "", show, isTrouble }) => ({
      tag: "td",
      attributes: { class: style + (isTrouble?.(row) ? " trouble" : ""), "data-label": label },
      content: show(row),
    })),
  }));
  return rows.length
    ? [
        { tag: "thead", content: [{ tag: "tr", content: heads }] },
        { tag: "tbody", content: body },
      ]
    : [];
}
