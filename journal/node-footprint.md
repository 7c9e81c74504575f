# Memory and CPU of a node

## Problem

The first run of `consortium.json` used 38.9 GB of the 48 GB limit, at 50 MB per idle node, although
an idle node holds no weights. It took 112 s to start, on a host that other jobs also loaded. An
idle node on `consortium-tiny.json` used 0.97% of a core against a limit of 1%.

## Causes

- glibc raises its mmap threshold after the first large free, and then keeps 8 MB weight buffers in
  the arenas of the compute threads.
- All 600 nodes generated the genesis weights at once, each with about 40 MB of temporaries.
- A published version stayed in the memory cache after it was on disk.
- A node verified the certificate of each neighbor's status: five signatures, five neighbors.

## Changes

One arena, a high trim threshold, and `malloc_trim` once the cache is empty. Only sites that need
the genesis weights for the token generate them, and the others get them like any version. A site
far from the token frees a version once it is stored. A node verifies the newest of its neighbors'
certificates once per 2 s, unless the epoch or a version changed.

These were made together, so their separate gains are not known.

| `consortium.json` | Before | After |
|---|---|---|
| Total memory (PSS) | 38.9 GB | 19.4 GB |
| Idle node (PSS) | 50 MB | 20 MB |
| Idle node CPU | 0.7% | 0.5% |
| Start-up | 112 s | 26 to 31 s |

## Wrong guess

The allocator settings were expected to speed up the codec by avoiding page faults. In isolation
decoding 4 million weights went from 5.1 to 4.9 ms: NumPy already asks for huge pages.
