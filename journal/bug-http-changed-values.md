# /v1/query changed values on their way in and out

**Found by** a tester of clients.

**How it showed.** The parameter `[]` was stored in a `jsonb` column as `{}`, and `{"a": "cut \ud83d"}` as `{"a": "cut ?"}`. A binary cursor's `true` came back as
`false`, and after `SET client_encoding` text came back spoilt. Writing the test showed one more: `["a"]` was stored in a `text` column as `{"a"}`.

**Cause.** Every JSON array was spelt as an SQL array, whatever type was to read it, and objects skipped the check for half a character. Every value of a result was taken for UTF-8 text.

**Fix.** A request with an array first asks for the types of its parameters. An array is spelt as SQL's only for an array type, and is its JSON text for any other, which
that type takes as sent or refuses. The statement is then prepared with those very types, so a migration between the two steps cannot change what a spelling means. Binary columns are
shown in hexadecimal, and a result that is not UTF-8 is an error.

Options that we did not take:

- Refuse only `[]`. That leaves `text` columns wrong, and breaks `= ANY($1)` with no ids.
- Spell the empty array so that only an array's input takes it. PostgreSQL has no such spelling.
- Spell arrays only for the types that Tidemark knows, and so save asking `pg_type` about the others. We did that first, and a second tester found that `= ANY($1)` had stopped working on enums, `char(n)` and `inet`.
- Refuse a text that sets `client_encoding` by its words. We did that first too. It refused a string with "; set names" in it, and missed a `SET` behind a comment.

**Cost.** A request with an array has one more step, which is a round trip if the site cannot describe the statement, and another for a type that Tidemark does not know. Text in another encoding that happens to be valid UTF-8 is not caught.

**Tests.** `HttpValuesTest.anArrayIsStoredAsItsColumnHasThem`, `aValueThatWouldChangeIsRefused`, `theValuesOfABinaryCursorAreNotReadAsText` and
`textInAnotherEncodingIsAnError`. Each failed before the fix.
