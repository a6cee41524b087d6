package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
)

const (
	// MaxPage is the most ranges in one answer: about 600 KB with short keys.
	MaxPage = 4096
	// maxPageKeyBytes keeps an answer with long keys within gRPC's default limit.
	maxPageKeyBytes = 1 << 20

	// locateTimeout covers a forwarded read across the slowest regions. After it the
	// replicas are asked instead, so the directory's failover delays nobody by more.
	locateTimeout = 500 * time.Millisecond
	// downFor spares the next callers that wait.
	downFor = time.Second
)

// ErrUnavailable means that neither the directory nor any replica answered. Retry.
var ErrUnavailable = errors.New("cannot find the range just now")

// position is a key, or with before the keys just below it.
type position struct {
	key    []byte
	before bool
}

func (p position) in(span keys.Span) bool {
	if p.before {
		return span.ContainsBefore(p.key)
	}
	return span.Contains(p.key)
}

// descends reports whether p is the very end of span, which is where a reverse scan
// comes into a range. A page from there runs downwards, as the scan will.
func (p position) descends(span keys.Span) bool { return p.before && slices.Equal(p.key, span.End) }

// past returns the position that follows span. Its key is empty if there is none.
func past(span keys.Span, down bool) position {
	if down {
		return position{span.Start, true}
	}
	return position{key: span.End}
}

// located is a descriptor, or nil, and its holder if that is known.
type located struct {
	desc   *ranges.Descriptor
	holder ranges.NodeID
}

// source gives what one party knows of the range at a position.
type source func(position) located

func pageSize(req *api.LocateRequest) int { return int(min(max(req.GetLimit(), 1), MaxPage)) }

func start(req *api.LocateRequest) position { return position{req.GetKey(), req.GetBefore()} }

// Locate returns consecutive ranges, from the one that req names: at least one,
// and perhaps fewer than it asks for. For the system space, or a cached page, it never waits.
func (d *Directory) Locate(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	if req.GetSpace() == api.Space_SPACE_SYSTEM || req.GetCached() {
		return d.Known(ctx, req)
	}
	if d.cfg.Clock.Now().Mono >= clock.Mono(d.downUntil.Load()) {
		brief, cancel := context.WithTimeout(ctx, locateTimeout)
		resp, err := d.fromDirectory(brief, req)
		cancel()
		if err == nil {
			return resp, nil
		}
		if ctx.Err() == nil && !errors.Is(err, errGap) {
			d.downUntil.Store(int64(d.cfg.Clock.Now().Mono.Add(downFor)))
		}
	}
	if resp := d.fromReplicas(ctx, req); resp != nil {
		return resp, nil
	}
	// The directory may be merely slow.
	resp, err := d.fromDirectory(ctx, req)
	if err != nil {
		return nil, fmt.Errorf("%w: no replica answered for key %q, and %w", ErrUnavailable, req.GetKey(), err)
	}
	return resp, nil
}

// Known answers another node from this node's replicas and view, without waiting.
// For a user key that has no replica here, the answer has no ranges.
func (d *Directory) Known(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	if req.GetCached() && req.GetSpace() == api.Space_SPACE_USER {
		return d.cachedPage(req), nil
	}
	sources := []source{d.local(req.GetSpace())}
	if req.GetSpace() == api.Space_SPACE_SYSTEM {
		view := d.cfg.Members.View()
		sources = append(sources, func(at position) located { return located{desc: view.SystemRange(at.key, at.before)} })
	}
	return d.answer(walk(req, sources...)), nil
}

var errGap = errors.New("the directory has only the other half of its range's last split")

func (d *Directory) fromDirectory(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	page, err := readPage(ctx, d.cfg.Do, start(req), pageSize(req))
	if err != nil {
		return nil, err
	}
	if pageSize(req) > 1 && len(page) > 0 && start(req).descends(page[0].Span) {
		below, err := readBelow(ctx, d.cfg.Do, page[0], pageSize(req)-1)
		if err != nil {
			return nil, err
		}
		page = slices.Concat(below, page[:1])
	}
	d.cache.add(page...)
	found := walk(req, d.local(api.Space_SPACE_USER), func(at position) located {
		i := sort.Search(len(page), func(i int) bool { return at.in(keys.Span{End: page[i].Span.End}) })
		if i < len(page) && at.in(page[i].Span) {
			return located{desc: page[i]}
		}
		return located{}
	})
	if len(found) == 0 {
		return nil, errGap
	}
	return d.answer(found), nil
}

func (d *Directory) local(space api.Space) source {
	return func(at position) located {
		desc, holder := d.cfg.Store.Lookup(space, at.key, at.before)
		return located{desc, holder}
	}
}

// walk strings ranges together for as long as some source knows the next. The
// newest descriptor wins, and of equals the earlier source's.
func walk(req *api.LocateRequest, sources ...source) (found []located) {
	for at, keyBytes := start(req), 0; len(found) < pageSize(req) && keyBytes < maxPageKeyBytes; {
		var newest located
		for _, source := range sources {
			if l := source(at); l.desc != nil && (newest.desc == nil || l.desc.Generation > newest.desc.Generation) {
				newest = l
			}
		}
		// One that does not start where the last ended is from before a split.
		if newest.desc == nil || len(found) > 0 && !slices.Equal(past(newest.desc.Span, !at.before).key, at.key) {
			break
		}
		found = append(found, newest)
		if at = past(newest.desc.Span, at.descends(newest.desc.Span)); len(at.key) == 0 {
			break
		}
		keyBytes += 2 * len(at.key)
	}
	return found
}

func (d *Directory) answer(found []located) *api.LocateResponse {
	view := d.cfg.Members.View()
	resp := &api.LocateResponse{Ranges: make([]*api.LocatedRange, len(found))}
	named := map[ranges.NodeID]bool{}
	for i, l := range found {
		if l.holder == 0 {
			l.holder = guessHolder(view, l.desc)
		}
		resp.Ranges[i] = &api.LocatedRange{Range: l.desc.Proto(), Holder: uint32(l.holder)}
		for _, r := range l.desc.Replicas {
			if named[r.Node] {
				continue
			}
			named[r.Node] = true
			if node, known := view.Node(r.Node); known {
				resp.Nodes = append(resp.Nodes, &api.NodeAddress{Id: uint32(node.ID), Addr: node.Addr, Region: node.Region})
			}
		}
	}
	slices.SortFunc(resp.Nodes, func(a, b *api.NodeAddress) int { return cmp.Compare(a.Id, b.Id) })
	return resp
}

// guessHolder returns the voter that campaigns first, among those able to hold a lease. That is the holder
// unless the lease has been moved or taken over. A wrong guess costs every client a redirect.
func guessHolder(view *membership.View, desc *ranges.Descriptor) ranges.NodeID {
	preferred := view.Rules.Table.Preferred(desc)
	var best ranges.Replica
	for _, r := range desc.Replicas {
		if !r.Votes() || best.Node != 0 && keeper.CompareByPolicy(desc.ID, preferred, r, best) >= 0 {
			continue
		}
		if node, _ := view.Node(r.Node); !node.Gone() && node.Marks == (membership.Marks{}) {
			best = r
		}
	}
	return best.Node
}
