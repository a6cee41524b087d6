package sheet

import (
	"strings"
	"testing"
)

func TestALegIsNoPostWhileAnyColumnShowsWhatItIs(t *testing.T) {
	columns := [][2]string{
		{"kind", "capture"}, {"transfer", "38f2642927abf2260906da4efbe8a43d"},
		{"seq", "1"}, {"date", "2027-01-09"}, {"time", ""}, {"balance", "5"}, {"currency", "EUR"}, {"data", ""},
	}
	for kept := range 1 << len(columns) {
		names, cells := "account,id,amount", "east/1,a,5"
		for i, column := range columns {
			if kept&(1<<i) != 0 {
				names, cells = names+","+column[0], cells+","+column[1]
			}
		}
		for _, row := range []string{cells, strings.Replace(cells, "capture", "transfer", 1)} {
			for _, ignored := range [][]string{nil, {"kind"}, {"transfer"}, {"kind", "transfer", "seq", "date", "balance"}} {
				if got, err := readRows([]byte(names+"\n"+row), ignored...); kept&3 != 0 && err == nil && got.Rows[0].Kind == Post {
					t.Fatalf("with the columns %s, and %q ignored, a leg is a post", names, ignored)
				}
			}
		}
	}
}
