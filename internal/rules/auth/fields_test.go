package auth

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tallybrook.example/leasekeeper/api"
)

// These list every field of text or bytes that a client can send in our own API, since any
// such field could name a key. etcd's requests are translated into these before they are checked.
var (
	keyFields = map[string]Right{
		"Condition.key": Read, "Condition.end": Read, "Get.key": Read, "Scan.start": Read, "Scan.end": Read,
		"FeedRequest.start": Read, "FeedRequest.end": Read,
		"Put.key": Write, "Pair.key": Write, "Add.key": Write, "Delete.key": Write, "DeleteRange.start": Write, "DeleteRange.end": Write,
	}
	otherFields = []string{
		// These are values and IDs, which are stored under keys that are checked.
		"Condition.value", "Put.value", "Pair.value", "RequestID.nonce", "Posting.id", "Posting.data", "LookupRequest.id", "StatementRequest.after",
		"StatementRequest.from_date", "StatementRequest.to_date", "OpenAccountRequest.currency",
		"LedgerTransferRequest.id", "LedgerTransferRequest.data", "LedgerHoldRequest.id", "CaptureRequest.hold", "VoidRequest.hold",
		"FindArchived.ids", "Post.id", "Post.data", "AccountHint.currency", "TransferCall.id", "TransferCall.data", "LedgerCall.void", "LedgerCall.open", "LedgerCall.lookup", "LedgerCall.answered",
		"LegOp.currency", "LegOp.hold", "LegOp.stopped",
		"Posting.effective_date", "LedgerTransferRequest.effective_date", "BalanceRequest.at", "TrialBalanceRequest.at", "ClosePeriodRequest.date", "SetBooksRequest.zone",
		"RulesCall.currency",
		"LegOp.annex", "LegOp.data_hash", "FindCall.id", "FindCall.name", "TransferLink.id", "TransferLink.name", "MetadataPair.key", "MetadataPair.value", "TransferTerms.hold",
		"GetTransferRequest.id", "ReverseRequest.of", "LedgerTransferRequest.MetadataEntry.key", "LedgerTransferRequest.MetadataEntry.value",
		"Post.adjusts", "HoldsCall.after", "AdjustHoldRequest.hold", "AdjustHoldRequest.id", "ListHoldsRequest.after",
		// Anybody may take a reference that is free. The account to which one leads is checked once that is known.
		"TransferTerms.refs", "LedgerTransferRequest.refs", "GetTransferRequest.ref",
		// Narrow replaces these.
		"FindRefCall.prefixes",
		// Only an admin may send these.
		"RetentionPolicy.prefix", "RetentionPolicy.cold",
		// This only narrows a listing's prefix.
		"ListAccountsRequest.after",
		// These are checked by MayUseAccounts.
		"Merchant.region", "Merchant.name", "ListAccountsRequest.prefix", "LedgerFeedRequest.prefix", "TrialBalanceRequest.prefix",
		// A cursor is only a time, and a session refuses a subscription that is outside its feed's span.
		"FeedRequest.cursor", "LedgerFeedRequest.cursor", "Subscription.start", "Subscription.end",
		// These count only under a node's seal.
		"EpochSpan.start", "EpochSpan.end", "EpochSpan.seal",
		// These find routes, which every client with a right to some key may see.
		"LocateRequest.key", "LocateRequest.end",
	}
	// forNodes has the operations that no client may send, whatever is in them.
	forNodes = []string{"Op.import", "Op.step"}
)

// fieldPath leads from a request to one of its fields.
type fieldPath []protoreflect.FieldDescriptor

func (p fieldPath) name() string {
	return strings.TrimPrefix(string(p[len(p)-1].FullName()), "leasekeeper.v1.")
}

func (p fieldPath) String() (text string) {
	for _, field := range p {
		text += "." + string(field.Name())
	}
	return text
}

// pathsIn returns every way to a field of text or bytes, or to one for nodes, that passes no field twice.
func pathsIn(m protoreflect.MessageDescriptor, from fieldPath) (paths []fieldPath) {
	for i := range m.Fields().Len() {
		field := m.Fields().Get(i)
		switch path := append(slices.Clip(from), field); {
		case field.Kind() == protoreflect.BytesKind, field.Kind() == protoreflect.StringKind, slices.Contains(forNodes, path.name()):
			paths = append(paths, path)
		case field.Message() != nil && !slices.Contains(from, field):
			paths = append(paths, pathsIn(field.Message(), path)...)
		}
	}
	return paths
}

// build returns a request that has the text at the end of the path, and keys that start with m/ elsewhere on it.
func (p fieldPath) build(t *testing.T, text string) proto.Message {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(p[0].ContainingMessage().FullName())
	if err != nil {
		t.Fatal(err)
	}
	req := kind.New()
	m := req
	for _, field := range p {
		for name, key := range map[protoreflect.Name]string{"key": "m/1", "start": "m/1", "end": "m/9", "account": "m/{00000009}"} {
			if other := m.Descriptor().Fields().ByName(name); other != nil {
				m.Set(other, protoreflect.ValueOfBytes([]byte(key)))
			}
		}
		switch {
		case field.Kind() == protoreflect.BytesKind:
			m.Set(field, protoreflect.ValueOfBytes([]byte(text)))
		case field.Kind() == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOfString(text))
		case field.IsList():
			m = m.Mutable(field).List().AppendMutable().Message()
		default:
			m = m.Mutable(field).Message()
		}
	}
	return req.Interface()
}

// clientCalls yields the class and the request of each call in our own API that a client may make.
func clientCalls(yield func(Class, protoreflect.MessageDescriptor) bool) {
	for _, call := range Calls() {
		found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(call[1:], "/", ".")))
		method, ok := found.(protoreflect.MethodDescriptor)
		if ok && strings.HasPrefix(call, "/leasekeeper.") && (&Caller{Role: Client}).MayCall(ClassOf(call)) == nil && !yield(ClassOf(call), method.Input()) {
			return
		}
	}
}

func TestEveryFieldThatCanNameAKeyIsCheckedWhereverItOccurs(t *testing.T) {
	unseen := slices.Concat(slices.Collect(maps.Keys(keyFields)), otherFields, forNodes)
	for class, request := range clientCalls {
		for _, path := range pathsIn(request, nil) {
			name := path.name()
			unseen = slices.DeleteFunc(unseen, func(listed string) bool { return listed == name })
			expect := func(who *Caller, text string, allowed bool) {
				req := path.build(t, text)
				err := who.MayUseAccounts(class, req)
				if frame, ok := req.(*api.Requests); ok {
					req = frame.Requests[0]
				}
				if single, ok := req.(*api.Request); ok {
					_, err = who.MaySend(single.Batch)
				}
				if pull, ok := req.(*api.PullRequest); ok {
					req = pull.Feed
				}
				if feed, ok := req.(*api.FeedRequest); ok {
					err = who.MayFollow(feed)
				}
				if (err == nil) != allowed {
					t.Errorf("%s%v = %q, with the rights %v, gave %v", request.Name(), path, text, who.Rights.Grants(), err)
				}
			}
			switch {
			case keyFields[name] != "":
				expect(clientWith(Grant{Write, "m/"}), "m/5", true)
				expect(clientWith(Grant{Write, "m/"}), "z", false)
				expect(clientWith(Grant{Read, "m/"}), "m/5", keyFields[name] == Read)
				expect(clientWith(Grant{LedgerWrite, ""}), "m/5", false)
			case name == "LedgerOp.account", name == "LegCall.account", name == "TransferLink.account":
				expect(clientWith(Grant{LedgerWrite, "m/"}), "m/{00000001}", true)
				expect(clientWith(Grant{Write, "m/"}), "m/{00000001}", true)
				expect(clientWith(Grant{LedgerWrite, "m/"}), "z/{00000001}", false)
				expect(clientWith(Grant{LedgerRead, "m/"}), "m/{00000001}", false)
				expect(clientWith(Grant{LedgerWrite, "m/"}), "m/{00000001~e/{00000002}", false)
			case name == "Merchant.name":
				expect(clientWith(Grant{Write, "m/"}), "m/a", true)
				expect(clientWith(Grant{Write, "m/"}), "z/a", false)
				expect(clientWith(Grant{LedgerWrite, "m/"}), "m/a", request.Name() != "LowerFloorRequest")
				expect(clientWith(Grant{LedgerRead, "m/"}), "m/7", class == ReadsLedger)
			case request.Name() == "LowerFloorRequest":
				expect(clientWith(Grant{Write, "m/"}), "m/", true)
				expect(clientWith(Grant{Write, "m/"}), "z", false)
				expect(clientWith(Grant{LedgerWrite, ""}), "m/", false)
			case name == "Merchant.region", strings.HasSuffix(name, "Request.prefix"):
				expect(clientWith(Grant{LedgerWrite, "m/"}), "m/", true)
				expect(clientWith(Grant{LedgerWrite, "m/"}), "z", false)
				expect(clientWith(Grant{LedgerRead, "m/"}), "m/", class == ReadsLedger)
			case slices.Contains(forNodes, name):
				expect(&Caller{Role: Admin}, "", false)
			case !slices.Contains(otherFields, name):
				t.Errorf("%s is new: if it can name a key or an account, check it in this package, and in any case list it above", name)
			}
		}
	}
	if len(unseen) > 0 {
		t.Errorf("no request has the listed fields %v", unseen)
	}
}

func TestALegNeedsTheRightToItsKeys(t *testing.T) {
	leg := &api.Op{Op: &api.Op_Ledger{Ledger: &api.LedgerOp{Account: []byte("m/{00000001}"), Call: &api.LedgerOp_Leg{Leg: new(api.LegOp)}}}}
	b := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: &api.Transaction{Parts: []*api.Part{{Batch: &api.Batch{ThenOps: []*api.Op{leg}}}}}}}}}
	for right, allowed := range map[Right]bool{Write: true, LedgerWrite: false} {
		if _, err := clientWith(Grant{right, "m/"}).MaySend(b); (err == nil) != allowed {
			t.Errorf("the right %v gave %v", right, err)
		}
	}
}
