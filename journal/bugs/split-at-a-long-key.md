# A split at a long key spoiled every later backup

**Found by** three independent tests, of backups, of operations and of input, each by a model.

## How it showed

After `range split` at a legal key of 4,085 to 4,096 bytes, no backup could be restored, though `restore --check` called it whole.
After a split at 5,000 bytes, every scan across the boundary failed too. Ranges never merge, so both were for good.

## Cause

The directory files a range under its end, so a boundary has 12 bytes less room than a key. `init` and the allocator knew that, and
`range split` did not. A restore goes through `init`'s checks, which `--check` never ran. A scan stops at a range's end and returns it
as its resume key, which the next request was refused for.

## Fix

- `Store.Split`, which every split passes, refuses the key before it proposes anything. The check is not in `Descriptor.Split`,
  because released logs may hold such a split and must replay as they did.
- A restore leaves overlong boundaries out, so two pieces share a range.
- A resume key is the nearest legal bound with the same keys on each side. Cutting the boundary short is right only in reverse:
  going forward, the short key belongs to the range just read, and the scan would never end.
- The holder no longer tries for ever to publish an entry that cannot fit. Lookups of that range ask the replicas, as they did.
- `Verify` runs all of `init`'s checks that need no nodes.

No cost was measured. A backup with more than 2,000,000 ranges, or 256 MiB of boundaries, still cannot be restored, and `--check` now says so.

## Test

`TestABackupWithOverlongBoundariesIsRestored` and `TestTheCheckRefusesABackupThatNoClusterCanBeMadeFrom` in `internal/ops/backup`, and
`TestAScanResumesPastABoundaryLongerThanAnyKey` in `internal/rules/batch`. Five processes of 6117f8f were also split at both lengths and
then upgraded. Scans both ways, a delete, a scrub, a backup and its restore all worked.
