# Things that look like holes

Each was on a list of known bugs. We held it against what the manual promises, and against what is open by default. This is from reading, and nothing was run for it.

| What | Verdict | Why |
|---|---|---|
| The forward port asks for no password. | No bug | It is off by default, and leads only to the address in `--app`. It carries the requests that the site's balancer takes from the public, and the application judges them. A password would have to be known to that balancer, and so guards nothing that it admits. The port does let one pass by the balancer's own rules, as the application's port at home does, so only the balancer should reach it. |
| With `login_staleness`, a session may read under a role's old defaults. | No bug | It is off by default, and at most 2 s, which is the bound for any read and any `REVOKE`. A direct session that had logged in 2 s earlier would keep those defaults for life. This one ends before it writes. |
| A withdrawn login keeps its sessions for up to 10 s, and a `REVOKE` takes up to 2 s. | No bug | PostgreSQL never ends a session for a changed password or `NOLOGIN`, so that is stricter. A `REVOKE` is a write, and holds at once with its token. The rows that a site shows meanwhile are from a time when the role could read them. |
| `CONNECTION LIMIT` counts the pool's connections, and PostgreSQL sees only home's address. | A difference that any pool has | The limit still bounds the server's processes. A rule of `pg_hba.conf` that admits home admits whoever reaches a cache, so a limit by address belongs in front of the caches. Nodes with certificates refuse a role that needs no password. |
| `--stateless` is taken on trust. | No bug | It is empty by default, and then code that home cannot read pins its session. The flag is the operator's word on just the code that cannot be checked. |

A [lost key](bug-lost-key-kept-its-connections.md) and [the chart's keys](bug-chart-shared-home-keys.md) were bugs.
