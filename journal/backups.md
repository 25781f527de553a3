# Who writes a backup, and how new it is

## The problem

The command sent a path, and the replica wrote the copy there. Under the shipped unit the replica has
a /tmp of its own, so a backup to /tmp reported success and vanished. The files had the service's
umask, so anyone could read them. And a replica that was cut off copied what it had, with exit 0.

## Who writes

Refusing /tmp would mend one path, and leave containers, `ProtectHome` and mounts that the service
does not see. So the command writes. It could read the checkpoint straight from the data folder, but
then a killed command leaves hard links that hold disk space until someone notices. The files go over
the control socket instead, and the checkpoint lives as long as that connection. A reader that stops
is dropped after ten minutes. The command checks each file's name, since it often runs as root and
the replica does not.

## How new

Readiness is not enough: it allows two seconds, and a leader that has been deposed does not know at
once. The replica runs a read that allows no staleness, which makes the leader commit a batch, and
waits until it has applied that. This works on followers, where backups belong. The timestamp is
checked again in the checkpoint itself, because RocksDB has no log of its own and goes back when it
is reopened after a failed write.

There is no flag for an old backup. With no leader, stop the replica and copy its folder.

## Rights

Java cannot set the umask, and RocksDB and Ratis make their own files. So the folders that hold rows
are closed to others in code, which also covers those of 0.1.0, and the launcher and units set the
umask for the rest, such as crash reports. A data folder that the operator made keeps its own mode:
it might be shared, and changing that is not ours to do.
