# A restore on a new machine left a folder that the node could not reach

**Found by** a tester who followed the manual's runbooks.

**How it showed.** Root restored into `/var/lib/tidemark/db-1` and gave that folder to the node's user. The node exited with "no permission to use".

**Cause.** The launcher's `umask 077` also applied to the parents that `restore` made.

**Fix.** Those get mode 755. The data folder itself stays private.

**Cost.** None.

**Test.** The restore in `DevClusterTest` checks both modes.
