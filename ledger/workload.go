package ledger

import (
	"regexp"
	"strings"
)

// The command 'leasekeeper workload' invents sales in accounts of its own. It keeps them among the real
// ones, so that they share those ranges, and nothing that reads the books may take them for real.

const workloadSuffix = "~load"

var workloadRegion = regexp.MustCompile(`/\{\d{8}` + workloadSuffix + `$`)

func (m Merchant) isInvented() bool {
	return strings.HasSuffix(m.Region, workloadSuffix) && workloadRegion.MatchString(m.Region)
}

// showsUnder takes a prefix of m's keys. An invented account shows only if that has its whole region.
// The workload gives none a currency. One that release 0.3 gave a currency can have real legs, so callers show it anyway.
func (m Merchant) showsUnder(prefix string) bool {
	return len(prefix) >= len(m.Region) || !m.isInvented()
}
