# /v1/query changed values on their way in and out

**Found by** a tester of clients.

**How it showed.** The parameter `[]` was stored in a `jsonb` column as `{}`, and `{"a": "cut \ud83d"}` as `{"a": "cut ?"}`. A binary cursor's `true` came back as
`false`, and after `SET client_encoding` text came back spoilt. Writing the test showed one more: `["a"]` was stored in a `text` column as `{"a"}`.

**Cause.** Every JSON array was spelt as an SQL array, whatever type was to read it, and objects skipped the check for half a character. Every value of a result was taken for UTF-8 text.

**Fix.** A request with an array first asks for the types of its parameters. An array is spelt as SQL's only for a built-in array type, and is its JSON text for any other, which
that type takes as sent or refuses. The statement is then prepared with those very types, so a migration between the two steps cannot change what a spelling means. Binary columns are
shown in hexadecimal, and a text that sets `client_encoding` is refused before it runs.

Options that we did not take:

- Refuse only `[]`. That leaves `text` columns wrong, and breaks `= ANY($1)` with no ids.
- Spell the empty array so that only an array's input takes it. PostgreSQL has no such spelling.
- Ask `pg_type` whether a user's type is an array. It is a third trip, for arrays of enums alone. They now get `22P02`, and can be sent as a string.

**Cost.** A request with an array has one more step, which is a round trip if the site cannot describe the statement. The encoding is judged by the request's words, so a
function that sets it for the session is not caught.

**Tests.** `HttpValuesTest.anArrayIsStoredAsItsColumnHasThem`, `aValueThatWouldChangeIsRefused`, `theValuesOfABinaryCursorAreNotReadAsText` and
`anotherEncodingIsRefused`. Each failed before the fix.
