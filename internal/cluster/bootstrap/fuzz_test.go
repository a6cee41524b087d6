package bootstrap_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap/bootstraptest"
)

// Whatever plan init would accept, every node can read.
func FuzzLayout(f *testing.F) {
	f.Add(bootstrap.LayoutExample)
	f.Fuzz(func(t *testing.T, file string) {
		layout, err := bootstrap.ParseLayout(strings.NewReader(file))
		if err != nil {
			return
		}
		if plan, err := bootstrap.NewPlan("test", bootstraptest.Nodes(6), layout); err == nil {
			checkRoundTrip(t, plan)
		}
	})
}

// The input is what is compressed, since a fuzzer would never get past the checksum.
func FuzzPlan(f *testing.F) {
	encoded := ledger(f, 6, 6).Encode()
	zipped, err := gzip.NewReader(bytes.NewReader(encoded[1:]))
	if err != nil {
		f.Fatal(err)
	}
	plain, err := io.ReadAll(zipped)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(plain)
	f.Fuzz(func(t *testing.T, plain []byte) {
		data := bytes.NewBuffer([]byte{encoded[0]})
		zip := gzip.NewWriter(data)
		if _, err := zip.Write(plain); errors.Join(err, zip.Close()) != nil {
			t.Fatal("cannot compress in memory")
		}
		if plan, err := bootstrap.Decode(data.Bytes()); err == nil {
			checkRoundTrip(t, plan)
		}
	})
}

func checkRoundTrip(t *testing.T, plan *bootstrap.Plan) {
	again, err := bootstrap.Decode(plan.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(again.Encode(), plan.Encode()) {
		t.Fatal("the plan has changed on the way")
	}
}
