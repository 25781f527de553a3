// The booking page's HTML.

/** @typedef {{id: number, name: string, free_rooms: number}} Inn */
/** @typedef {{guest: string, name: string}} Stay */
/** @typedef {{snapshot: string?, source: string?}} Label */

/** @param {string} text */
function escaped(text) {
  return text.replace(/[&<>"']/g, (character) => `&#${character.charCodeAt(0)};`);
}

/** @param {Inn} inn */
function innRow({ id, name, free_rooms: free }) {
  return `<tr><td>${escaped(name)}</td><td class="free">${free}</td>
    <td><button name="inn" value="${id}" ${free ? '' : 'disabled'}>Book</button></td></tr>`;
}

/**
 * @param {{inns: Inn[], stays: Stay[], label: Label, stayId: string}} content
 * @returns {string}
 */
export function page({ inns, stays, label, stayId }) {
  const items = stays.map(({ guest, name }) => `<li>${escaped(guest)} at ${escaped(name)}</li>`);
  return framed(`<form method="post">
  <input type="hidden" name="stay" value="${stayId}">
  <!-- Enter presses a form's first button, which must not be an inn's. -->
  <button disabled hidden></button>
  <label>Guest's name <input name="guest" required maxlength="80"></label>
  <table><tr><th>Tonight</th><th>Rooms free</th><th></th></tr>${inns.map(innRow).join('')}</table>
</form>
<h2>Your bookings</h2>
${items.length ? `<ul id="stays">${items.join('')}</ul>` : '<p>None yet.</p>'}
<footer>Snapshot <span id="snapshot">${label.snapshot ?? ''}</span>, answered by: ${label.source ?? 'postgres'}</footer>`);
}

/**
 * @param {string} message
 * @param {URLSearchParams} [form] a booking to offer to send again, as it was
 * @returns {string}
 */
export function notice(message, form) {
  const fields = ['stay', 'inn', 'guest'].map(
    (name) => `<input type="hidden" name="${name}" value="${escaped(form?.get(name) ?? '')}">`,
  );
  const again = `<form method="post" action="/">${fields.join('')}<button>Try again</button></form>`;
  return framed(`<p role="alert">${escaped(message)}</p>
${form ? again : ''}
<p><a href="/">Back to the inns</a></p>`);
}

/** @param {string} body */
function framed(body) {
  return `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>Fernway</title>
<style>
  :root { color-scheme: light dark; font: 1rem/1.5 system-ui, sans-serif }
  body { max-width: 34rem; margin: 3rem auto; padding: 0 1rem }
  table { width: 100%; margin-top: 1rem; border-collapse: collapse }
  th, td { padding: .5rem 0; text-align: left; border-bottom: 1px solid #8884 }
  input, button { font: inherit }
  footer { margin-top: 2rem; font-size: .85rem; opacity: .75 }
</style>
<h1>Fernway</h1>
${body}
</html>`;
}
