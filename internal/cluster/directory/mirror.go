package directory

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// Every node mirrors the whole directory, so that it can give clients their routes and pass on
// any request at once. The nodes of a region form a tree, and only its root reads the directory.
// So the directory's holder has one reader for each region, however many nodes and clients there are.
const (
	mirrorFanOut = 8
	mirrorPage   = 2048
	mirrorWait   = 2 * time.Second
	// The first pass takes a page every fillEvery, and later ones every refreshEvery. At 120,000
	// ranges that is a pass in five minutes. An old route costs a client only a redirect.
	fillEvery    = 10 * time.Millisecond
	refreshEvery = 5 * time.Second
	passRest     = 30 * time.Second
	// A source that lacks a page is probably still filling. It is asked mirrorTries times,
	// and then the next source up the tree is.
	mirrorRetry = 200 * time.Millisecond
	mirrorTries = 25
)

// Routes is a node's cache of routes.
type Routes interface {
	Learn(api.Space, *api.LocateResponse) (routes.Page, error)
	Cached(key, end []byte) []byte
}

// cachedPage lists this node first, which tells a client whom it has reached.
func (d *Directory) cachedPage(req *api.LocateRequest) *api.LocateResponse {
	resp := &api.LocateResponse{Routes: d.cfg.Routes.Cached(req.GetKey(), req.GetEnd())}
	for _, node := range d.cfg.Members.View().Nodes {
		if node.Gone() {
			continue
		}
		resp.Nodes = append(resp.Nodes, &api.NodeAddress{Id: uint32(node.ID), Addr: node.Addr, Region: node.Region})
		if last := len(resp.Nodes) - 1; node.ID == d.cfg.Node {
			resp.Nodes[0], resp.Nodes[last] = resp.Nodes[last], resp.Nodes[0]
		}
	}
	return resp
}

// mirroredVoters returns the nodes that had a key's range when the mirror last learned of it, if it has.
func (d *Directory) mirroredVoters(key []byte) routes.Voters {
	if page, err := routes.Decode(d.cfg.Routes.Cached(key, keys.Next(key))); err == nil && len(page.Routes) > 0 {
		return page.Routes[0].Voters
	}
	return nil
}

func (d *Directory) mirror(ctx context.Context) {
	for pace := fillEvery; d.mirrorPass(ctx, pace) && system.Pause(ctx, passRest+rand.N(passRest)); {
		pace = refreshEvery
	}
}

// mirrorPass copies every page once. It reports false if ctx ended first.
func (d *Directory) mirrorPass(ctx context.Context, pace time.Duration) bool {
	var key []byte
	for skipped, tries := 0, 0; ; {
		sources := ancestors(d.cfg.Members.View(), d.cfg.Node)
		end, err := d.copyPage(ctx, sources, skipped, key)
		rest := max(pace, mirrorRetry)
		switch tries++; {
		case err == nil && len(end) == 0:
			return true
		case err == nil:
			key, tries, rest = end, 0, pace
		case !errors.Is(err, errNotCached) || tries == mirrorTries:
			// After the directory itself comes the parent again, which may have returned.
			skipped, tries = (skipped+1)%(len(sources)+1), 0
		}
		if !system.Pause(ctx, rest) {
			return false
		}
	}
}

var errNotCached = errors.New("the node has yet to cache the page")

// copyPage asks the first of sources that is not skipped, or the directory if there is none. It returns the page's end.
func (d *Directory) copyPage(ctx context.Context, sources []ranges.NodeID, skipped int, key []byte) (end []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, mirrorWait)
	defer cancel()
	var answer *api.LocateResponse
	switch req := (&api.LocateRequest{Key: key, Limit: mirrorPage}); {
	case skipped < len(sources):
		answer, err = d.cfg.Ask(ctx, sources[skipped], &api.LocateRequest{Key: key, Cached: true})
	case len(sources) == 0:
		// Locate also bridges a split that is only half published, by asking the replicas.
		answer, err = d.Locate(ctx, req)
	default:
		// When a cluster starts, the directory is slow and no node has a page. If all
		// then asked the replicas, as Locate does, each node would call every other.
		if answer, err = d.fromDirectory(ctx, req); errors.Is(err, errGap) {
			answer, err = d.Locate(ctx, req)
		}
	}
	if err != nil {
		return nil, err
	}
	page, err := d.cfg.Routes.Learn(api.Space_SPACE_USER, answer)
	if err == nil && len(page.Routes) == 0 {
		err = errNotCached
	}
	return page.End, err
}

// ancestors returns the nodes above self in its region's tree, nearest first.
func ancestors(view *membership.View, self ranges.NodeID) (above []ranges.NodeID) {
	own, _ := view.Node(self)
	var tree []ranges.NodeID
	for _, node := range view.Nodes {
		if node.Region == own.Region && !node.Gone() {
			tree = append(tree, node.ID)
		}
	}
	for i := slices.Index(tree, self); i > 0; {
		i = (i - 1) / mirrorFanOut
		above = append(above, tree[i])
	}
	return above
}
