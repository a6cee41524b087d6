package explain

import (
	"fmt"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// maxWaitingNamed bounds how many waiting ranges one sentence names.
const maxWaitingNamed = 5

// Waiting says which ranges wait for rebooted nodes to be proved, and the two ways to end that.
func Waiting(w *api.WaitingRanges) string {
	all := slices.Concat(w.GetSystem(), w.GetUser())
	named := joinIDs(all[:min(len(all), maxWaitingNamed)], ", ")
	if len(all) > maxWaitingNamed {
		named += ", ..."
	}
	bringBack := "Let the other nodes catch up"
	if len(w.GetSilent()) > 0 {
		bringBack = "Bring back " + nodeList(w.GetSilent())
	}
	return fmt.Sprintf("%d user and %d system ranges wait (%s), because no running majority has shown that the disk of %s was not restored at a reboot. "+
		"%s. Or, only if you know that none of those disks was restored, run '%s'",
		len(w.GetUser()), len(w.GetSystem()), named, nodeList(w.GetUnproved()), bringBack, ConfirmCommand(w))
}

// ConfirmCommand returns the command that ends the wait.
func ConfirmCommand(w *api.WaitingRanges) string {
	return "leasekeeper node confirm " + joinIDs(w.GetUnproved(), " ")
}

func nodeList(ids []uint32) string {
	if len(ids) == 1 {
		return fmt.Sprint("node ", ids[0])
	}
	return "nodes " + joinIDs(ids, ", ")
}

func joinIDs[ID uint32 | uint64](ids []ID, separator string) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = fmt.Sprint(id)
	}
	return strings.Join(texts, separator)
}
