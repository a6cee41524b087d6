// Package retention moves the ledger's old entries to a bucket or a directory, and reads them back from there.
//
// Each node retires the accounts whose leases it holds. Package ledger decides what leaves and records that it has, and
// package retired has the formats. This one keeps the policies, gathers blocks into large objects, and does the I/O.
package retention

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/ledger"
)

// These keep the settings under the limit of one value.
const (
	maxPolicies, maxPlaces = 256, 64
	maxTextBytes           = 1024
	maxHot                 = 100 * 366 * 24 * time.Hour
)

// settings never change once they have been read.
type settings struct {
	*api.RetentionSettings
	// revision is that of their key, or 0 if it is missing.
	revision int64
}

func readSettings(ctx context.Context, kv client.Requester) (*settings, error) {
	s := &settings{RetentionSettings: new(api.RetentionSettings)}
	switch stored, err := kv.Get(ctx, account.RetentionKey); {
	case errors.Is(err, client.ErrNotFound):
	case err != nil:
		return nil, err
	case s.UnmarshalVT(stored.Value) != nil:
		return nil, fmt.Errorf("%w: the key %q does not hold retention's settings: delete it, and set each policy again", ledger.ErrInvalid, account.RetentionKey)
	default:
		s.revision = stored.ModRevision
	}
	return s, nil
}

// policyOf returns the policy that holds for an account's key group, or nil.
func (s *settings) policyOf(group string) *api.RetentionPolicy {
	for _, p := range slices.Backward(s.Policies) { // Of the prefixes that fit, the longest sorts last.
		if strings.HasPrefix(group, p.Prefix) {
			return p
		}
	}
	return nil
}

// placeAt returns nil if no policy has ever had the URL.
func (s *settings) placeAt(url string) *api.ColdPlace {
	if i := slices.IndexFunc(s.Places, func(p *api.ColdPlace) bool { return p.Url == url }); i >= 0 {
		return s.Places[i]
	}
	return nil
}

// urlsFor returns where an account's objects may be, the likeliest first. A block vouches for itself, so any place
// will do, and an operator can copy the objects to a new one.
func (s *settings) urlsFor(group string) (urls []string) {
	own := s.policyOf(group).GetCold()
	for _, place := range s.Places {
		if place.Url == own {
			urls = slices.Insert(urls, 0, own)
		} else {
			urls = append(urls, place.Url)
		}
	}
	return urls
}

// with returns the value of s with one more policy, whose place is nil if it keeps entries for ever.
func (s *settings) with(policy *api.RetentionPolicy, place *api.ColdPlace) ([]byte, error) {
	next := &api.RetentionSettings{
		Policies: append(slices.DeleteFunc(slices.Clone(s.Policies), func(p *api.RetentionPolicy) bool { return p.Prefix == policy.Prefix }), policy),
		Places:   slices.DeleteFunc(slices.Clone(s.Places), func(p *api.ColdPlace) bool { return p.Url == policy.Cold }),
	}
	slices.SortFunc(next.Policies, func(a, b *api.RetentionPolicy) int { return cmp.Compare(a.Prefix, b.Prefix) })
	if place != nil {
		next.Places = slices.Insert(next.Places, 0, place)
	}
	if len(next.Policies) > maxPolicies || len(next.Places) > maxPlaces {
		return nil, fmt.Errorf("%w: retention has at most %d prefixes and %d places", ledger.ErrInvalid, maxPolicies, maxPlaces)
	}
	return next.MarshalVT()
}

func checkPolicy(p *api.RetentionPolicy) error {
	asKeys, isName := account.PrefixOf(p.Prefix)
	_, afterGroup, _ := strings.Cut(p.Prefix, "}")
	switch {
	case max(len(p.Prefix), len(p.Cold)) > maxTextBytes:
		return fmt.Errorf("a prefix and a URL have at most %d bytes each", maxTextBytes)
	case isName:
		return fmt.Errorf("%q looks like an account's name, and a policy takes the start of accounts' keys: write %q", p.Prefix, asKeys)
	case afterGroup != "":
		return fmt.Errorf("no account starts with %q", p.Prefix)
	case p.HotSeconds < 0 || p.HotSeconds > int64(maxHot/time.Second):
		return errors.New("entries stay for up to 100 years, or else for ever")
	case (p.HotSeconds == 0) != (p.Cold == ""):
		return errors.New("a policy says both how long entries stay and where they then go, or else neither")
	case p.Cold != "" && !objects.IsBucket(p.Cold) && !filepath.IsAbs(p.Cold):
		return errors.New("entries go to s3://BUCKET/PATH, or to the absolute path of a directory that all nodes share")
	}
	return nil
}

// set stores a policy, once the nodes have shown that they all see the same at its URL.
func (k *Keeper) set(ctx context.Context, policy *api.RetentionPolicy) (_ *settings, err error) {
	if err := checkPolicy(policy); err != nil {
		return nil, fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
	}
	var place *api.ColdPlace
	if policy.Cold != "" {
		if place, err = k.mark(ctx, policy.Cold); err != nil {
			return nil, err
		}
	}
	for {
		was, err := readSettings(ctx, k.cfg.KV)
		if err != nil {
			return nil, err
		}
		value, err := was.with(policy, place)
		if err != nil {
			return nil, err
		}
		result, err := k.cfg.KV.Do(ctx, client.Batch{
			If:   []client.Condition{client.ModRevision(account.RetentionKey, client.Equal, was.revision)},
			Then: []client.Op{client.Put(account.RetentionKey, value)},
		})
		if err != nil {
			return nil, err
		} else if result.Succeeded {
			return k.load(ctx)
		}
	}
}

// mark leaves a new marker at url, and has the other nodes read it. A directory on each node's own disk would pass
// every other check, and would then have the only copy of what that node has retired.
func (k *Keeper) mark(ctx context.Context, url string) (*api.ColdPlace, error) {
	place := &api.ColdPlace{Url: url, Marker: "marker-" + strings.ToLower(rand.Text())}
	store, err := k.stores.at(url, patiently) // A bucket's first write can take seconds.
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
	}
	writing, cancel := withinShare(ctx, 0.5)
	defer cancel()
	if err := store.Put(writing, place.Marker, []byte(markerText)); err != nil {
		return nil, fmt.Errorf("%w: node %d cannot write there: %s", ledger.ErrColdUnavailable, k.cfg.Node, err.Error())
	}
	reports, silent := k.ask(ctx, &api.RetentionReportRequest{Probe: place})
	if i := slices.IndexFunc(reports, func(r *api.RetentionNode) bool { return r.Obstacle != "" }); i >= 0 {
		err = fmt.Errorf("%w: all nodes must share the place, and node %d cannot read what node %d has written: %s", ledger.ErrInvalid, reports[i].Node, k.cfg.Node, reports[i].Obstacle)
	} else if len(silent) >= len(reports) {
		err = fmt.Errorf("%w: most nodes must show that they can read the place, and only %d of %d answer", client.ErrUnavailable, len(reports), len(reports)+len(silent))
	}
	if err != nil {
		_ = store.Remove(ctx, place.Marker) // One that is left harms nothing.
		return nil, err
	}
	return place, nil
}

const markerText = "This place has the only copy of a leasekeeper ledger's old entries. Change and delete nothing here.\n"
