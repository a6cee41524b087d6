package account

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
)

// AdjustmentNote has the first answer of a change to a hold, as its AdjustmentDigest. It precedes the change's own ID.
const AdjustmentNote = NotePrefix + "~"

// AdjustmentDigest takes WordOpen for a change that has been made, and otherwise WordDeclined.
func AdjustmentDigest(p *api.Post, word string) Digest {
	return DigestOf(p.Amount, append([]byte(word+" "), p.Adjusts...))
}

// OfHold reports whether p places or changes a hold.
func OfHold(p *api.Post) bool { return p.HoldMillis != 0 || len(p.Adjusts) > 0 }

func checkAdjustment(group []byte, p *api.Post) error {
	switch {
	case p.Amount < 0 || p.HoldMillis < 0 || p.HoldMillis > MaxHoldTime.Milliseconds() || p.Amount == 0 && p.HoldMillis == 0:
		return fmt.Errorf("a change to a hold has an amount above zero, or a time from 1 to %d ms, or both", MaxHoldTime.Milliseconds())
	case len(p.Adjusts) > MaxIDBytes || len(p.Data) > 0 || p.UnixMilli != nil || p.Effective != 0:
		return errors.New("a change to a hold names one, and has no data and no date")
	}
	if size := len(group) - len("}") + len(DueHolds) + ClockDigits + max(len(p.Id), len(p.Adjusts)); size > maxKeyBytes {
		return fmt.Errorf("the region and ID make a key of %d bytes, and the limit is %d", size, maxKeyBytes)
	}
	return nil
}

// adjust is post for a change to a hold.
func (b *book) adjust(p *api.Post, writer uint64, answer *api.FirstAnswer) (api.Obstacle, Stored, error) {
	b.needsMore = true
	key := b.withID(IDs+AdjustmentNote, p.Id)
	if first, err := b.Get(key); err != nil || first.Exists {
		return api.Obstacle_OBSTACLE_RECORD, first, err
	}
	held, expires, err := b.openHold(p.Adjusts)
	// A closed account has no open hold, and what has ended that is the earlier answer.
	if b.unwritable != api.Obstacle_OBSTACLE_NONE && b.unwritable != api.Obstacle_OBSTACLE_CLOSED {
		return b.unwritable, Stored{}, err
	} else if err != nil || !b.holding || held <= 0 || expires < b.at.UnixMilli {
		return api.Obstacle_OBSTACLE_HOLD, Stored{}, err
	}
	amount, until := held, expires
	if p.Amount > 0 {
		amount = p.Amount
	}
	if p.HoldMillis > 0 {
		until = b.at.UnixMilli + p.HoldMillis
	}
	// What it adds is judged as a hold of its own would be. No rule keeps money from being freed.
	more := newPost{Post: &api.Post{Amount: amount - held, Adjusts: p.Adjusts}, writer: writer, floor: p.Floor, change: held - amount, size: Size(len(AdjustmentNote)+len(p.Id), 0)}
	if amount > held {
		if obstacle, err := b.judge(&more, answer); err != nil || obstacle != api.Obstacle_OBSTACLE_NONE {
			return obstacle, Stored{}, err
		}
	}
	var refused [1]int64
	if sound, err := b.counters(RefusedKey, refused[:]); err != nil || !sound || !b.hasRoomFor(&more) {
		return api.Obstacle_OBSTACLE_DAMAGE, Stored{}, err
	}
	*b.written() += more.size
	b.added += more.size
	word := WordDeclined
	if answer.Verdict == api.Verdict_VERDICT_POSTED {
		word, answer.ExpiresUnixMilli, answer.Held = WordOpen, until, amount
		if err = b.Delete(b.due(expires, p.Adjusts)); err == nil {
			err = b.storeHold(p.Adjusts, held, amount, until)
		}
	}
	if err == nil {
		err = b.putRefusal(key, whyOf(answer.Verdict), AdjustmentDigest(p, word), writer)
	}
	if err == nil {
		err = b.putCounters(b.key(RefusedKey, 0), refused[0]+1)
	}
	return api.Obstacle_OBSTACLE_NONE, Stored{}, err
}
