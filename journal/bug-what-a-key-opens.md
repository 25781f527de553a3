# A cache's key opens more than the manual said

The manual said that a node's key gives access to all mirrored data. This is what reading each of home's services showed.

| With a cache's key alone | |
|---|---|
| The log, blocks and reads of the mirror | All of it, whatever the grants. A cache needs that to serve any role. |
| Writes to the mirror | Refused with `25006`. The built-in database takes them. |
| Raft's port | Refused, by the certificate's name and role. |
| SCRAM verifiers | Any that home may read. That is now the operator's choice. |
| Statements as a role with SCRAM or MD5 | None. A connection is lent only to a login with the same password. |
| Statements as a role whose password PostgreSQL takes in clear | **Any, once that role has logged in somewhere.** |

The last is still open, and the manual now names it. Such logins share connections whatever their tokens, and home takes the node's word that the token was once good.

Home could remember the tokens that PostgreSQL has taken. But a new home has seen none, so each restart or change of leader would end every session whose token has
expired, which [was a bug itself](bug-expired-tokens-starve-sessions.md). Trusting the nodes only just after a start would merely make a thief wait for one. What would serve is a
ticket that home signs when a token passes and that any other home node can check. The home nodes share no secret for that yet, and it has not been built.
`ExternalLoginsTest.aTokenThatPostgresNeverTookGetsNoConnection` is expected to fail until then.

A failed SCRAM proof still falls back to asking for the password. That gives nothing away: whoever can pose as a cache can ask for the password in any case, and a
client that sets `require_auth` or demands channel binding refuses both.
