# Each home pod of the chart had the keys of all three

**Found by** the chart's author, who left it as a known issue.

**How it showed.** Whoever broke into one pod could pass for every home node.

**Cause.** The nodes were one StatefulSet, whose template cannot choose a Secret by its ordinal.

**Fix.** Each home node is a StatefulSet of one pod, which mounts only its own Secrets.

| Option | Why not |
|---|---|
| Mount one folder with `subPathExpr` | Such a mount never gets a renewed certificate, and the pod's machine still holds every key. |
| A second container that copies the pod's own files | The pod still holds every key. |

**Cost.** Kubernetes does not roll several sets in turn, so they are `OnDelete`, and the operator deletes one pod at a time. Pods, hosts and disks have new names. The nodes and their Secrets keep theirs.

**Test.** `.ci/try-chart` renders the chart with and without an issuer. As before, no API server has seen it.
