package ledgerapi

import (
	"bytes"
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

func TestEveryRequestHasItsMerchantWhereTheDecoderLooks(t *testing.T) {
	methods := api.File_leasekeeper_v1_ledger_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		input := methods.Get(i).Input()
		if field := input.Fields().ByName("merchant"); field != nil {
			if field.Number() != merchantField || field.Message().Fields().ByName("number").Number() != numberField {
				t.Errorf("%s has its merchant in field %d", input.Name(), field.Number())
			}
		}
	}
}

// Looking for a 0 must change no other answer of the decoder.
func FuzzZeroKeeping(f *testing.F) {
	f.Add([]byte("\x0a\x08\x0a\x04east\x10\x00"))
	f.Add([]byte("\x0a\x02\x10\x07\x0a\x02\x10\x00\x12\x02\x10\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		plain, kept := new(api.PostRequest), new(api.PostRequest)
		plainErr, keptErr := plain.UnmarshalVT(data), zeroKeeping{kept}.UnmarshalVT(data)
		if m := plain.Merchant; plainErr == nil && m != nil && m.Number == 0 {
			m.NumberIsZero = m.NumberIsZero || kept.Merchant.NumberIsZero
		}
		if (plainErr == nil) != (keptErr == nil) || !bytes.Equal(encoded(t, plain), encoded(t, kept)) {
			t.Errorf("got %q and %v, want %q and %v", encoded(t, kept), keptErr, encoded(t, plain), plainErr)
		}
	})
}

func encoded(t *testing.T, req *api.PostRequest) []byte {
	data, err := req.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAMerchantsNameAndNumberMustAgree(t *testing.T) {
	const name = "east/acct_1/reserve"
	named, _ := ledger.ParseMerchant(name)
	for _, m := range []*api.Merchant{{Name: name}, Merchant(named), {Region: named.Region, NumberIsZero: true}} {
		if got, err := merchantOf(m); err != nil || got != named {
			t.Errorf("%v is %v, %v", m, got, err)
		}
	}
	for _, m := range []*api.Merchant{{Name: name, Region: "east"}, {Name: name, Number: 7}, {Name: "east/7", NumberIsZero: true}, {Name: "east", Region: "east", Number: 7}} {
		if got, err := merchantOf(m); !errors.Is(err, ledger.ErrInvalid) {
			t.Errorf("%v is %v, %v", m, got, err)
		}
	}
}
