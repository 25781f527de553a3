// @ts-check
// Brings the page up to date in place, so that selected text and tooltips outlast each report.

/**
 * What an element should be. One with a key keeps its element when its neighbours change.
 * @typedef {{tag: string, key?: string, attributes?: Record<string, string>,
 *   content: string | View[]}} View
 */

/** @type {WeakMap<Element, string>} */
const keys = new WeakMap();

/** @param {string} id */
export function element(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Text always goes onto the page as text, never as markup.
 * @param {Element} target
 * @param {string | View[]} content
 */
export function redraw(target, content) {
  if (typeof content === "string") {
    redrawText(target, content);
  } else {
    redrawChildren(target, content);
  }
}

/**
 * Replaces only the part that differs, since a selection in the rest then stays.
 * @param {Element} target
 * @param {string} text
 */
function redrawText(target, text) {
  const node = target.firstChild;
  if (!(node instanceof Text)) {
    target.textContent = text;
  } else if (node.data !== text) {
    const old = node.data;
    const shorter = Math.min(old.length, text.length);
    let before = 0;
    while (before < shorter && old[before] === text[before]) {
      before++;
    }
    let after = 0;
    while (before + after < shorter && old.at(-1 - after) === text.at(-1 - after)) {
      after++;
    }
    node.replaceData(before, old.length - before - after, text.slice(before, text.length - after));
  }
}

/**
 * Moving an element would end a selection in it, so they keep their order while there is one.
 * @param {Element} parent
 * @param {View[]} views
 */
function redrawChildren(parent, views) {
  if (parent.firstChild instanceof Text) {
    parent.replaceChildren();
  }
  const unused = new Map([...parent.children].map((child) => [keys.get(child), child]));
  const children = views.map((view, i) => {
    const key = `${view.tag} ${view.key ?? i}`;
    const child = unused.get(key) ?? parent.appendChild(document.createElement(view.tag));
    unused.delete(key);
    keys.set(child, key);
    for (const [name, value] of Object.entries(view.attributes ?? {})) {
      if (child.getAttribute(name) !== value) {
        child.setAttribute(name, value);
      }
    }
    redraw(child, view.content);
    return child;
  });
  unused.forEach((child) => child.remove());
  const selection = getSelection();
  if (!selection || selection.isCollapsed || !selection.containsNode(parent, true)) {
    children.forEach((child, i) => {
      if (parent.children[i] !== child) {
        parent.insertBefore(child, parent.children[i]);
      }
    });
  }
}
