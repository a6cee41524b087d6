package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
)

// batchWays returns each way for a caller to send a batch. Its calls are tagged with their positions.
func (s *secured) batchWays(who holder) map[string]func(*api.LedgerBatch) ([]*api.BatchAnswer, error) {
	books, ctx := api.NewLedgerClient(s.conn(who.Dialing, 0)), s.t.Context()
	return map[string]func(*api.LedgerBatch) ([]*api.BatchAnswer, error){
		"gRPC": func(req *api.LedgerBatch) ([]*api.BatchAnswer, error) {
			resp, err := books.Batch(ctx, req)
			return resp.GetAnswers(), err
		},
		"a stream": func(req *api.LedgerBatch) (answers []*api.BatchAnswer, _ error) {
			stream := value(books.BatchStream(ctx))
			_, _ = stream.Send(req), stream.CloseSend() // Recv reports their errors.
			for {
				resp, err := stream.Recv()
				if errors.Is(err, io.EOF) {
					return slices.SortedFunc(slices.Values(answers), func(a, b *api.BatchAnswer) int { return int(a.Tag) - int(b.Tag) }), nil
				} else if err != nil {
					return nil, err
				}
				answers = append(answers, resp.Answers...)
			}
		},
		"JSON": func(req *api.LedgerBatch) ([]*api.BatchAnswer, error) {
			caller := http.Client{Transport: &http.Transport{TLSClientConfig: who.Dialing(), DisableKeepAlives: true}}
			reply, err := caller.Post("https://"+s.nodes[0].cfg.HTTP+api.Ledger_Batch_FullMethodName, "application/json", bytes.NewReader(value(protojson.Marshal(req))))
			must(s.t, err)
			defer reply.Body.Close()
			if reply.Header.Get("Leasekeeper-Error") == "invalid" {
				return nil, status.Error(codes.InvalidArgument, reply.Status)
			}
			resp := new(api.LedgerAnswers)
			err = protojson.Unmarshal(value(io.ReadAll(reply.Body)), resp)
			return resp.Answers, err
		},
	}
}

func tagged(calls ...*api.BatchCall) *api.LedgerBatch {
	for i, call := range calls {
		call.Tag = uint64(i)
	}
	return &api.LedgerBatch{Calls: calls}
}

func TestEachCallOfABatchNeedsItsOwnRights(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	who := s.issue("checkout", certs.Client, auth.Grant{Right: auth.LedgerWrite, Prefix: "east/"}, auth.Grant{Right: auth.LedgerRead, Prefix: "central/"})
	var calls []*api.BatchCall
	var denied []bool
	// Every kind of call is tried, so a new one cannot be overlooked. Each comes twice, since posts to one account take another path.
	kinds := new(api.BatchCall).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range 2 * kinds.Len() {
		kind := kinds.Get(i / 2)
		reads := slices.Contains([]protoreflect.Name{"balance", "get_account", "payment", "list_holds"}, kind.Name())
		for _, region := range []string{"east", "central", "west"} {
			call := new(api.BatchCall)
			naming(call.ProtoReflect().Mutable(kind).Message(), region)
			calls, denied = append(calls, call), append(denied, region == "west" || region == "central" && !reads)
		}
	}
	for way, send := range s.batchWays(who) {
		answers := value(send(tagged(calls...)))
		for i, call := range calls {
			if (answers[i].GetError().GetName() == "denied") != denied[i] {
				t.Errorf("by %s, %v got %v", way, call, answers[i])
			}
		}
	}
	eventually(t, func() error {
		page := value(api.NewSecurityClient(s.conn(s.admin.Dialing, 0)).Audit(t.Context(), &api.AuditRequest{Who: "checkout"}))
		return mentions(page.String(), `west/1`)
	})
}

func TestEachCallOfABatchGetsItsOwnAnswer(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	for way, send := range s.batchWays(s.admin) {
		account := func(n uint32) *api.Merchant { return &api.Merchant{Region: way, Number: n} }
		expect := func(want string, calls ...string) {
			t.Helper()
			req := new(api.LedgerBatch)
			text := strings.NewReplacer("A", string(value(protojson.Marshal(account(1)))), "B", string(value(protojson.Marshal(account(2))))).Replace(strings.Join(calls, ","))
			must(t, protojson.Unmarshal([]byte(`{"calls":[`+text+`]}`), req))
			var got []string
			for _, a := range value(send(tagged(req.Calls...))) {
				sum := a.GetPost().GetBalance() + a.GetBalance().GetBalance() + a.GetOpenAccount().GetBalance()
				for _, r := range a.GetTransfer().GetReceipts() {
					sum = 100*sum + r.Balance
				}
				if got = append(got, a.GetError().GetName()); a.GetError() == nil {
					got[len(got)-1] = fmt.Sprint(sum)
				}
			}
			if strings.Join(got, " ") != want {
				t.Errorf("by %s: got %v, want %s", way, got, want)
			}
		}
		expect("0 0 invalid invalid", `{"open_account":{"merchant":A,"currency":"EUR"}}`, `{"open_account":{"merchant":B,"currency":"EUR"}}`, `{"open_account":{"merchant":B}}`, `{}`)
		post := func(to, posting string) string { return `{"post":{"merchant":` + to + `,"posting":` + posting + `}}` }
		expect("10 7 declined invalid conflict 10 4",
			post("A", `{"id":"a","amount":10}`), post("B", `{"id":"a","amount":7}`), post("A", `{"id":"b","amount":-11,"floor":0}`), post("A", `{"amount":1}`),
			post("A", `{"id":"a","amount":9}`), post("A", `{"id":"a","amount":10}`), post("A", `{"id":"c","amount":-6,"floor":0}`))
		expect("308 declined",
			`{"transfer":{"id":"t","legs":[{"merchant":A,"amount":-1},{"merchant":B,"amount":1}]}}`,
			`{"transfer":{"id":"u","legs":[{"merchant":A,"amount":-9,"floor":0},{"merchant":B,"amount":9}]}}`)
		expect("3 8 invalid", `{"balance":{"merchant":A}}`, `{"balance":{"merchant":B}}`, `{"balance":{}}`)
		expect("")

		calls := make([]*api.BatchCall, ledger.MaxBatch+1)
		for i := range calls {
			calls[i] = &api.BatchCall{Call: &api.BatchCall_Balance{Balance: &api.BalanceRequest{Merchant: account(uint32(1 + i%2))}}}
		}
		if _, err := send(tagged(calls...)); status.Code(err) != codes.InvalidArgument {
			t.Errorf("by %s, a batch that is too long got %v", way, err)
		}
		answers := value(send(tagged(calls[:ledger.MaxBatch]...)))
		for i := range ledger.MaxBatch {
			if answers[i].GetBalance().GetBalance() != int64(3+i%2*5) {
				t.Fatalf("by %s, call %d of the longest batch got %v", way, i, answers[i])
			}
		}
	}
}
