package tidemark.disk;

import tidemark.disk.blocks.Tree;

/** The disk's rows at one timestamp. */
record DiskView(Format.Contents contents, Tree rows) {}
