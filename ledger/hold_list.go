package ledger

import (
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// OpenHold is a hold that reserves money.
type OpenHold struct {
	ID string
	// Amount is what it still reserves.
	Amount  int64
	Expires time.Time
}

// Holds returns up to limit of m's open holds whose IDs come after the given one, in the order of their IDs. limit is at most MaxList.
// next is the next call's after, or empty after the last page. It first records the end of any holds that have expired, if it can.
func (l *Ledger) Holds(ctx context.Context, m Merchant, after string, limit int) (holds []OpenHold, next string, _ error) {
	if err := m.check(); err != nil {
		return nil, "", err
	} else if limit < 1 || limit > MaxList || len(after) > MaxIDBytes {
		return nil, "", fmt.Errorf("%w: a page has 1 to %d holds, and starts after the ID of one", ErrInvalid, MaxList)
	}
	call, page := &api.HoldsCall{After: []byte(after), Limit: uint32(limit)}, new(api.LedgerReply)
	var err error
	if l.delegates() {
		page, _, err = l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Holds{Holds: call}})
	} else {
		page.Holds, err = l.readHolds(ctx, m, call)
	}
	for _, h := range page.GetHolds().GetHolds() {
		holds = append(holds, OpenHold{ID: string(h.Id), Amount: h.Amount, Expires: time.UnixMilli(h.ExpiresUnixMilli).UTC()})
	}
	return holds, string(page.GetHolds().GetNext()), err
}

func (l *Ledger) readHolds(ctx context.Context, m Merchant, call *api.HoldsCall) (*api.HoldsPage, error) {
	_, err := l.releaseUncontested(ctx, m)
	unrecorded := cannotWrite(err)
	if err != nil && !unrecorded {
		return nil, err
	}
	k, page := m.keys(), new(api.HoldsPage)
	scan := client.ScanWithPendingPuts(k.ids(openHolds, string(call.GetAfter())+"\x00", ""), client.ScanOptions{MaxKeys: int(min(max(call.GetLimit(), 1), MaxList))})
	h, found, err := l.readHead(ctx, m, client.GetWithClock(k.of(fundsKey)), scan)
	if err != nil {
		return nil, err
	} else if !h.exists() {
		return nil, m.notOpen()
	}
	for i, kv := range found[1].Kvs {
		hold, err := m.parseHold(k.nameIn(openHolds, kv.Key), &client.OpResult{Kvs: []*client.KeyValue{kv}})
		if err != nil {
			return nil, err
		} else if len(found[1].Resume) > 0 {
			page.Next = []byte(hold.id)
		}
		// As in accountWithoutWriting.
		lapsed := unrecorded && hold.expires < found[0].Number-clockAllowance.Milliseconds() && !isPending(found[1], i)
		if hold.amount > 0 && !lapsed {
			page.Holds = append(page.Holds, &api.HoldLine{Id: []byte(hold.id), Amount: hold.amount, ExpiresUnixMilli: hold.expires})
		}
	}
	return page, nil
}
