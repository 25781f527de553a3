# A site read some texts as another version of PostgreSQL does

**Found by** a tester of the operator's tools, who ran each supported version.

| How it showed | Cause | Fix |
|---|---|---|
| On 17 and 18, `E'\v'` was the letter `v`. | That escape is new in 17, and the lexer lacked it. | In front of PostgreSQL a site runs no text with `\v`, since literals are lifted out before the version is at hand. |
| On 15, `s::int` of a stored `1_000` gave 1000, not `22P02`. | The forms that are new in 16 were looked for only in literals and parameters. | A cast looks for them as it runs, and leaves the query to PostgreSQL. |

The first fix also taught the lexer the escape. Another tester showed that this changed the built-in database's stored
defaults and checks, which are kept as text. It says that it is PostgreSQL 15, so the letter is right there, and we took that back.
A third tester then got `E'\vnow'::timestamptz` kept for good on 18, so no answer with that escape is kept either.

Refusing every cast from text on 15 would have been simpler, but policies mostly cast a setting.

**Cost.** A text with `\v` anywhere is not run in a site. On 15, each cast from text to a number or a date scans its
value once more.

**Test.** `ProofTest`, under "What versions read differently", and `ScriptTest` for the built-in database.
