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
			if got, err := readRows([]byte(names + "\n" + row)); kept&3 != 0 && err == nil && got.Rows[0].Kind == Post {
				t.Fatalf("with the columns %s, a leg is a post", names)
			}
		}
	}
}

func TestOnlyAWordThatNoStatementHasMakesAKindForeign(t *testing.T) {
	for others, want := range map[string]Kind{"sale": Post, "post": Transfer, "": Transfer, "post\neast/1,c,5,sale": Transfer} {
		got, err := readRows([]byte("account,id,amount,kind\neast/1,a,5,transfer\neast/1,b,5," + others))
		if err != nil || got.Rows[0].Kind != want || got.Rows[1].Kind != Post {
			t.Errorf("beside %q, got %+v, %v", others, got, err)
		}
	}
}
