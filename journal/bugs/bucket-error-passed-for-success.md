# A bucket's error passed for success, or for the end of a listing

**Found by** an independent test of buckets, by a model.

**How it showed.** One answer had status 200 and an `<Error>` body. On a page of the log, `restore` took an early time
for the last moment. At a follower's start, the log was numbered from 1 again, below the base's anchor, and the stop said "saved through" the present.
On an upload, `backup` said "made backup" without the object. All exited with 0.

**Cause.** The S3 library looks inside a 200 only when it completes an upload. Any other XML decodes as an empty last page, and a put's body is not read.

**Fix.** The HTTP transport asks each answer for what shows success: `IsTruncated` in a listing, an ID for a new upload, an ETag and no body for a put,
the right offset for a download, and an `<Error>` with a 404. Anything else is repeated. To look only for `<Error>` would have been shorter, but a proxy's
page of HTML fails in the same ways, and the test showed that a server which ignores `Range` gave wrong bytes.
Independently, a follower never numbers a segment at or below the latest anchor, and a manifest stays only if a listing then has all its files.

**Test.** `TestABucket/misbehaving_once` gives each of three bad answers to each call in turn. `TestALogNeverGoesOnBelowAnAnchor` and `TestNoManifestStaysWithoutItsFiles`.

**Cost.** A restore from an endpoint that is not S3, and answers 404, now fails only after `--max-wait`.
