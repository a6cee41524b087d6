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
	mirrorWait   = 5 * time.Second
	// The first pass takes a page every fillEvery, and later ones every refreshEvery. At 120,000
	// ranges that is a pass in five minutes. An old route costs a client only a redirect.
	fillEvery    = 10 * time.Millisecond
	refreshEvery = 5 * time.Second
	passRest     = 30 * time.Second
	// The rest after a page that did not come doubles between these.
	mirrorRetry, longestRetry = 200 * time.Millisecond, 2 * time.Second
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
	began := time.Now()
	if !d.mirrorPass(ctx, fillEvery) {
		return
	}
	d.cfg.Logger.Info("has the route of every range", "took", time.Since(began).Round(time.Millisecond))
	for system.Pause(ctx, passRest+rand.N(passRest)) && d.mirrorPass(ctx, refreshEvery) {
	}
}

// mirrorPass copies every page once. It reports false if ctx ended first.
func (d *Directory) mirrorPass(ctx context.Context, pace time.Duration) bool {
	var key []byte
	for skipped, rest := 0, pace; ; {
		sources := sourcesOf(d.cfg.Members.View(), d.cfg.Node)
		end, err := d.copyPage(ctx, sources[skipped%len(sources)], key)
		switch {
		case err == nil && len(end) == 0:
			return true
		case err == nil:
			key, rest = end, pace
		default:
			rest = max(pace, min(2*max(rest, mirrorRetry/2), longestRetry))
			// A source that lacks the page is still filling, and going round it would only slow it down.
			if !errors.Is(err, errNotCached) || skipped%len(sources) > 0 {
				skipped++
			}
		}
		if !system.Pause(ctx, rest) {
			return false
		}
	}
}

var errNotCached = errors.New("the node has yet to cache the page")

// copyPage asks a node, or theDirectory. It returns the page's end.
func (d *Directory) copyPage(ctx context.Context, source ranges.NodeID, key []byte) (end []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, mirrorWait)
	defer cancel()
	var answer *api.LocateResponse
	req := &api.LocateRequest{Key: key, Limit: mirrorPage}
	if source != theDirectory {
		answer, err = d.cfg.Ask(ctx, source, &api.LocateRequest{Key: key, Cached: true})
	} else if answer, err = d.fromDirectory(ctx, req); errors.Is(err, errGap) {
		// Locate bridges a split that is only half published. It would also give up on a slow directory, and learn one range at a time.
		answer, err = d.Locate(ctx, req)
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

// theDirectory stands among nodes for the directory's own ranges.
const theDirectory ranges.NodeID = 0

// sourcesOf returns where self may copy from, best first. Only a root and its children ever read the
// directory, so it gets no more readers when it is slow. For the others the last resort is any node.
func sourcesOf(view *membership.View, self ranges.NodeID) []ranges.NodeID {
	above := ancestors(view, self)
	if len(above) <= 1 {
		return append(above, theDirectory)
	}
	return append(above, view.Nodes[rand.N(len(view.Nodes))].ID)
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
