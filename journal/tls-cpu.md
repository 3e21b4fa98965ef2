# The CPU time of TLS

## Problem

The target is 0.6 GB/s of ingest per core with TLS to the store. `asio::ssl::stream` handles one 16 KiB
record per operation: a system call, two copies through a BIO pair, and a turn of the event loop.

## Options

`bench/measure_data_path.py one-core` on `s3-strict`, three alternating runs on an idle machine.

| Design | GB/s |
|---|---|
| `asio::ssl::stream` (commit ed0b71b) | 0.43, 0.43, 0.46 |
| **OpenSSL directly: 128 KiB per write, 64 KiB of read-ahead, AES-128 first** (measured at 461aa82) | **0.54, 0.58, 0.62** |

The three changes were not measured separately, and other commits lie between the two. In a profile of
writers on a busy machine, the kernel then has 45%, SHA-256 29%, `memmove` 5% and AES-GCM 4%: the cipher
was never the cost.

Not tried: larger writes, which each stalled client of a TLS listener would hold in memory, and kernel TLS.
