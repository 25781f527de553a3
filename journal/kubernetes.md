# An image and a chart, with no container engine

| the image by | |
|---|---|
| A Dockerfile | It needs a daemon, or a builder with one's rights. |
| Our own tar of layers | It would have to pull a base from any registry, with any login. |
| **Jib** | Chosen. It has a POM of its own, so the image holds the archive's files and launcher, and not Jib's layout of classes. |

There is no default base. Sites order text by their own C library's locales, so the right one is whatever PostgreSQL's machine has.

The chart is one for both roles, since they differ only in their flags and disks. Home nodes need lasting names, so they are a StatefulSet. A pod's template cannot choose a Secret by its ordinal, so each home pod mounts the keys of all three.
Kubernetes's variables for Services are turned off, because a Service named `tidemark-sql` would set `TIDEMARK_SQL_PORT`.

Certificates from another authority needed no code: a node's name is the common name, and its role the organizational unit. `CredentialsTest` now shows that with OpenSSL's, through an intermediate.

JSON logs are Logback's own encoder.
