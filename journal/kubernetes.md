# An image and a chart, with no container engine

| the image by | |
|---|---|
| A Dockerfile | It needs a daemon, or a builder with one's rights. |
| Our own tar of layers | It would have to pull a base from any registry, with any login. |
| **Jib** | Chosen. It has a POM of its own, so the image holds the archive's files and launcher, and not Jib's layout of classes. |

There is no default base. Sites order text by their own C library's locales, so the right one is whatever PostgreSQL's machine has.

The chart is one for both roles, since they differ only in their flags and disks. Home nodes need lasting names, so they were one StatefulSet. A pod's template cannot choose a Secret by its ordinal, so [each now has its own](bug-chart-shared-home-keys.md).
Kubernetes's variables for Services are turned off, because a Service named `tidemark-sql` would set `TIDEMARK_SQL_PORT`.

Certificates from another authority needed no code: a node's name is the common name, and its role the organizational unit. `CredentialsTest` now shows that with OpenSSL's, through an intermediate.

JSON logs are Logback's own encoder.

## What was tried

We had no container engine and no registry. The base was a tar of one machine's Bash and JDK. The image's layers were unpacked, and three home nodes and a cache ran in them, read-only and as the image's user.
Their flags were those that Helm 4.2 renders, and their certificates OpenSSL's, with the chart's subjects. All became ready, a read stayed in the site, and every line of their logs was JSON.
The chart passes `helm lint --strict`. No API server has seen it, nor has cert-manager.

Once `sessions` and `take-out` had been added, we built the image again on an empty base, with the machine's `/usr` and `/etc` mounted in it. A home node and two caches ran there with TLS, read-only and as the image's user.
Both commands worked for the user `tidemark`, and refused the application's role and password. The chart still passes for both roles.
