# A nearly full disk deleted the last copies of a range

**Found by** a review of the journal and documents, by a model.

A node of 6117f8f that had set its files aside deleted them within a second of crossing its reserve, and logged only the crossing. It did not ask
whether their ranges had other copies, and a refill alone could take the disk over the reserve.

They are now deleted only once every range is served and none names their node, and the deletion is logged.
`TestSetAsideDataIsDeletedOnlyWhenNoRangeCanNeedIt` in `internal/node` shows it.
