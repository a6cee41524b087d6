# A busy client's reverse scan waited for a route that never came

**Found by** a review of the change that has a busy client wait for its routes. It was never released.

**How it showed.** A reverse scan failed at its timeout with "the request was not sent", every time. It took a busy client, a scan that ends at a range's first key or has no end, and no route for the range before.
A client that is not lazy loads 131,072 routes by itself, so it would have shown only in a larger cluster.

**Cause.** The loader was told the scan's key, and fetched the page that starts there. That page came, so the loader reported no failure, and the request went on waiting.

**Fix.** A request waits only while its own key has no route. It then goes through a node, and learns the route from the answer.

**Test.** `TestABusyClientDoesNotWaitForARouteThatNoPageBrings` in `client`.
