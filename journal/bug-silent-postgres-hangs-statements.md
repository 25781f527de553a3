# Statements hung when PostgreSQL's machine went silent

## How it showed

A tester of recorded histories dropped every packet to and from PostgreSQL. A write, a read and a `COMMIT` that were sent
just afterwards got no answer. One read that was left to wait got its error after 938 s.

## The cause

The pool's connections relied on keepalives, and Linux sends none while sent data is unacknowledged. Home went on answering
the site's pings, so the site took the statement to be running.

## The fix

`SilenceWatch` asks the kernel about each connection five times a second. It resets one that is retransmitting and has had no
acknowledgement for 4 s, which is when keepalives end an idle one. The session then gets what any lost connection gives.

`TCP_USER_TIMEOUT` would be shorter to write, but Linux applies it to a shut window too, and so to a `COPY` that waits for a lock.
Closing the pool's connections when one of home's own links fails would also end them when only home's role has been shut out.

## What it costs, and what is left

It costs five system calls a second for each connection. It needs Netty's epoll transport, as the keepalives' periods do. If the machine goes
silent while its window is shut, the connection ends only after four unanswered probes, which can take minutes.

## Tests

`SilenceWatchTest` has one server drop all packets, and another stop reading.
