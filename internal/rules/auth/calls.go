package auth

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Class says who may make a call, and how it is recorded.
type Class int

const (
	// Unlisted is the class of every call that is not in the table. Nobody may make one.
	Unlisted Class = iota
	// Open calls reach no keys, so any client may make them.
	Open
	// UsesKeys calls need some right to keys, and each of their requests must pass MaySend or MayFollow.
	UsesKeys
	// SendsRequests calls need some right to keys or to accounts, and each of their requests must pass MaySend.
	SendsRequests
	// ReadsLedger and WritesLedger calls must pass MayUseAccounts.
	ReadsLedger
	WritesLedger
	// BatchesLedger calls carry many of those, and each must pass by itself.
	BatchesLedger
	// The others need an admin. Query calls change nothing and return no user's value.
	Query
	// Command calls are each something that an operator has asked for.
	Command
	// Step calls are those that one command, such as a backup, repeats for each range. They change no data.
	Step
	// WritingStep calls are the steps that do, such as those of a restore.
	WritingStep
)

// calls has every call that a node takes from anything but another node. A new one is refused until it is here.
var calls = tabulate(map[string]map[Class][]string{
	"leasekeeper.v1.KV":   {SendsRequests: {"Do", "Stream", "Locate"}},
	"leasekeeper.v1.Feed": {UsesKeys: {"Follow", "Pull"}},
	"leasekeeper.v1.Ledger": {
		ReadsLedger:   {"Balance", "List", "Lookup", "GetTransfer", "ListHolds", "Statement", "GetAccount", "ListAccounts", "Reconcile", "Feed", "TrialBalance", "TornTransfers", "GetBooks"},
		BatchesLedger: {"Batch", "BatchStream"},
		Query:         {"GetRetention"},
		Command:       {"SetRetention"},
		WritesLedger:  {"Post", "PostAll", "OpenAccount", "CloseAccount", "Transfer", "Reverse", "Hold", "AdjustHold", "Capture", "Void", "FreezeAccount", "UnfreezeAccount", "LowerFloor", "SetBooks", "ClosePeriod"},
	},
	"leasekeeper.v1.Admin": {
		Query:   {"Status", "Ranges", "Explain", "Remaining", "SafeToStop", "ListPlacement", "PlacementProgress"},
		Command: {"Init", "Split", "Merge", "Transfer", "MarkNode", "Confirm", "SetPlacement"},
	},
	"leasekeeper.v1.Upgrade": {Query: {"Status"}, Command: {"Finalize"}},
	"leasekeeper.v1.Backup": {
		Query:       {"Describe", "Identify", "ListPins", "ListUnmarked", "LastLoaded"},
		Command:     {"FinishShard", "FinishRestore", "ForgetBackup"},
		Step:        {"Hold", "Resume", "Release", "Export", "Checksum", "NoteBackup"},
		WritingStep: {"Load", "ChangeLoss"},
	},
	"leasekeeper.v1.Recovery": {
		Query:       {"ListCopies"},
		Command:     {"Enlist", "Bar", "Settle"},
		Step:        {"ReadCopy"},
		WritingStep: {"MendCopy", "Rebuild", "Choose"},
	},
	"leasekeeper.v1.Keys":     {Query: {"Status"}, Command: {"Rotate"}},
	"leasekeeper.v1.Scrub":    {Query: {"Inventory"}, Step: {"CheckTables", "CompareRange"}},
	"leasekeeper.v1.Security": {Query: {"ListRevoked", "Audit", "Top"}, Command: {"Revoke"}},

	"etcdserverpb.KV":    {UsesKeys: {"Range", "RangeStream", "Put", "DeleteRange", "Txn"}, Open: {"Compact"}},
	"etcdserverpb.Watch": {UsesKeys: {"Watch"}},
	// These only say that they are not supported, or that there are no alarms.
	"etcdserverpb.Lease":       {Open: {"LeaseGrant", "LeaseRevoke", "LeaseKeepAlive", "LeaseTimeToLive", "LeaseLeases"}},
	"etcdserverpb.Maintenance": {Open: {"Alarm"}},

	"grpc.health.v1.Health":                    {Open: {"Check", "List", "Watch"}},
	"grpc.reflection.v1.ServerReflection":      {Open: {"ServerReflectionInfo"}},
	"grpc.reflection.v1alpha.ServerReflection": {Open: {"ServerReflectionInfo"}},
})

func tabulate(services map[string]map[Class][]string) map[string]Class {
	byMethod := map[string]Class{}
	for service, classes := range services {
		for class, methods := range classes {
			for _, method := range methods {
				byMethod["/"+service+"/"+method] = class
			}
		}
	}
	return byMethod
}

// ClassOf returns the class of a call, given its full name as in /leasekeeper.v1.KV/Do.
func ClassOf(method string) Class { return calls[method] }

// Calls returns the full name of every call that has a class, in order.
func Calls() []string { return slices.Sorted(maps.Keys(calls)) }

// ErrUnlisted is the refusal of a call that has no class.
var ErrUnlisted = errors.New("the node offers no such call")

// MayCall returns an error unless the caller may begin a call of the given class.
func (c *Caller) MayCall(class Class) error {
	switch class {
	case Unlisted:
		return ErrUnlisted
	case UsesKeys, SendsRequests:
		if c.Rights != nil && c.Rights.read == nil && (class == UsesKeys || !c.HasLedgerRights()) {
			return fmt.Errorf("%w: it may use only the ledger", c.lacks(Read, "any key"))
		}
		return c.Has(Client)
	case Open, ReadsLedger, WritesLedger, BatchesLedger:
		return c.Has(Client)
	default:
		return c.Has(Admin)
	}
}
