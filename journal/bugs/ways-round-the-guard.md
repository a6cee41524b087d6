# Three ways round the guard

Each was found by reading the code, and then shown on five running nodes.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| During an upgrade, one client's request ended three nodes of 0.3 | It added a transaction's step to a put. A node of 0.2 saw only the put, and passed the step on as an unknown field. The holder took it as a node's and logged a command that the cluster's version forbids | No node takes a step from a peer until the upgrade is final | `TestAPeersStepIsRefusedUntilTheUpgradeIsFinal` |
| 25 requests from a restricted client, all refused as invalid, erased every copy of an admin's span delete from the audit log | Their 2,000 deletes each were recorded before the request was checked, and the allowance counted records whatever their size | An invalid request is not recorded as a delete, long records cost more, and three nodes' bursts fit in one file | `TestOnlyADeleteThatCouldRunIsRecorded`, `TestABurstOfDeletesCannotFillAnAuditFile` |
| A restricted client read the revision of a range in which it had no key | A reverse scan of an empty span was judged by its start and routed by its end. A batch with no key goes to the first range | A request needs the right to the place that answers it | `TestARequestThatReachesNoKeyCannotBeSentToAnotherCallersRange` |
