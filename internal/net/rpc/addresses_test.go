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

func TestAllAddressesTakeOneHeader(t *testing.T) {
	for _, nodes := range []int{0, 1, 90} {
		var addrs []string
		for i := range nodes {
			addrs = append(addrs, fmt.Sprintf("[fd00::%d]:7001", i))
		}
		asked, _ := metadata.FromOutgoingContext(AskAddresses(t.Context()))
		stream := new(headerStream)
		err := NameAddresses(grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(t.Context(), asked), stream), func() []string { return addrs })
		if got, headers := NamedAddresses(stream.header), len(stream.header[addressesKey]); err != nil || headers > 1 || !slices.Equal(got, addrs) {
			t.Errorf("%d addresses came as %d, in %d headers: %v", nodes, len(got), headers, err)
		}
	}
}
