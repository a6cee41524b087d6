package retention

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/retired"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// An object is stored once it has fullBytes or fullParcels. The packers that are then at work add a block or two each.
	fullBytes, fullParcels = 16 << 20, 8192
	// Packers and committers mostly wait. A node that is alone in its region asks another for the time before it answers
	// its own reads. Each packer can have a page of 4 MiB.
	packers, committers = 64, 256
)

var errSuperseded = errors.New("the policies have changed")

// export is one pass for one policy.
type export struct {
	*Keeper
	under  *settings
	policy *api.RetentionPolicy
	// before is the time of commit up to which entries leave.
	before time.Time

	// mu guards the rest while packers or committers run.
	mu sync.Mutex
	// name and content are those of the next object, and parcels is what it has.
	name    retired.Object
	content []byte
	parcels []packed
	// again has the accounts that have more to retire.
	again []job
	// unfinished has the spans in which some account is left to the next pass, and obstacle is the first reason.
	unfinished map[client.Span]bool
	obstacle   error
}

// job is an account, and the span in which it was found.
type job struct {
	account ledger.Merchant
	span    client.Span
}

type packed struct {
	job
	*ledger.Parcel
}

// run returns the spans that it has finished. An account that fails holds up no other, but a bucket that fails ends the pass.
func (e *export) run(ctx context.Context, spans []client.Span) (done []client.Span, _ error) {
	e.name, e.unfinished = retired.NewObject(e.cfg.Now()), map[client.Span]bool{}
	var packing errgroup.Group
	packing.SetLimit(packers)
	defer func() { _ = packing.Wait() }() // Its functions return nil.
	pacer := e.cfg.Admission.NewPacer()
	start := func(j job) error {
		if e.Full() {
			_ = packing.Wait()
			if err := e.ship(ctx); err != nil {
				return err
			}
		}
		packing.Go(func() error { e.pack(ctx, j); return nil })
		return pacer.Yield(ctx)
	}
	for _, span := range spans {
		for m, err := range e.cfg.Books.Accounts(ctx, span) {
			if err != nil {
				e.leave(span, err)
			} else if e.under.policyOf(m.String()) == e.policy {
				if err := start(job{m, span}); err != nil {
					return nil, err
				}
			}
		}
	}
	for {
		_ = packing.Wait()
		if err := e.ship(ctx); err != nil {
			return nil, err
		} else if len(e.again) == 0 {
			return slices.DeleteFunc(spans, func(span client.Span) bool { return e.unfinished[span] }), e.obstacle
		}
		jobs := e.again
		e.again = nil
		for _, j := range jobs {
			if err := start(j); err != nil {
				return nil, err
			}
		}
	}
}

// Add is that of ledger.Crate.
func (e *export) Add(block []byte) (at retired.Place) {
	compressed := encoder().EncodeAll(block, nil)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.content, at = retired.Seal(e.name, e.content, compressed)
	return at
}

// Full is that of ledger.Crate.
func (e *export) Full() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.content) >= fullBytes || len(e.parcels) >= fullParcels
}

// leave leaves span to the next pass. why is nil if nothing has failed.
func (e *export) leave(span client.Span, why error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unfinished[span], e.obstacle = true, cmp.Or(e.obstacle, why)
}

func (e *export) pack(ctx context.Context, j job) {
	parcel, err := e.cfg.Books.Pack(ctx, j.account, e.before, e)
	if err != nil {
		e.leave(j.span, fmt.Errorf("%s: %w", j.account.Name(), err))
	} else if parcel != nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.parcels = append(e.parcels, packed{j, parcel})
	}
}

// ship stores the object, and then has its accounts give up their entries.
func (e *export) ship(ctx context.Context) error {
	name, content, parcels := e.name, e.content, e.parcels
	e.name, e.content, e.parcels = retired.NewObject(e.cfg.Now()), nil, nil
	if len(parcels) == 0 {
		return nil
	}
	// The node may have missed a change of the policy, and the operator may already be emptying the old place.
	if now, err := e.load(ctx); err != nil || now.revision != e.under.revision || !proto.Equal(now.RetentionSettings, e.under.RetentionSettings) {
		return cmp.Or(err, errSuperseded)
	}
	if err := e.store(ctx, name.String(), content); err != nil {
		return err
	}
	e.objects.Add(1)
	e.objectBytes.Add(int64(len(content)))
	var commits errgroup.Group
	commits.SetLimit(committers)
	for _, p := range parcels {
		commits.Go(func() error { e.commit(ctx, p); return nil })
	}
	return commits.Wait()
}

// store returns nil only if the place has given back exactly what it was sent.
func (e *export) store(ctx context.Context, name string, content []byte) error {
	place := e.under.placeAt(e.policy.Cold)
	store, err := e.stores.marked(ctx, place, patiently)
	if err != nil {
		return err
	}
	if err := store.Put(ctx, name, content); err != nil {
		return err
	}
	stored, err := objects.Get(ctx, store, name)
	if err == nil && !bytes.Equal(stored, content) {
		err = fmt.Errorf("%s was read back, and %w", store.Path(name), retired.ErrChanged)
	}
	if err == nil {
		_, err = e.stores.marked(ctx, place, patiently) // A directory may have been unmounted since.
	}
	if err != nil {
		_ = store.Remove(ctx, name) // Nothing points to it, so one that is left only takes room.
	}
	return err
}

func (e *export) commit(ctx context.Context, p packed) {
	committed, err := p.Commit(ctx)
	if committed {
		e.entries.Add(p.Entries)
	}
	switch {
	case err != nil:
		e.leave(p.span, fmt.Errorf("%s: %w", p.account.Name(), err))
	case !committed:
		e.leave(p.span, nil)
	case p.More:
		e.mu.Lock()
		defer e.mu.Unlock()
		e.again = append(e.again, p.job)
	}
}
