# Stores that differ from the emulator

## The form of If-Match

Ceph RGW 16 matches only an unquoted ETag. Always removing the quotes was the first plan, but R2 and RustFS
are reported to refuse that form. An option would make the user find the cause. So a refused PUT is repeated
unquoted until either form has succeeded, which costs one round trip in each start's probe.

## The race of `init`

SeaweedFS 4.18 queues the writers of one key for 2 s each.

| Probe | Result |
|---|---|
| 8 writers on one key | Two races take about 28 s of the timeout of 30 s. |
| 2 writers, then 8 if those were fast | `init` timed out in 3 tests of one run of the system tests. |
| **2 writers on each of 8 keys, together** | 4 s; no timeout in a whole run. |

On a server that has just started, races take 13 s longer, also with boto3.

## 409 in the startup probe

Members that start together probe one key, and `s3-strict` refuses all but one at a time. Retrying would
serialize their starts. A store can give 409 only if it treats the write as conditional, so that counts as
a refusal; `check-store` sends the two conditions one after the other, to see the 412s.

## MinIO closes a connection after a 412

It sends no `Connection: close`. On a loaded machine the next request could be sent before the close
arrived, and `init` logged a reset connection and a throttled store. A raw socket showed the close. The
client now reuses no connection after a 412.
