package node

import (
	"slices"
	"strconv"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestTheLedgerServiceCallsABadRequestInvalid(t *testing.T) {
	t.Parallel()
	node := newCluster(t)[0]
	conn := node.conn()
	wantInvalid := func(what, method string, req proto.Message, opts ...grpc.CallOption) {
		t.Helper()
		var trailer metadata.MD
		err := conn.Invoke(t.Context(), method, req, new(emptypb.Empty), append(opts, grpc.Trailer(&trailer))...)
		if status.Code(err) != codes.InvalidArgument || !slices.Equal(trailer.Get("leasekeeper-error"), []string{"invalid"}) {
			t.Errorf("%s with %s got %v and the trailer %v", method, what, err, trailer)
		}
	}
	sale := &api.Posting{Id: "sale", Amount: 5}
	for what, m := range map[string]*api.Merchant{
		"no merchant": nil,
		"no number":   {Region: "east"},
		"no region":   {Number: 1},
		"two numbers": {Region: "east", Number: 1, NumberIsZero: true},
	} {
		wantInvalid(what, api.Ledger_Post_FullMethodName, &api.PostRequest{Merchant: m, Posting: sale})
		wantInvalid(what, api.Ledger_PostAll_FullMethodName, &api.PostAllRequest{Merchant: m, Postings: []*api.Posting{sale}})
		wantInvalid(what, api.Ledger_Balance_FullMethodName, &api.BalanceRequest{Merchant: m})
		wantInvalid(what, api.Ledger_List_FullMethodName, &api.ListRequest{Merchant: m, Limit: 1})
		wantInvalid(what, api.Ledger_Lookup_FullMethodName, &api.LookupRequest{Merchant: m, Id: sale.Id})
		wantInvalid(what, api.Ledger_Statement_FullMethodName, &api.StatementRequest{Merchant: m, Limit: 1})
	}

	zero := &api.Merchant{Region: "east", NumberIsZero: true}
	huge, data := &api.PostAllRequest{Merchant: zero}, make([]byte, 7000)
	for n := range 10_000 {
		huge.Postings = append(huge.Postings, &api.Posting{Id: strconv.Itoa(n), Amount: 1, Data: data})
	}
	wantInvalid("70 MB", api.Ledger_PostAll_FullMethodName, huge, grpc.MaxCallSendMsgSize(2*rpc.MaxMessage))
	cutShort := new(emptypb.Empty)
	cutShort.ProtoReflect().SetUnknown([]byte{1<<3 | 2, 100})
	wantInvalid("a message that is cut short", api.Ledger_Post_FullMethodName, cutShort)

	books := api.NewLedgerClient(conn)
	//nolint:staticcheck // Its replacement would install gzip in the nodes of this process too.
	conn = value(rpc.Dial(node.cfg.Addr, nil, grpc.WithCompressor(grpc.NewGZIPCompressor())))
	defer conn.Close()
	wantInvalid("gzip", api.Ledger_Post_FullMethodName, &api.PostRequest{Merchant: zero, Posting: sale})

	if receipt := value(books.Post(t.Context(), &api.PostRequest{Merchant: zero, Posting: sale})); receipt.Seq != 1 || receipt.Repeat {
		t.Errorf("the first sound post to merchant 0 got %v", receipt)
	}
	// Some encoders do send a 0.
	sentZero := &api.Merchant{Region: "east"}
	sentZero.ProtoReflect().SetUnknown([]byte{2 << 3, 0})
	if got := value(books.Balance(t.Context(), &api.BalanceRequest{Merchant: sentZero})).Balance; got != sale.Amount {
		t.Errorf("merchant 0 has %d", got)
	}
}
