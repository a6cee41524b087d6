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
	// V1 is what release 0.1 speaks. This program reads its data, and does not talk to it.
	V1 Cluster = 1
	// V2 is what release 0.2 speaks. A cluster that has stored no version is at V2.
	V2 Cluster = 2
	// V3 is what release 0.3 speaks once the upgrade to it is final.
	V3 Cluster = 3
	// V4 is what release 0.4 speaks once the upgrade to it is final.
	V4 Cluster = 4
	// V5 is what release 0.5 speaks once the upgrade to it is final.
	V5 Cluster = 5

	// Oldest and Latest bound the versions at which this program can be a member.
	Oldest = V2
	Latest = V5
)

// Release returns the number of the release that introduced v.
func (v Cluster) Release() string { return fmt.Sprintf("0.%d", v) }

// Feature is something that the nodes of an earlier release would not understand.
type Feature int

const (
	// IncarnationProofs lets a range's log record which run of a node each replica belongs to.
	IncarnationProofs Feature = iota
	// RecoveryEpochs numbers the histories that recovering a range creates.
	RecoveryEpochs
	// LostKeys marks the keys that a recovery or a partial restore could not bring back.
	LostKeys
	// CertificateRevocation shuts a certificate out on every node.
	CertificateRevocation
	// AuditCopies has other nodes keep copies of a node's audit records.
	AuditCopies
	// StampsNameMachines trusts a read's stamp to be from another machine only if it says so.
	StampsNameMachines
	// DuplexFrames lets a node send frames on a connection that its peer has dialled.
	DuplexFrames
	// Successions lets nodes tell each other their capacity, and holders name their heirs in the log.
	Successions
	// RelayedEntries lets followers pass on the last entries of a leader that seems to have failed.
	RelayedEntries
	// CommitNotices lets a leader mark an append that only tells of a commit, so that it is not acknowledged.
	CommitNotices
	// Transactions logs a timestamp with each write, and lets a write span key groups.
	Transactions
	// Feeds logs a timestamp with each renewal and acquisition, and lets clients follow changes.
	Feeds
	// SplitsAmongBracedIDs lets a range split between a ledger's archived IDs that are the same up to a '}'.
	SplitsAmongBracedIDs
	// SuppliedEntries lets replicas that have no leader fetch each other's entries.
	SuppliedEntries
	// FinalizingClaims counts a voter that has no name only if its incarnation took part in finalizing.
	FinalizingClaims
	// EpochsWithVotes has a voter tell a candidate the highest recovery epoch that it knows of.
	EpochsWithVotes
	// ProvedRevocations has the reboot marker show that a node's saved list of revoked keys has not gone back.
	ProvedRevocations
	// Redating records when a lease was extended, if its expiration is from clocks that were ahead.
	Redating
	// RefillsRefuseIDs lets a range that gets lost keys back from a backup refuse that backup's request IDs.
	RefillsRefuseIDs
	// WritesInOrder logs every write of a Txn of etcd's in its order, where a feed of 0.3 expects each key once.
	WritesInOrder
	// DeclinedLeases lets a follower tell its leader that it could not take the lease over.
	DeclinedLeases
)

var features = [...]struct {
	name  string
	least Cluster
}{
	IncarnationProofs:     {"incarnation proofs", V3},
	RecoveryEpochs:        {"recovery epochs", V3},
	LostKeys:              {"marking lost keys", V3},
	CertificateRevocation: {"revoking certificates", V3},
	AuditCopies:           {"copies of audit records", V3},
	StampsNameMachines:    {"stamps that name their machines", V3},
	DuplexFrames:          {"frames in both directions of a connection", V3},
	Successions:           {"naming the heirs of leases", V3},
	RelayedEntries:        {"relaying a failed leader's entries", V3},
	CommitNotices:         {"unacknowledged notices of commits", V3},
	Transactions:          {"transactions", V3},
	Feeds:                 {"feeds of changes", V3},
	SplitsAmongBracedIDs:  {"splitting among archived IDs that have a brace", V3},
	SuppliedEntries:       {"fetching entries without a leader", V4},
	FinalizingClaims:      {"doubting voters that have no name", V4},
	EpochsWithVotes:       {"telling candidates of recovery epochs", V4},
	ProvedRevocations:     {"proving a saved list of revocations", V4},
	Redating:              {"dating a lease afresh", V4},
	RefillsRefuseIDs:      {"refusing the request IDs of a recent backup", V4},
	DeclinedLeases:        {"declining a lease", V4},
	WritesInOrder:         {"logging writes in their order", V4},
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
