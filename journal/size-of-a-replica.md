# The size of a replica

## The problem

A replica with `--memory 1g` was resident in 5 to 6.8 GB, and nothing told an operator what to allow.

## The rule

Twice the setting, plus 3 GiB. The setting counts once as RocksDB's cache, which also covers its write
buffers, and once more with 2 GiB as the heap. The last GiB is for the JVM and the C library. The limits
on transactions, queries and connections are parts of the heap, so they follow the setting too.

## Measuring it

We loaded 1.2 GB of rows into one replica with a setting of 1 GiB. For 50 s, 32 clients then read 30 MB
results, sorted, scanned and updated with `RETURNING`. The rule allows 5 GiB, and the replica took 5.48.
The JVM accounted for 3.0 GiB and RocksDB's cache for 1, although the JVM was already told to return
freed native memory every 5 s. The rest was in glibc's arenas, of which it allows eight for each core.

| glibc's setting | peak, GiB | statements done, against the default run beside it |
|---|---|---|
| Default | 5.48, 5.47, 5.28 | |
| `MALLOC_MMAP_THRESHOLD_=131072` | 4.83 | not paired |
| `MALLOC_ARENA_MAX=4` | 4.50, 4.55 | 2,535 against 2,918 |
| **`MALLOC_ARENA_MAX=8`** | 4.69 | 2,238 against 2,442 |

We chose eight arenas. A looser rule would not have been a rule, since the excess should grow with the cores.
The pairs ran on a busy machine, one run each, so the 8% in speed may be noise. Both pairs lean the same way,
though. This load misses RocksDB's cache all the time, and so allocates far more than a usual one.
