# Any home certificate could join, and a replaced node displaced its successor

**How it showed.** A node whose name had been taken out of every `db` setting joined the mirror again, which 0.2.0 refused. Caches would then have sent it logins and writes.
And when a replaced machine started again, its connections took the place of its successor's. One of the two took no part, and `status` showed nothing.

**The cause.** Both came with [finding home nodes by asking](finding-home-nodes.md). The fixed list had done three jobs, and we replaced only that of saying where nodes are. It had also said who may be one, and had tied each name to one machine.

**The fix.** That entry describes both. `HomeMembersTest` failed on real processes without the first, and `DiskMirrorTest` without the second.
