package cli

import "testing"

func FuzzTxn(f *testing.F) {
	f.Add([]byte("if version a = 0\nthen add n 1 min 0 as n\nput a/${n:20} \"b\\xff\"\nelse scan a reverse limit 2\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		if parsed, err := parseTxn(file); parsed == nil && err == nil {
			t.Fatal("it gave neither a transaction nor an error")
		}
	})
}
