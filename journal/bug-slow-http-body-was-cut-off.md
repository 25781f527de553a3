# The HTTP port cut off a steady upload or download

**Found by** a tester of the clients.

**How it showed.** A client that read a result of 15 MB from `/v1/query` at 60 KB a second got status 200 and part of the body. One that sent 3 MB at 40 KB a second lost its connection after a minute.

**Cause.** The check for idleness counted only a request that was being worked on. A body that was still coming, or still leaving, was none. A response with `Connection: close` had a second limit of one minute.

**Fix.** A body earns a second for each 3 KB: a request for what has come of it, and a response for its whole size while any is unsent. The start of a request counts as activity too. We did not time a response's progress, since Linux wakes a writer only once a third of its buffer of up to 4 MB is free.

**Cost.** A client that stops reading keeps its response in the node for longer, up to six hours for the largest. The bound on all connections' memory still closes it when room is short.

**Tests.** `HttpPortTest.aSteadyUploadMayTakeManyMinutes`, `aTricklingUploadMayNotTakeManyMinutes` and `aDownloadHasTimeInProportionToItsSize`.
