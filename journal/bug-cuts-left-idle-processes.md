# Each short cut from PostgreSQL left an idle process there

**Found by** a tester of the core, whose record counted 73 of home's processes against a bound of 71.

**How it showed.** A home node's packets to and from PostgreSQL are dropped for 6 s. Afterwards one more idle process stays in PostgreSQL, though home has closed its socket. That happened after 8 cuts of 8, and they were still there 100 s later. They add up against `max_connections`.

**Cause.** The close was lost in the cut. The pool's connections ask PostgreSQL for keepalives, but home's own had only `tcp_user_timeout`, which does nothing while nothing is sent. So the process waited for the kernel's default of two hours.

**Fix.** Every `Link` asks for the keepalives that the pool has. After three cuts, the tester's script found no process without a socket.

**Cost.** A cut of over 8 s now ends home's idle connections too, and home dials them again.

**Test.** `ServerSettingsTest.anIdleProcessOfOursFindsOutWithinTenSecondsThatItsSocketIsGone` checks the settings that the process really has. It drops no packets, since the suite does not run as root.
