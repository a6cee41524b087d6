# Two dead nodes paged nobody, and an intermediate certificate expired unseen

**Found by** an independent test of operations, by a model.

**How it showed.** With two nodes of five killed and `deploy/alerts.yml` loaded, there were two tickets and no page until a third went. A node whose
certificate came from an intermediate authority reported only its own expiry and the root's.

**Cause.** The only rule that counted nodes waited for half of them. The keyring took the authority's expiry from the last certificate of the chain.

**Fix.** `SeveralNodesDown` pages when two nodes have not answered or served for 2 minutes. The authority's expiry is now the earliest above the node's own
certificate, so the existing alert covers it with no new metric.

**Cost.** In a large cluster the page also fires for two nodes that share no range. There is still no metric for ranges at risk, free bytes or a backup's age.

**Tests.** A case in `deploy/alerts_test.yml`, and `TestAnIntermediateThatExpiresFirstIsReported` in `internal/net/certs`.
