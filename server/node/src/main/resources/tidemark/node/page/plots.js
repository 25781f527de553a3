// @ts-check
// Plots each site's figures over the last five minutes.
import { DASH, localPercent, number } from "./cells.js";
import { element } from "./redraw.js";

/**
 * @typedef {import("./cells.js").Site} Site
 * @typedef {{seconds: number, sites: Map<string, Site>}} Moment
 * @typedef {{id: string, leastTop: number, unit: string,
 *   value: (site: Site) => number | null | undefined, chart?: import("uplot")}} Plot
 */

const MOMENTS_KEPT = 300;
const LEAST_SECONDS_PLOTTED = 30;
const HEIGHT = 160;
const COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#8c8c8c"];

/** @type {Moment[]} */
const moments = [];

/** Every site ever seen, so that each keeps its colour. @type {string[]} */
const siteNames = [];

/** @type {Plot[]} */
const plots = [
  { id: "lag", leastTop: 100, unit: " ms", value: (site) => site.lag?.millis },
  { id: "local", leastTop: 100, unit: "%", value: (site) => localPercent(site.per_second) },
  { id: "forwarded", leastTop: 10, unit: "/s", value: (site) => site.per_second?.forwarded },
  { id: "refused", leastTop: 10, unit: "/s", value: (site) => site.per_second?.refused },
];

/** @param {Plot} plot */
function sizeOf(plot) {
  return { width: element(plot.id).clientWidth, height: HEIGHT };
}

/**
 * A legend gives the value under the pointer, or else the newest.
 * @param {(value: ?number) => string} write
 * @returns {import("uplot").Series.Value}
 */
function legend(write) {
  return (chart, _, series, moment) => write(chart.data[series][moment ?? moments.length - 1] ?? null);
}

/** @param {?number} seconds */
function time(seconds) {
  return seconds === null ? DASH : new Date(seconds * 1000).toLocaleTimeString("en-GB");
}

/**
 * @param {Plot} plot
 * @returns {import("uplot").Options}
 */
function options(plot) {
  const lines = { stroke: "#8884", width: 1 };
  const axis = { stroke: "#7b8896", grid: lines, ticks: lines };
  return {
    ...sizeOf(plot),
    axes: [
      { ...axis, space: 80, size: 30, values: "{HH}:{mm}:{ss}" },
      { ...axis, size: 64 },
    ],
    cursor: { drag: { x: false, y: false } },
    padding: [10, 26, 0, 0],
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - LEAST_SECONDS_PLOTTED), last] },
      y: { range: (_, __, most) => [0, 1.05 * Math.max(plot.leastTop, most ?? 0)] },
    },
    series: [
      { label: "time", value: legend(time) },
      ...siteNames.map((label, i) => ({
        label,
        value: legend((value) => number(value, plot.unit)),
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
        return (site && plot.value(site)) ?? null;
      }),
    ),
  ];
  if (plot.chart?.series.length === data.length) {
    plot.chart.setData(data);
  } else {
    plot.chart?.destroy();
    plot.chart = new window.uPlot(options(plot), data, element(plot.id));
  }
}

/**
 * Adds this moment. A site that is left out gets a gap.
 * @param {Site[]} sites
 */
export function plotMoment(sites) {
  siteNames.push(...sites.map((site) => site.name).filter((name) => !siteNames.includes(name)));
  moments.push({ seconds: Date.now() / 1000, sites: new Map(sites.map((s) => [s.name, s])) });
  moments.splice(0, moments.length - MOMENTS_KEPT);
  plots.forEach(draw);
}

for (const plot of plots) {
  new ResizeObserver(() => plot.chart?.setSize(sizeOf(plot))).observe(element(plot.id));
}
