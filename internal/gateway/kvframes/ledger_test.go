package kvframes_test

import (
	"context"
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/ledger"
)

// typed is a client of a cluster that takes the ledger's own operations.
type typed struct{ client.Requester }

func (typed) LedgerSupport() api.LedgerSupport { return api.LedgerSupport_LEDGER_SUPPORT_OPS }

// ledgerRequests returns the encoded requests of the ledger's main calls.
func ledgerRequests(t testing.TB) map[string][]byte {
	var last []byte
	books := ledger.New(typed{client.Through(func(_ context.Context, req *api.Request) (_ *api.Response, err error) {
		last, err = req.MarshalVT()
		return nil, errors.Join(err, errors.ErrUnsupported)
	})})
	sent := func(_ any, err error) []byte {
		if !errors.Is(err, errors.ErrUnsupported) {
			t.Fatalf("the call sent no request: %v", err)
		}
		return last
	}
	merchant := ledger.Merchant{Region: "east", Number: 42}
	return map[string][]byte{
		"balance": sent(books.Balance(t.Context(), merchant)),
		"list":    sent(books.List(t.Context(), merchant, 50)),
		"post":    sent(books.Post(t.Context(), merchant, ledger.Posting{ID: "order-1", Amount: 1, Data: make([]byte, 1024)})),
	}
}

// A field that the ledger begins to send must be added to requests.go, or every post is decoded twice.
func TestTheLedgersRequestsAreOrdinary(t *testing.T) {
	for name, data := range ledgerRequests(t) {
		if req, _ := kvframes.DecodeOrdinary(data); req == nil {
			t.Errorf("a %s needs the generated decoder", name)
		}
	}
}

func BenchmarkDecodeRequest(b *testing.B) {
	for name, data := range ledgerRequests(b) {
		b.Run(name+"/arena", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, memory := kvframes.DecodeOrdinary(data)
				memory.Free()
			}
		})
		b.Run(name+"/generated", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := new(api.Request).UnmarshalVT(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
