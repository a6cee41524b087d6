// Package version says which formats and features a cluster may use.
//
// A cluster has one version, which only rises. While it is lower than Latest, nodes of
// that version's release may be members, so everything that a node stores or sends must be
// what that release understands. Code that is about to use something newer asks a Gate.
//
// The gates of different nodes open at different moments. So a gate decides only what a
// node proposes or sends, and never how it decodes or applies what it receives. Once any
// node's gate allows a feature, every member runs a program that has that feature.
package version

import "fmt"

// Release is the number of this program's release.
const Release = "0.5"

// Cluster is a cluster's version. Release 0.N introduced version N.
type Cluster uint32

const (
	// V2 is the version of release 0.2, and of a cluster that has stored none.
	V2 Cluster = 2
	// V3 is that of release 0.3. This program migrates the data of both, and talks to neither.
	V3 Cluster = 3
	// V4 is what release 0.4 speaks once the upgrade to it is final.
	V4 Cluster = 4
	// V5 is what release 0.5 speaks once the upgrade to it is final.
	V5 Cluster = 5

	// Oldest and Latest bound the versions at which this program can be a member.
	Oldest = V4
	Latest = V5
)

// Release returns the number of the release that introduced v.
func (v Cluster) Release() string { return fmt.Sprintf("0.%d", v) }

// Feature is something that the nodes of an earlier release would not understand.
type Feature int

const (
	// unset is the zero Feature. It is allowed last, so a Feature that was never set opens nothing early.
	unset Feature = iota
	// MeasuredTrips lets nodes store the round trips of a region that came after init, and place replicas by them.
	MeasuredTrips
	// Editions lets frames say how much their sender has read of the system ranges, in place of polls.
	Editions
	// LedgerOps lets leaseholders evaluate the ledger's calls, and store a key's writer with it.
	LedgerOps
	// Books lets entries have effective dates and leave the cluster, accounts have rules, and ranges keep the terms of the ledger's books.
	Books
	// ShortTimeouts lets a busy node ask for timeouts and promises of under 250 ms.
	ShortTimeouts
	// WholeGroups lets the surviving keys of a partly lost key group be taken out.
	WholeGroups
	// Tails lets nodes tell each other how promptly they work, and that they are only in arrears.
	Tails
	// FencedCommits lets a leader log its acquisition while the last holder may still be serving, and lead a split's right half with no election.
	FencedCommits
	// Residency lets nodes name their zones, and policies confine keys to their regions.
	Residency
	// Merges lets ranges merge, and say which of their boundaries may go.
	Merges
)

var features = [...]struct {
	name  string
	least Cluster
}{
	unset:         {"an unnamed feature", Latest},
	MeasuredTrips: {"measured round trips", V5},
	Editions:      {"editions in frames", V5},
	LedgerOps:     {"the ledger's own operations", V5},
	Books:         {"effective dates, retention, the books' settings and accounts' rules", V5},
	ShortTimeouts: {"short timeouts", V5},
	WholeGroups:   {"saving the survivors of a key group", V5},
	Merges:        {"merging ranges", V5},
	Tails:         {"nodes' reports of their tails", V5},
	FencedCommits: {"fenced commits", V5},
	Residency:     {"zones, and keeping keys only in their regions", V5},
}

func (f Feature) String() string { return features[f].name }

// Least returns the lowest version of a cluster that may use f.
func (f Feature) Least() Cluster { return features[f].least }

// TooEarlyError means that a feature was asked for before the upgrade that brings it was
// finalized. The attempt had no effect.
type TooEarlyError struct {
	Feature Feature
	// Active is the cluster's version, as far as the node knew.
	Active Cluster
}

func (e *TooEarlyError) Error() string {
	return fmt.Sprintf("the cluster is at version %d, and needs version %d for %v: run release %s on every node, and then `leasekeeper upgrade finalize`",
		e.Active, e.Feature.Least(), e.Feature, e.Feature.Least().Release())
}
