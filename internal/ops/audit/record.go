// Package audit keeps one node's record of who did what, and of what was refused.
//
// Each kind of record has files and a limit of its own, so a flood of one kind pushes out no
// other. Whoever is about to change data or the cluster calls Commit, and goes on only if that
// succeeds, so no crash leaves an effect without its record. Everything else is recorded by Count,
// which never waits, since a node must refuse callers and answer queries while its disk is stalled.
package audit

import (
	"cmp"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// Kind says what a record is about. Its value is its name in files and commands.
type Kind string

const (
	// Command is an operator's call that changes something or copies users' data.
	Command Kind = "command"
	// Query is an operator's call that only looks.
	Query Kind = "query"
	// SpanDelete is a request to delete a span that reaches beyond one key group.
	SpanDelete Kind = "span-delete"
	// GroupDelete is one that stays within a group, which the ledger's archiving does all day.
	GroupDelete Kind = "group-delete"
	// Refusal is a connection, call or request that its caller had no right to.
	Refusal Kind = "refusal"
)

// Kinds lists them all.
var Kinds = []Kind{Command, Query, SpanDelete, GroupDelete, Refusal}

// Copied reports whether other nodes keep a copy of such records, so that they outlast a disk.
func (k Kind) Copied() bool { return k == Command || k == SpanDelete }

// archived reports whether such records are about changes, and so must never leave the log uncounted.
func (k Kind) archived() bool { return k == Command || k == SpanDelete || k == GroupDelete }

// Record is one line of the log.
type Record struct {
	// UnixNano rises with each record of a process. With Node, it tells a record from all others.
	UnixNano int64 `json:"unix_nano,string"`
	Kind     Kind  `json:"kind"`
	// Who and Key are the name and key of the caller's certificate, if it has one.
	Who string `json:"who,omitempty"`
	Key string `json:"key,omitempty"`
	// From is the caller's address, and Node that of the node that it called.
	From   string `json:"from"`
	Node   string `json:"node"`
	Action string `json:"action"`
	Detail string `json:"detail,omitempty"`
	// Error says why it was refused, or why a command that has a record of its own then failed.
	Error string `json:"error,omitempty"`
	// Count is how many times it happened.
	Count uint64 `json:"count,string"`
	// FirstUnixNano is set only in a summary, which stands for records from then until UnixNano.
	FirstUnixNano int64 `json:"first_unix_nano,string,omitempty"`
}

// caller tells callers apart by their certificate's key or, without TLS, by their host.
func (r Record) caller() string { return cmp.Or(r.Key, sameness(r).From) }

// maxText bounds each text of a record, since callers choose them.
const maxText = 1024

func clip(text string) string {
	if len(text) > maxText {
		text = text[:maxText-len("…")] + "…"
	}
	return strings.ToValidUTF8(text, "?")
}

func (r Record) clipped() Record {
	for _, text := range []*string{&r.Who, &r.Key, &r.From, &r.Node, &r.Action, &r.Detail, &r.Error} {
		*text = clip(*text)
	}
	return r
}

func (r Record) matches(req *api.AuditRequest) bool {
	return r.UnixNano > req.GetAfterUnixNano() && (req.GetWho() == "" || req.Who == r.Who || req.Who == r.Key || r.Action == damaged)
}

// Proto returns r as it is sent.
func (r Record) Proto() *api.AuditRecord {
	return &api.AuditRecord{
		UnixNano: r.UnixNano, Kind: string(r.Kind), Who: r.Who, Key: r.Key, From: r.From, Node: r.Node,
		Action: r.Action, Detail: r.Detail, Error: r.Error, Count: r.Count,
	}
}

// FromProto is the inverse of Proto.
func FromProto(p *api.AuditRecord) Record {
	return Record{p.GetUnixNano(), Kind(p.GetKind()), p.GetWho(), p.GetKey(), p.GetFrom(), p.GetNode(), p.GetAction(), p.GetDetail(), p.GetError(), p.GetCount(), 0}
}
