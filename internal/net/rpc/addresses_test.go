package rpc

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

type headerStream struct {
	grpc.ServerTransportStream
	header metadata.MD
}

func (s *headerStream) SetHeader(header metadata.MD) error {
	s.header = header
	return nil
}

func TestEachPageOfAddressesTakesOneSmallHeader(t *testing.T) {
	for _, nodes := range []int{0, 1, 90, 2000} {
		var addrs, got []string
		for i := range nodes {
			addrs = append(addrs, fmt.Sprintf("node-%d.east.ledger.example:7001", i))
		}
		for after := ""; ; after = got[len(got)-1] {
			asked, _ := metadata.FromOutgoingContext(AskAddresses(t.Context(), after))
			stream := new(headerStream)
			err := NameAddresses(grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(t.Context(), asked), stream), func() []string { return addrs })
			if fields := stream.header[addressesKey]; err != nil || len(fields) != 1 || len(fields[0])*4/3 > 4<<10 {
				t.Fatalf("a page of %d addresses came as %q: %v", nodes, fields, err)
			}
			page := NamedAddresses(stream.header)
			if got = append(got, page...); len(page) == 0 {
				break
			}
		}
		if slices.Sort(addrs); !slices.Equal(got, addrs) {
			t.Errorf("%d addresses came as %d", nodes, len(got))
		}
	}
}
