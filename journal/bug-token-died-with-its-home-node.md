# A good token got `22023` if its home node died between two failovers

**Found by** the simulator, in seeds 505, 1383 and 5298 of 10,000 on `ec476339`. It was a known issue, and we then showed it on a real cluster.

**How it showed.** A standby was promoted and took writes while the mirror waited for a new slot there. The home node was killed, and that server was replaced by one with a shorter log. A read that handed in a token from the second server then got
"the token is ahead of PostgreSQL's log".

**Cause.** [Only the node that had foreseen a token knew of it](bug-foreseen-token-outlived-its-server.md), so no other padded the third server's log. That entry says that the survivors cannot tell such a token from one that was made up.
It overlooked the cache that was given it.

**Fix.** A cache remembers the highest token that home has given any of its sessions, and its pings carry that to every home node. A node hears a ping before any of that cache's statements. It counts the token with those that it has foreseen itself,
and pads the next server's log as before. Tokens that clients hand in are not counted, so nobody can make PostgreSQL write WAL by altering one.

| Other option | Against it |
|---|---|
| The cache does not ask about a token that home has given it | The log stays short, so a later write gets a lower token, and an open snapshot seems to cover it. |
| The cache vouches for the token with each statement, and home pads and asks again | Two more fields and a retry in both places that check a token. A session's own token is never checked, so its log would stay short. |

**Cost.** Nine bytes in each ping.

**What is left.** The token still gets `22023` if the third server lacks over 16 MB, or if the home node makes its first token there without having heard from the cache, as when that has died too.
`TokenMakingTest.aForeseenTokenOutlastsItsServerAndItsHomeNode` shows the latter, and is still expected to fail.

**Tests.** `TwoFailoversTest`, which was seen to get `22023` before, `TokenMakingTest.aTokenThatACacheRemembersOutlastsItsServerAndItsHomeNode` and `TunnelTest.aReplicaThatStartsAgainHearsOfTheHighestTokenFirst`.
