# Settings that change while a node runs

## The problem

SIGHUP stopped a node. After a rotation of home's password, the open connections went on, so nothing showed until the leader was restarted. The next leader still had the old password, and reads were down for 9 s in our run.

## The password

Taking it up only at SIGHUP leaves a gap whichever comes first, the signal or `ALTER ROLE`, and a secrets manager may send no signal at all. So a node uses a password for as long as PostgreSQL takes it, and reads its file again at each refusal.
It also keeps the one before, because a standby that lags still wants that, and a standby that refuses home stops the service. In the same trial no statement then failed.

## The rest

A reload parses the original command line again, so flags, the environment and the file rank as at a start, and the same checks refuse a bad file. Any option that differs and is not known to be live is named, so a new option needs no entry in a list.

A new `include` or `exclude` could have been applied by connecting again, but that would restart every copy under way. The catalog's reader takes it as a change of the catalog instead.

The JVM installs no handler for a signal that is ignored, as under `nohup`, so the node first resets it.
