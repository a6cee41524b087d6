package ledger

import (
	"strings"
	"time"

	"tallybrook.example/leasekeeper/client"
	groups "tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// EventKind says what an AccountEvent tells of. Later releases may add kinds.
type EventKind string

const (
	// EventOpened comes a second time if an account that a post has opened is given a currency.
	EventOpened EventKind = "opened"
	EventClosed EventKind = "closed"
	// EventDeclined is of a post, or of a transfer, which has one in each of its accounts.
	EventDeclined EventKind = "declined"

	EventHoldPlaced   EventKind = "hold-placed"
	EventHoldDeclined EventKind = "hold-declined"
	// EventHoldChanged follows an adjustment, or a capture that keeps the hold open.
	EventHoldChanged  EventKind = "hold-changed"
	EventHoldCaptured EventKind = "hold-captured"
	EventHoldVoided   EventKind = "hold-voided"
	// EventHoldExpired comes when the expiry is recorded, which is by the first call that depends on it.
	EventHoldExpired        EventKind = "hold-expired"
	EventAdjustmentDeclined EventKind = "adjustment-declined"
)

// AccountEvent is a change to an account that makes no entry.
type AccountEvent struct {
	Merchant Merchant
	Kind     EventKind
	// ID is that of the hold, or of the call that was declined.
	ID string
	// Held and Expires are those of a hold that has been placed or changed.
	Held    int64
	Expires time.Time
	// Currency is that of an account that has been opened, if it has one.
	Currency string
	// Revision rises with each of the account's writes. With Merchant, Kind and ID, it tells an event that a resumed feed repeats.
	Revision   int64
	CommitTime int64
}

// eventsIn derives the events from the keys that a write has put, so that no write pays for them.
func eventsIn(change *client.Change) (events []*AccountEvent) {
	puts := make(map[string]bool, len(change.Puts))
	for _, kv := range change.Puts {
		puts[string(kv.Key)] = true
	}
	for _, kv := range change.Puts {
		if group := groups.Group(kv.Key); account.IsGroup(group) {
			m := merchantOfGroup(group)
			if e := m.eventOf(kv, puts); e.Kind != "" {
				e.Merchant, e.Revision, e.CommitTime = m, kv.ModRevision, change.CommitTime
				events = append(events, &e)
			}
		}
	}
	return events
}

// eventOf takes one of the puts of a write, and the keys of them all. The result has no kind if that put tells nothing.
func (m Merchant) eventOf(kv *client.KeyValue, puts map[string]bool) AccountEvent {
	k := m.keys()
	name, created := string(kv.Key[len(k):]), kv.CreateRevision == kv.ModRevision
	if id, isHold := strings.CutPrefix(name, openHolds); isHold {
		h, err := m.parseHold(id, &client.OpResult{Kvs: []*client.KeyValue{kv}})
		e := AccountEvent{Kind: EventHoldChanged, ID: id, Held: h.amount, Expires: time.UnixMilli(h.expires).UTC()}
		if err != nil || h.amount == 0 {
			e.Kind = "" // The note of its end tells of that.
		} else if created {
			e.Kind = EventHoldPlaced
		}
		return e
	}
	switch id, isRecord := strings.CutPrefix(name, liveIDs); {
	case !created:
	case name == currencyKey:
		return AccountEvent{Kind: EventOpened, Currency: string(kv.Value)}
	case name == headKey && !puts[k.of(currencyKey)]:
		return AccountEvent{Kind: EventOpened}
	case name == closedKey:
		return AccountEvent{Kind: EventClosed}
	// A record that only returns from the archive, after a recovery, is not counted.
	case isRecord && puts[k.of(refusedKey)]:
		if record, err := m.parseIDRecord(id, kv.Value); err == nil && record.refusal != "" {
			return k.eventOfRefusal(id, record, puts)
		}
	}
	return AccountEvent{}
}

var holdEnds = map[digest]EventKind{
	holdDigest(0, HoldCaptured): EventHoldCaptured, holdDigest(0, HoldVoided): EventHoldVoided, holdDigest(0, HoldExpired): EventHoldExpired,
}

// eventOfRefusal is eventOf for a decline or a note.
func (k keys) eventOfRefusal(id string, record idRecord, puts map[string]bool) AccountEvent {
	if !isNote(id) {
		return AccountEvent{Kind: EventDeclined, ID: id}
	} else if hold, is := strings.CutPrefix(id, account.HoldEndNote); is {
		return AccountEvent{Kind: holdEnds[record.content], ID: hold}
	} else if hold, is := strings.CutPrefix(id, account.HoldDeclineNote); is {
		return AccountEvent{Kind: EventHoldDeclined, ID: hold}
	}
	adjustment, is := strings.CutPrefix(id, account.AdjustmentNote)
	for key := range puts {
		// An adjustment is alone in its write.
		if is = is && !strings.HasPrefix(key, k.of(openHolds)); !is {
			return AccountEvent{}
		}
	}
	return AccountEvent{Kind: EventAdjustmentDeclined, ID: adjustment}
}
