# A burst of silent connections stopped a home node

**Found by** a tester who strained the limits.

**How it showed.** Under a limit of 1,024 open files, 3,000 clients connected to a home node's SQL port and sent nothing. Its mirror failed, and it exited with "internal error: stopping".

**Cause.** A connection beyond the limit was kept for a second, so that it could be refused once it had spoken, and nothing bounded those. The node's own port had no bound, and the forwarding port ignored the limit on files.
With no file left, the pool then closed a channel that had never been made, which throws.

**Fix.** All listeners share one count, taken as they accept, and each stops accepting at its own level: forwarding first, then SQL and HTTP, and other nodes last. Counting in the handlers would come too late, since accepted connections can queue for a busy loop.
Only a few of the excess wait to be refused. The rest get `53300` at once, so that the kernel's queue keeps moving. The pool takes a lack of files as an unreachable server.

**Cost.** A client that is refused before it has asked for TLS may show a failed negotiation in place of the error's text.

**Test.** `CrampedNodesTest.silentConnectionsLeaveHomeItsOwnFiles`.
