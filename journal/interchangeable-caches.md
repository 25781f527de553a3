# Caches that a scheduler starts

## The problem

Each cache needed a name and a certificate of its own, made beforehand. A cache that was stopped for good stayed
missing until an operator forgot it, and its memory was 1 GiB whatever its container allowed.

## One certificate for a site

| option | against it |
|---|---|
| A node asks home for a certificate, with a shared secret | Home would need the authority's key, which today is on no node. |
| One certificate that passes for any cache | Nodes are told apart by name alone, so one site could take over another's connections at home. |
| **One that passes for the names `SITE.LABEL`, in that site** | Chosen. The label may have no dot, or site `eu` could be `eu.west.1`. |

A cache with no name takes one from its address, which no two running nodes share. A random name would have been simpler,
but a container that restarts in place would then leave a missing node behind each time.

## Stopping

SIGTERM means a restart to a named cache, and it stays listed. To an unnamed one it means leaving, since a scheduler does
not bring back the same address. It stops reporting and asks the leader to forget it. Reports take a slower lane than that
request, so the leader ignores its name for 3 s, or a late report would list it again.

## Not done

The default for memory is tested as arithmetic only, and not under a real limit. No container engine was at hand, so
there is no recipe for an image.
