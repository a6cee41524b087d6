package membership

import (
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Two histories of the list of nodes can give one ID to two directories, if nothing tells them that
// they have forked. Peers would then take two disks for one voter. The ID belongs to the directory
// that the stored list names, and the other one joins again as a new node.

// ErrIDTaken means that the stored list gives a directory's node ID to another directory.
var ErrIDTaken = errors.New("another history of the cluster gave this node's ID to another directory")

// GivesToAnother reports whether v has that ID for some other directory than the given one.
func (v *View) GivesToAnother(id ranges.NodeID, directory string) bool {
	listed, _ := v.Node(id)
	return listed.Directory != "" && directory != "" && listed.Directory != directory
}

// CheckOwner returns ErrIDTaken if the directory must give its ID up. It reads the stored list only if
// the view gives cause. The view alone proves nothing, since gossip can bring it records of the history that lost.
func (t *Tracker) CheckOwner(ctx context.Context, id ranges.NodeID, directory string) error {
	if !t.View().GivesToAnother(id, directory) {
		return nil
	}
	records, err := readRecords(ctx, t.do, 0)
	if err != nil {
		return err
	}
	if stored := new(View).withNodes(records); stored.GivesToAnother(id, directory) {
		owner, _ := stored.Node(id)
		return fmt.Errorf("%w, at %s", ErrIDTaken, owner.Addr)
	}
	return nil
}

// Predecessor returns the node that an applicant succeeds. That is the one it names, unless the
// ID belongs to another directory. formerDirectory is the applicant's name under that ID, if it is known.
func (v *View) Predecessor(a Applicant, formerDirectory string) ranges.NodeID {
	// A directory that crashes just after it was admitted has forgotten its former name.
	admitted, known := v.nodeIn(a.Directory)
	if known && admitted.Former == 0 || v.GivesToAnother(a.Replaces, formerDirectory) {
		return 0
	}
	return a.Replaces
}
