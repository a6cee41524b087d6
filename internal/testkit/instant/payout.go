package instant

import (
	"context"
	"fmt"
	"strconv"

	"tallybrook.example/leasekeeper/client"
)

const outboxes = 6

// outbox moves money between two key groups. Payout n debits the payer by n and leaves a
// note there, credits the payee, and then deletes the note.
type outbox struct{ payer, payee string }

func newPayouts(places []string) (all []activity) {
	for i := range outboxes {
		all = append(all, &outbox{
			payer: fmt.Sprintf("%s{payer-%d}", places[i%len(places)], i),
			payee: fmt.Sprintf("%s{payee-%d}", places[(i+1)%len(places)], i),
		})
	}
	return all
}

func (o *outbox) String() string   { return "payouts of " + o.payer }
func (o *outbox) splits() []string { return []string{o.payer, o.payee} }

func (o *outbox) note(n int64) string { return fmt.Sprintf("%s/note/%d", o.payer, n) }

func (o *outbox) step(ctx context.Context, clients clients, n int64) error {
	_, err := clients[0].Do(ctx, client.Batch{
		If:   []client.Condition{client.Version(o.payer+"/count", client.Equal, n-1)},
		Then: []client.Op{client.Add(o.payer+"/count", 1), client.Add(o.payer+"/balance", -n), client.Put(o.note(n), strconv.AppendInt(nil, n, 10))},
	})
	if err != nil {
		return err
	}
	return o.deliver(ctx, clients[1], n)
}

// deliver finishes an open note. The payee remembers it, so that it is credited once.
func (o *outbox) deliver(ctx context.Context, kv *client.Client, n int64) error {
	received := fmt.Sprintf("%s/received/%d", o.payee, n)
	_, err := kv.Do(ctx, client.Batch{
		If:   []client.Condition{client.Missing(received)},
		Then: []client.Op{client.Put(received, nil), client.Add(o.payee+"/balance", n)},
	})
	if err == nil {
		_, err = kv.Delete(ctx, o.note(n))
	}
	return err
}

func (o *outbox) check(ctx context.Context, kv *client.Client, _ int64) (steps int64, problem string, err error) {
	for note, err := range kv.All(ctx, client.Prefix(o.payer+"/note/"), client.ScanOptions{}) {
		var n int64
		if err == nil {
			n, err = strconv.ParseInt(string(note.Value), 10, 64)
		}
		if err == nil {
			err = o.deliver(ctx, kv, n)
		}
		if err != nil {
			return 0, "", err
		}
	}
	var paid, received int64
	for key, value := range map[string]*int64{o.payer + "/count": &steps, o.payer + "/balance": &paid, o.payee + "/balance": &received} {
		if *value, err = number(ctx, kv, key); err != nil {
			return 0, "", err
		}
	}
	if paid+received != 0 {
		problem = fmt.Sprintf("with every note delivered, %d was paid and %d was received", -paid, received)
	}
	return steps, problem, nil
}
