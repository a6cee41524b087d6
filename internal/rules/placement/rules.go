package placement

import (
	"encoding/json"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Rules is what the placement range holds.
type Rules struct {
	// Version rises with each change, from 1.
	Version  uint64
	Table    *Table
	Nearness Nearness
	// Measured has the round trips of the regions that Nearness lacks, as their nodes have found them.
	Measured Nearness `json:",omitzero"`
	Restore  Restore  `json:",omitzero"`
}

// Restore says where a cluster's first data came from. It is kept with the rules
// because every node follows and caches those. It is zero for a cluster made by init.
type Restore struct {
	Backup string
	// Cluster is the one that was backed up. It is empty if a release before 0.4 took part in the restore.
	Cluster string `json:",omitzero"`
	// Unfinished closes the cluster to clients. Once cleared it is never set again.
	Unfinished bool
	// FirstID is the earliest date of a request ID that the restored ranges take.
	FirstID clock.Wall `json:",omitzero"`
	// Revision is where the restored ranges began, and Planned is when. FirstID can be later.
	Revision int64      `json:",omitzero"`
	Planned  clock.Wall `json:",omitzero"`
}

// MarshalJSON encodes the table as its policies.
func (t *Table) MarshalJSON() ([]byte, error) { return json.Marshal(t.Policies()) }

// UnmarshalJSON is the inverse of MarshalJSON, for a table not yet in use.
func (t *Table) UnmarshalJSON(data []byte) error {
	var policies []Policy
	if err := json.Unmarshal(data, &policies); err != nil {
		return err
	}
	decoded, err := NewTable(policies)
	if err == nil {
		*t = *decoded
	}
	return err
}
