// @ts-check
// What each site's clients have waited for, by cause and by statement.
import { duration, number, table, withCode } from "./cells.js";

/** @import {Column, SiteWaits, StatementWait, View, Wait} from "./cells.js" */

/**
 * @param {string} label
 * @param {(wait: Wait) => string} figure
 * @returns {Column<Wait>}
 */
function figureColumn(label, figure) {
  return { label, style: "number", show: (wait) => (wait.is_partial ? "≥ " : "") + figure(wait) };
}

const FIGURES = [
  figureColumn("Waited", (wait) => duration(wait.waited_ms)),
  figureColumn("Share", (wait) => number(100 * wait.share, "%")),
  figureColumn("Round trips", (wait) => number(Math.round(wait.round_trips))),
];

/** @type {Column<Wait>[]} */
const CAUSE_COLUMNS = [
  {
    label: "Cause, and what would remove it",
    style: "name prose",
    show: ({ cause, remedy }) => [
      { tag: "div", content: cause },
      { tag: "p", content: withCode(remedy) },
    ],
  },
  ...FIGURES,
];

/** @type {Column<StatementWait>[]} */
const STATEMENT_COLUMNS = [
  {
    label: "Statement",
    style: "name prose",
    show: ({ sql, cause, why_not_local: why }) => [
      { tag: "code", content: sql },
      { tag: "p", content: `Main cause: ${cause}.` + (why && ` Why it leaves: ${why}`) },
    ],
  },
  ...FIGURES,
];

/** The sites that have been opened, and that the reader may close. @type {Set<string>} */
const opened = new Set();

/**
 * A site is opened when it first has the longest wait.
 * @param {SiteWaits} waits
 * @param {number} rank
 * @returns {View}
 */
export function waitsOf({ site, waited_ms: millis, round_trips: trips, causes, statements }, rank) {
  const startsOpen = rank === 0 && !opened.has(site);
  if (startsOpen) {
    opened.add(site);
  }
  return {
    tag: "details",
    key: site,
    attributes: startsOpen ? { open: "" } : {},
    content: [
      {
        tag: "summary",
        content: `${site}: ${duration(millis)}, with ${number(Math.round(trips))} round trips`,
      },
      { tag: "table", content: table(CAUSE_COLUMNS, causes, (wait) => wait.cause) },
      { tag: "table", content: table(STATEMENT_COLUMNS, statements, (wait) => wait.sql) },
    ],
  };
}
