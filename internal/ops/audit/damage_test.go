package audit

import (
	"slices"
	"testing"
)

var deleted = Record{UnixNano: 1799497590508011036, Kind: SpanDelete, Who: "alice", From: "10.0.7.3:1", Node: "n1:7001", Action: "delete", Detail: `["shop/3", "shop/4")`, Count: 1}

func decoded(file []byte) (records []Record) {
	(&files{kind: SpanDelete, node: deleted.Node}).decode(func(r Record) { records = append(records, r) }, file)
	return records
}

func TestEveryFlippedBitOfARecordIsReported(t *testing.T) {
	for bit := range 8 * len(deleted.line()) {
		line := deleted.line()
		line[bit/8] ^= 1 << (bit % 8)
		if got := decoded(line); len(got) != 1 || got[0].Action != damaged {
			t.Fatalf("%q gave %+v", line, got)
		}
	}
}

func TestRecordsOfTheThirdReleaseAndUnfinishedWritesAreNotDamage(t *testing.T) {
	const third = `{"unix_nano":"1799497590508011036","kind":"span-delete","who":"alice","from":"10.0.7.3:1","node":"n1:7001","action":"delete","detail":"[\"shop/3\", \"shop/4\")","count":"1"}` + "\n"
	file := slices.Concat(archiveHeader(nil), []byte(third), deleted.line()[:60], []byte("\n"), deleted.line())
	if got := decoded(file); !slices.Equal(got, []Record{deleted, deleted}) {
		t.Errorf("got %+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(deleted.line())
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, r := range decoded(file) {
			if again := decoded(r.line()); !slices.Equal(again, []Record{r}) {
				t.Errorf("%+v would be archived as %+v", r, again)
			}
		}
	})
}
