# Starting nodes quickly

## The problem

`dev` starts 13 JVMs by default, must be ready within 15 s on a large machine, and must also work on
2 cores. The first version, with no data, was ready in 4.8 s on 32 cores and in 53 s when pinned to 2
that other work was also using. So on a small machine the cost is CPU time, summed over the nodes.

## An ahead-of-time cache did not pay

JDK 25 can record the classes that a training run loads and links (`-XX:AOTCacheOutput`). We expected
it to cut a start to a third. One node at a time, until `/healthz` answered, on a busy 32-core
machine, two runs each:

| | cache: wall | cache: CPU | replica: wall | replica: CPU |
|---|---|---|---|---|
| ZGC, as shipped | 1.1 to 1.5 s | 2.4 to 3.2 s | 2.8 to 3.0 s | 6.7 to 7.2 s |
| ZGC with the AOT cache | 0.9 s | 2.1 s | 2.2 to 2.4 s | 5.2 to 5.8 s |
| the serial collector | 1.2 to 1.3 s | 2.6 to 2.9 s | 2.7 to 2.9 s | 6.5 s |
| ZGC, first compiler tier only (one run) | 0.9 s | 1.6 s | 2.2 s | 3.5 s |

The cache saves about a quarter. Making it took 7 s for a cache node and 14 s for a replica, in files
of 31 and 52 MB, and it is good for only one build and one JDK. The first `./tidemark dev` after each
change would pay more than it gains, so there is none.

A log of class loading showed no single cause. In a cache: Logback 0.23 s, picocli 0.18 s, the JDK
0.16 s and Netty 0.3 s. In a replica, Ratis and its gRPC load 3,000 classes.

The optimizing compiler takes up to half of the CPU time. Real nodes need it, so only the tests'
clusters turn it off.

## What we do

- The command line builds only the subcommand that was named.
- The JVM's own metrics and the JSON library load at the first request for them, off the event loop.
- The SQL parser loads on a thread of its own while the node opens its files.
- Caches start after the sample is loaded. At first they started with the database, and `dev` then had
  to scrape each one's watermark, or a read without a token could rightly be answered from before the
  sample. The machine was too busy to show whether this is faster (14.9 s before, 16.8 s after, at
  loads of 58 and 91). It is simpler.

## The heap

A node's heap follows from `--memory`, which may come from a flag, the environment or a file, and must
be known before the JVM starts. The launcher therefore runs a short JVM that prints the options.
Parsing three sources again in shell would have been quicker, and a second copy of the rules. `dev`
calls the same code directly, so its nodes do not pay for this.

## Two failures that did not come again

Once, `dev --db-nodes 3` was not ready after 270 s, and once a killed replica did not start again. We started that cluster
178 times at a low priority, on a machine whose load was between 10 and 110, half of the times with the sample, and each time killed and
started two replicas at random. Every start was ready, the slowest after 34 s, and so was each of the 356 restarts. Neither failure is explained.

## Side by side

A cache's start had grown to 2.5 s before its first packet was answered, and that time counts in every restart. A log of class loading showed a chain: the command line 0.35 s, Logback 0.3 s, Netty's
two native libraries 0.5 s, and Zstandard's bindings 0.15 s in the middle of joining. These now load on threads of their own from the first line of `main`, and so does the parser. On separate machines the first answer came
at about 2.8 s in place of 3.4, in one pair of runs, and later builds took 2.9 to 3.4.

An AOT cache recorded from a real run took 1.3 s off the same start, on a busy machine. It is still good for only one build and one JDK, and so is missing at an upgrade and on a new machine. We did not build it.

The QUIC handshake takes two round trips where one should do: the server sends the first 1,200 bytes of its reply, and the rest only when it hears again. We did not find out why.
