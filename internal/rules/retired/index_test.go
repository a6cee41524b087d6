package retired

import (
	"reflect"
	"testing"
	"time"
)

func TestEveryEntryIsFoundThroughAnIndexThatStaysSmall(t *testing.T) {
	var x Index
	var object []byte
	name := NewObject(time.Now())
	store := func(content []byte) (at Place) {
		object, at = Seal(name, object, content)
		return at
	}
	const blocks = Fanout*Fanout*Fanout + Fanout + 1
	for n := range blocks {
		x.Add(AppendEntry(AppendEntry(nil, []byte{byte(n)}), nil), 2, store)
		if decoded, err := DecodeIndex(x.Encode()); err != nil || !reflect.DeepEqual(decoded, x) || len(x.Pointers) > 3*(Fanout-1) {
			t.Fatalf("after %d blocks, the index has %d pointers, and decodes with %v", n+1, len(x.Pointers), err)
		}
	}
	for seq := int64(1); seq <= 2*blocks; seq++ {
		for pointers := x.Pointers; ; {
			i, _ := pointers.Find(seq)
			p := pointers[i]
			block, err := p.Open(append([]byte(nil), object[p.Offset:][:p.Length]...))
			if err == nil && p.Level == 0 {
				if values, err := Entries(block, 2); err != nil || values[0][0] != byte((seq-1)/2) {
					t.Fatalf("entry %d is in %v, %v", seq, values, err)
				}
				break
			} else if err == nil {
				pointers, err = p.Children(block)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, found := x.Pointers.Find(2*blocks + 1); found {
		t.Error("it has an entry too many")
	}
}

func FuzzDecoders(f *testing.F) {
	x := Index{Summary: Summary{Balance: -5, Mimics: true}, Pointers: Pointers{{First: 1, Last: 9}, {First: 10, Last: 10}}}
	f.Add(x.Encode(), int64(1))
	f.Add(x.Pointers.Append(nil), int64(10))
	f.Add(AppendEntry(nil, []byte("entry")), int64(1))
	f.Fuzz(func(t *testing.T, data []byte, n int64) {
		if values, err := Entries(data, n); err == nil && int64(len(values)) != n {
			t.Errorf("a block of %d entries has %d", n, len(values))
		}
		children, err := Pointer{First: 1, Last: n, Level: 1}.Children(data)
		if _, found := children.Find(n); err == nil && !found {
			t.Errorf("%v lack entry %d", children, n)
		}
		if x, err := DecodeIndex(data); err == nil {
			if again, err := DecodeIndex(x.Encode()); err != nil || !reflect.DeepEqual(again, x) {
				t.Errorf("%+v became %+v, %v", x, again, err)
			}
		}
	})
}
