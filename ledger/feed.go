package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/client"
)

// FeedEntry is an entry that has just been posted.
type FeedEntry struct {
	Merchant Merchant
	Entry
	// CommitTime is to be compared with the Time of marks. All the legs of a transfer have the same.
	CommitTime int64
}

// FeedEvent has exactly one of its fields set.
type FeedEvent struct {
	Entry *FeedEntry
	// Event is set only by FeedWithEvents.
	Event *AccountEvent
	Mark  *client.Mark
	// Damage reports that something other than a ledger has written an entry's key. The feed goes
	// on, since every consumer would otherwise be stuck there for good.
	Damage *DamageError
}

// Feed yields the entries of the merchants whose keys start with prefix, such as "east/", and a mark
// every few seconds. It has exactly the entries that commit after its cursor, or after its first mark if
// it has none. Those that have committed by any later mark have all the legs of a transfer or none.
// Archiving does not show.
//
// Each merchant's entries come in the order of their numbers. Transfers that run at the same time can
// commit in another order. So at a mark, add up the amounts and do not take the last entry's balance.
// For the same reason a feed may skip a number just as it starts, but only that of an entry from before its start.
//
// It needs New to have been given a client.Feeder. Client.Feed explains cursors, shards and the errors.
func (l *Ledger) Feed(ctx context.Context, prefix string, opts client.FeedOptions) iter.Seq2[FeedEvent, error] {
	return FeedFrom(ctx, l.feeder, prefix, opts)
}

// FeedWithEvents is Feed, and also yields the changes that make no entry. Marks cover those as they do entries.
func (l *Ledger) FeedWithEvents(ctx context.Context, prefix string, opts client.FeedOptions) iter.Seq2[FeedEvent, error] {
	return FeedWithEventsFrom(ctx, l.feeder, prefix, opts)
}

// FeedFrom is Ledger.Feed for a caller that has only a source of changes.
func FeedFrom(ctx context.Context, feeder client.Feeder, prefix string, opts client.FeedOptions) iter.Seq2[FeedEvent, error] {
	return feedOf(ctx, feeder, prefix, opts, shownUnder(prefix), false)
}

// FeedWithEventsFrom is FeedFrom for Ledger.FeedWithEvents.
func FeedWithEventsFrom(ctx context.Context, feeder client.Feeder, prefix string, opts client.FeedOptions) iter.Seq2[FeedEvent, error] {
	return feedOf(ctx, feeder, prefix, opts, shownUnder(prefix), true)
}

func shownUnder(prefix string) func(Merchant, *client.KeyValue) bool {
	return func(m Merchant, entry *client.KeyValue) bool {
		if m.showsUnder(prefix) {
			return true
		}
		e, _ := m.parseEntry(entry)
		return e.Transfer != "" // The workload makes none, and a change does not show its account's currency.
	}
}

// feedOf is FeedFrom for the entries that are wanted.
func feedOf(ctx context.Context, feeder client.Feeder, prefix string, opts client.FeedOptions, wanted func(Merchant, *client.KeyValue) bool, withEvents bool) iter.Seq2[FeedEvent, error] {
	return func(yield func(FeedEvent, error) bool) {
		if feeder == nil {
			yield(FeedEvent{}, fmt.Errorf("%w: the ledger's client has no feeds", ErrInvalid))
			return
		}
		for event, err := range feeder.Feed(ctx, client.Prefix(prefix), opts) {
			if event.Change == nil && !yield(FeedEvent{Mark: event.Mark}, err) {
				return
			}
			// The other legs of a transfer from before the start may not come. And lost keys that an
			// operator puts back were posted long ago.
			if event.Change.GetBeforeStart() || event.Change.GetLostKeysChanged() {
				continue
			}
			if withEvents && event.Change != nil {
				for _, e := range eventsIn(event.Change) {
					if e.Merchant.showsUnder(prefix) && !yield(FeedEvent{Event: e}, nil) {
						return
					}
				}
			}
			for _, kv := range event.Change.GetPuts() {
				if m, isEntry := ownerOfLiveEntry(kv.Key); isEntry && wanted(m, kv) && !yield(m.posted(kv, event.Change, prefix), nil) {
					return
				}
			}
		}
	}
}

// posted takes one of the puts of a change, which has only the keys that start with prefix.
func (m Merchant) posted(kv *client.KeyValue, change *client.Change, prefix string) FeedEvent {
	stored, err := m.parseEntry(kv)
	if err == nil && kv.Version != 1 {
		err = m.damaged("entry %d has been written over", stored.Seq)
	}
	// Every post raises the head in the same write.
	head := m.keys().of(headKey)
	if err == nil && strings.HasPrefix(head, prefix) && !slices.ContainsFunc(change.Puts, func(put *client.KeyValue) bool { return string(put.Key) == head }) {
		err = m.damaged("entry %d has been written by something other than a post", stored.Seq)
	}
	if damage, damaged := errors.AsType[*DamageError](err); damaged {
		return FeedEvent{Damage: damage}
	}
	return FeedEvent{Entry: &FeedEntry{Merchant: m, Entry: stored.Entry, CommitTime: change.CommitTime}}
}

// ownerOfLiveEntry reports whether key is that of an entry in a merchant's key group.
func ownerOfLiveEntry(key []byte) (Merchant, bool) {
	const opening = "/{"
	brace := bytes.IndexByte(key, '}')
	region := brace - merchantDigits - len(opening)
	if region < 1 || !bytes.HasPrefix(key[region:], []byte(opening)) || !bytes.HasPrefix(key[brace:], []byte(liveEntries)) ||
		len(key) != brace+len(liveEntries)+seqDigits {
		return Merchant{}, false
	}
	if bytes.IndexByte(key[:region], '~') >= 0 {
		m, isAccount, _ := merchantAt(string(key)) // It may be an archived ID that looks like an entry's key.
		return m, isAccount
	}
	number, err := strconv.ParseUint(string(key[brace-merchantDigits:brace]), 10, 32)
	return Merchant{Region: string(key[:region]), Number: uint32(number)}, err == nil
}
