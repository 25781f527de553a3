# A cache's key opens more than the manual said

The manual said that a node's key gives access to all mirrored data. This is what reading each of home's services showed.

| With a cache's key alone | |
|---|---|
| The log, blocks and reads of the mirror | All of it, whatever the grants. A cache needs that to serve any role. |
| Writes to the mirror | Refused with `25006`. The built-in database takes them. |
| Raft's port | Refused, by the certificate's name and role. |
| SCRAM verifiers | Any that home may read. That is now the operator's choice. |
| Statements as a role with SCRAM or MD5 | None. A connection is lent only to a login with the same password. |
| Statements as a role whose password PostgreSQL takes in clear | **Any, once that role had logged in somewhere.** Now none. |

## The cause of the last

Such logins share connections whatever their tokens, and home took the node's word that the token was once good.

## The fix

When PostgreSQL takes a password in clear, home signs the login with its own key and gives the site that **ticket**, with its certificate. The site shows it whenever the session wants a connection. A connection that
another token opened, and a seat in another token's convoy, go only to a login whose ticket was signed by one of the home nodes. Any other gets `28000`. Each home node checks a login's ticket once.

| Other way | Against it |
|---|---|
| Have home remember the tokens that PostgreSQL has taken | A new home has seen none, so each restart or change of leader would end every session whose token has expired, which [was a bug itself](bug-expired-tokens-starve-sessions.md). |
| Trust the nodes only just after a start | A thief would merely wait for one. |
| A keyed hash under a secret of the home nodes' | They share none that a cache lacks, except perhaps PostgreSQL's password, which each ticket would then let a cache guess at. |

**Cost.** One signature for each try of such a login, and a certificate's worth of bytes more with each of its trips. A ticket is void once its signer is no longer among the home nodes, and a session whose token has expired then has to log in again.
A cache that is broken into still sees the tokens of its own clients, and can use those as they could.

**Tests.** `PoolTest.onlyATicketOfAHomeNodesGetsAConnectionThatAnotherTokenOpened`, and on a node with certificates `StrictLoginsTest.aSessionWhoseTokenHasExpiredSharesTheConnectionsOfANewerOne`.

## Asking for the password

A failed SCRAM proof fell back to asking for the password. That was [fixed later](bug-wrong-proof-asked-for-the-password.md).
