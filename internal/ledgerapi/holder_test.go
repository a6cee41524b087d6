package ledgerapi

import (
	"bytes"
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// transferAt has a new node make a transfer, and answers each of its requests with answer.
func transferAt(nonce byte, answer func(*api.Request) *api.Response) *api.Response {
	hint := &api.AccountHint{Currency: "EUR"}
	legs := []*api.LegCall{{Account: []byte("east/{00000001}"), Amount: -1, Hint: hint}, {Account: []byte("west/{00000002}"), Amount: 1, Hint: hint}}
	op := &api.LedgerOp{Account: legs[0].Account, Call: &api.LedgerOp_Whole{Whole: &api.LedgerCall{
		Call: &api.LedgerCall_Transfer{Transfer: &api.TransferCall{Id: []byte("t"), Legs: legs}},
	}}}
	req := &api.Request{
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Ledger{Ledger: op}}}}, After: 7, RecoveryEpoch: 3,
		Id: &api.RequestID{UnixMilli: 1_800_000_000_000, Nonce: bytes.Repeat([]byte{nonce}, batch.NonceBytes)},
	}
	answered := make(chan *api.Response)
	h := NewHolder("", nil, func(_ context.Context, req *api.Request) *api.Response { return answer(req) })
	h.Serve(op, req, nil, func(resp *api.Response) { answered <- resp })
	return <-answered
}

func refusal(code api.Code) *api.Response { return &api.Response{Error: &api.Error{Code: code}} }

func TestARetryAtAnotherNodeSendsTheSameTransactions(t *testing.T) {
	sentFor := func(nonce byte) (sent []*api.Request) {
		transferAt(nonce, func(req *api.Request) *api.Response {
			if sent = append(sent, req); len(sent) == 1 {
				return refusal(api.Code_CODE_ABORTED)
			}
			return refusal(api.Code_CODE_OUTCOME_UNKNOWN)
		})
		if len(sent) != 2 || batch.TransactionOf(sent[0].Batch) == nil || sent[0].After != 7 || sent[0].RecoveryEpoch != 3 {
			t.Fatalf("the node sent %v", sent)
		}
		return sent
	}
	first, retry, another := sentFor(1), sentFor(1), sentFor(2)
	if !proto.Equal(first[0], retry[0]) || !proto.Equal(first[1], retry[1]) {
		t.Errorf("the first node sent %v, and the second %v", first, retry)
	}
	if proto.Equal(first[0].Id, first[1].Id) || proto.Equal(first[0].Id, another[0].Id) {
		t.Error("an ID was used again after an abort, or by another call")
	}
}

func TestACallerIsToldWhetherToTryAnotherNode(t *testing.T) {
	for inner, want := range map[api.Code]api.Code{
		api.Code_CODE_OUTCOME_UNKNOWN: api.Code_CODE_OUTCOME_UNKNOWN,
		api.Code_CODE_UNAVAILABLE:     api.Code_CODE_UNAVAILABLE,
		api.Code_CODE_OVERLOADED:      api.Code_CODE_OVERLOADED,
		api.Code_CODE_OLDER_EPOCH:     api.Code_CODE_OLDER_EPOCH,
		api.Code_CODE_DISK_FULL:       api.Code_CODE_LEDGER,
		api.Code_CODE_KEYS_LOST:       api.Code_CODE_LEDGER,
	} {
		if got := transferAt(1, func(*api.Request) *api.Response { return refusal(inner) }); got.Error.GetCode() != want {
			t.Errorf("after %v, the caller got %v", inner, got)
		}
	}
}

// A router has every later write follow the timestamps of its responses, so one that no range gave would stop them all.
func TestACallIsAnsweredOnlyWithTimestampsThatRangesGave(t *testing.T) {
	for _, given := range []int64{0, 5, 9} {
		got := transferAt(1, func(*api.Request) *api.Response {
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}, Timestamp: given}
		})
		if got.Timestamp != given {
			t.Errorf("a range gave the timestamp %d, and the caller got %d", given, got.Timestamp)
		}
	}
}
