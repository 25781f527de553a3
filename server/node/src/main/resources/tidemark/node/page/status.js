// @ts-check
// Draws /v1/cluster once a second. Everything that it says is put on the page as text, never markup.
"use strict";

/**
 * @typedef {{local: number, forwarded: number, refused: number, commits: number,
 *   database_reads: number}} Traffic
 * @typedef {{name: string, nodes: number, ready_nodes: number, partition_lag_millis: number[],
 *   per_second: Traffic}} Site
 * @typedef {{name: string, site: string, role: string, state: string, heard_millis_ago: number,
 *   lag_millis: number | null, warm_percent: number | null, disk_bytes: number | null,
 *   per_second: Traffic}} NodeState
 * @typedef {{sql: string, reads: number, invalidations: number, invalidated_by: string}} QueryLoad
 * @typedef {{served_by: string, whole_cluster: boolean, sites: Site[], nodes: NodeState[],
 *   queries: QueryLoad[]}} Overview
 * @typedef {{seconds: number, sites: Map<string, Site>}} Moment
 * @typedef {{id: string, leastTop: number, value: (site: Site) => number | null,
 *   chart?: import("uplot")}} Plot
 */

const POLL_MILLIS = 1000;
const MOMENTS_KEPT = 300;
const LEAST_SECONDS_PLOTTED = 30;
const SLOW_MILLIS = 250;
const STUCK_MILLIS = 2000;
const PLOT_HEIGHT = 180;
const COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#8c8c8c"];

/** @type {Moment[]} */
const moments = [];

/** Every site ever seen, so that each keeps its colour. @type {string[]} */
const siteNames = [];

/** @type {Plot[]} */
const plots = [
  { id: "lag", leastTop: 100, value: worstLag },
  { id: "local", leastTop: 100, value: localPercent },
  { id: "forwarded", leastTop: 10, value: (site) => site.per_second.forwarded },
  { id: "refused", leastTop: 10, value: (site) => site.per_second.refused },
];

/** @param {string} id */
function element(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {Site} site */
function worstLag(site) {
  return site.partition_lag_millis.length ? Math.max(...site.partition_lag_millis) : null;
}

/** @param {Traffic} traffic */
function reads(traffic) {
  return traffic.local + traffic.forwarded + traffic.refused;
}

/** @param {Site} site */
function localPercent({ per_second: traffic }) {
  return reads(traffic) ? Math.floor((1000 * traffic.local) / reads(traffic)) / 10 : null;
}

/**
 * @param {string | Node} content
 * @param {string} [className]
 */
function cell(content, className = "") {
  const td = document.createElement("td");
  td.className = className;
  td.append(content);
  return td;
}

/**
 * @param {number | null} value
 * @param {string} [unit]
 * @param {boolean} [isTrouble]
 */
function numberCell(value, unit = "", isTrouble = false) {
  const text = value === null ? "–" : value.toLocaleString("en") + unit;
  return cell(text, isTrouble ? "number trouble" : "number");
}

/** @param {number | null} millis */
function lagCell(millis) {
  return numberCell(millis, " ms", (millis ?? 0) >= STUCK_MILLIS);
}

/** @param {Traffic} traffic */
function slowPathCells({ forwarded, refused }) {
  return [numberCell(forwarded), numberCell(refused, "", refused > 0)];
}

/**
 * @param {string} id
 * @param {HTMLElement[][]} rows
 */
function fillTable(id, rows) {
  element(id).replaceChildren(
    ...rows.map((cells) => {
      const tr = document.createElement("tr");
      tr.append(...cells);
      return tr;
    }),
  );
}

/** @param {number[]} lags */
function partitionStrip(lags) {
  if (!lags.length) {
    return "no word of the log";
  }
  const strip = document.createElement("div");
  strip.className = "partitions";
  lags.forEach((millis, partition) => {
    const square = strip.appendChild(document.createElement("span"));
    square.dataset.lag = millis < SLOW_MILLIS ? "good" : millis < STUCK_MILLIS ? "slow" : "stuck";
    square.title = `partition ${partition}: ${millis} ms`;
  });
  return strip;
}

/** @param {Site} site */
function siteRow(site) {
  const isShort = site.ready_nodes < site.nodes;
  return [
    cell(site.name),
    cell(partitionStrip(site.partition_lag_millis)),
    numberCell(site.ready_nodes, ` of ${site.nodes}`, isShort),
    lagCell(worstLag(site)),
    numberCell(reads(site.per_second)),
    numberCell(localPercent(site), "%"),
    ...slowPathCells(site.per_second),
  ];
}

/** @param {QueryLoad} query */
function queryRow(query) {
  return [
    cell(query.sql, "sql"),
    numberCell(query.reads),
    numberCell(query.invalidations),
    cell(query.invalidated_by, "sql"),
  ];
}

/** @param {NodeState} node */
function isWell(node) {
  return node.state === "ready";
}

/** @param {NodeState} node */
function nodeRow(node) {
  const silence = ` for ${Math.round(node.heard_millis_ago / 1000)} s`;
  return [
    cell(node.name),
    cell(node.site),
    cell(node.role),
    cell(node.state + (node.state === "silent" ? silence : ""), isWell(node) ? "" : "trouble"),
    lagCell(node.lag_millis),
    numberCell(node.warm_percent, "%"),
    numberCell(node.disk_bytes === null ? null : Math.round(node.disk_bytes / 2 ** 20), " MB"),
    numberCell(node.per_second.local),
    ...slowPathCells(node.per_second),
  ];
}

/** @param {Plot} plot */
function plotSize(plot) {
  return { width: element(plot.id).clientWidth, height: PLOT_HEIGHT };
}

/**
 * @param {Plot} plot
 * @returns {import("uplot").Options}
 */
function plotOptions(plot) {
  const lines = { stroke: "#8884", width: 1 };
  const axis = { stroke: "#7b8896", grid: lines, ticks: lines };
  return {
    ...plotSize(plot),
    axes: [{ ...axis, space: 80, size: 30, values: "{HH}:{mm}:{ss}" }, { ...axis, size: 60 }],
    cursor: { drag: { x: false, y: false } },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - LEAST_SECONDS_PLOTTED), last] },
      y: { range: (_, __, most) => [0, 1.05 * Math.max(plot.leastTop, most ?? 0)] },
    },
    series: [
      { label: "time", value: "{HH}:{mm}:{ss}" },
      ...siteNames.map((label, i) => ({
        label,
        stroke: COLOURS[i % COLOURS.length],
        width: 2,
        points: { show: false },
      })),
    ],
  };
}

/** @param {Plot} plot */
function draw(plot) {
  /** @type {import("uplot").AlignedData} */
  const data = [
    moments.map((moment) => moment.seconds),
    ...siteNames.map((name) =>
      moments.map(({ sites }) => {
        const site = sites.get(name);
        return site ? plot.value(site) : null;
      }),
    ),
  ];
  if (plot.chart?.series.length === data.length) {
    plot.chart.setData(data);
    plot.chart.setSize(plotSize(plot));
  } else {
    plot.chart?.destroy();
    plot.chart = new uPlot(plotOptions(plot), data, element(plot.id));
  }
}

/** @param {Site[]} sites */
function plotMoment(sites) {
  siteNames.push(...sites.map((site) => site.name).filter((name) => !siteNames.includes(name)));
  const heard = sites.filter((site) => site.partition_lag_millis.length);
  moments.push({ seconds: Date.now() / 1000, sites: new Map(heard.map((s) => [s.name, s])) });
  moments.splice(0, moments.length - MOMENTS_KEPT);
  plots.forEach(draw);
}

/** @param {Overview} overview */
function summary({ served_by: servedBy, nodes }) {
  const leader = nodes.find((node) => node.role === "leader" && node.state !== "silent");
  const parts = [`Seen from ${servedBy}`];
  if (leader) {
    const databaseReads = nodes.reduce((sum, node) => sum + node.per_second.database_reads, 0);
    parts.push(`${leader.name} leads`);
    parts.push(`${leader.per_second.commits.toLocaleString("en")} commits/s`);
    parts.push(`${databaseReads.toLocaleString("en")} database reads/s`);
  }
  return parts.join(" · ");
}

/** @param {string} text */
function warn(text) {
  element("warning").textContent = text;
  element("warning").hidden = !text;
}

/** @param {Overview} overview */
function show(overview) {
  const { sites, queries, nodes } = overview;
  element("summary").textContent = summary(overview);
  warn(overview.whole_cluster ? "" : "This node reaches no leading replica, so others are missing.");
  fillTable("sites", sites.map(siteRow));
  fillTable("queries", queries.length ? queries.map(queryRow) : [[cell("No reads just now.")]]);
  fillTable("nodes", [...nodes.filter((n) => !isWell(n)), ...nodes.filter(isWell)].map(nodeRow));
  plotMoment(sites);
}

async function poll() {
  try {
    // A relative address would inherit a password in the page's own, which fetch refuses.
    const address = location.origin + location.pathname + "v1/cluster";
    const response = await fetch(address, { signal: AbortSignal.timeout(5 * POLL_MILLIS) });
    if (!response.ok) {
      throw new Error(`HTTP ${response.status}`);
    }
    show(await response.json());
  } catch (error) {
    warn(`This node is not answering (${error}). The figures are from before.`);
    plotMoment([]);
  }
  setTimeout(poll, POLL_MILLIS);
}

poll();
