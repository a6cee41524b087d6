package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/web"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// secured is five nodes with TLS.
type secured struct {
	t     *testing.T
	ca    *certs.Authority
	nodes []*testNode
	admin holder
}

// holder has one certificate.
type holder struct {
	dir string
	*certs.Keyring
}

func newSecured(t *testing.T) *secured {
	s := &secured{t: t, ca: newAuthority(t), nodes: []*testNode{newNode(t), newNode(t), newNode(t), newNode(t), newNode(t)}}
	for _, n := range s.nodes {
		n.cfg.Certs = issue(t, s.ca, certs.Node)
	}
	startAll(s.nodes)
	s.admin = s.issue("alice", certs.Admin)
	s.awaitReadiness(s.nodes[0], "init")
	value(admin.SendInit(t.Context(), api.NewAdminClient(s.conn(s.admin.Dialing, 0)), &api.InitRequest{Nodes: 5}))
	for _, n := range s.nodes {
		s.awaitReadiness(n, "200 OK")
	}
	return s
}

func (s *secured) awaitReadiness(n *testNode, want string) {
	eventually(s.t, func() error { return mentions(page(s.admin.Dialing(), "https://"+n.cfg.HTTP+"/readyz"), want) })
}

func (s *secured) issue(name string, role certs.Role, grants ...auth.Grant) holder {
	dir := s.t.TempDir()
	value(s.ca.Issue(dir, certs.Identity{Name: name, Role: role, Hosts: []string{"127.0.0.1"}, Grants: grants}, time.Now().Add(time.Hour)))
	return holder{dir, value(certs.Load(dir, role, ""))}
}

func (s *secured) conn(security rpc.Security, node int) *grpc.ClientConn {
	conn := value(rpc.Dial(s.nodes[node].cfg.Addr, security))
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

func (s *secured) revoke(by holder, node int, key auth.KeyID) error {
	return second(api.NewSecurityClient(s.conn(by.Dialing, node)).Revoke(s.t.Context(), &api.RevokedKeys{Keys: []*api.RevokedKey{{Key: key[:]}}}))
}

// A row of the table lists the kinds of certificate that may make its call. All others must be
// refused. The restricted ones have their right to the prefix east/.
const (
	operators     = "admin node"
	unrestricted  = operators + " client"
	writers       = unrestricted + " write"
	readers       = writers + " read"
	ledgerWriters = writers + " ledger-write"
	clients       = readers + " ledger-write ledger-read"
	certified     = clients + " monitor"
	probes        = certified + " none"
)

// everyKind returns one caller for each kind of certificate.
func (s *secured) everyKind() map[string]rpc.Security {
	trusting := func(shown *tls.Config) rpc.Security {
		return func() *tls.Config {
			return &tls.Config{RootCAs: s.admin.Dialing().RootCAs, GetClientCertificate: shown.GetClientCertificate}
		}
	}
	revoked := s.issue("revoked", certs.Admin)
	must(s.t, s.revoke(s.admin, 0, revoked.Key()))
	kinds := map[string]rpc.Security{
		"none": trusting(&tls.Config{}), "revoked": revoked.Dialing,
		"foreign": trusting(value(certs.Load(issue(s.t, newAuthority(s.t), certs.Admin), certs.Admin, "")).Dialing()),
	}
	for _, role := range certs.Roles {
		kinds[role.String()] = s.issue(role.String(), role).Dialing
	}
	for _, right := range auth.AllRights {
		kinds[string(right)] = s.issue(string(right), certs.Client, auth.Grant{Right: right, Prefix: "east/"}).Dialing
	}
	return kinds
}

// attempt is a request, and who may send it.
type attempt struct {
	allowed string
	req     proto.Message
}

// eastAndWest returns an attempt within the restricted certificates' prefix, and one outside it.
func eastAndWest(allowed string, in func(region string) proto.Message) []attempt {
	return []attempt{{allowed, in("east")}, {unrestricted, in("west")}}
}

func kvAttempts() []attempt {
	request := func(ops ...*api.Op) *api.Request { return &api.Request{Batch: &api.Batch{ThenOps: ops}} }
	put := func(key string) *api.Op { return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key)}}} }
	return slices.Concat(
		eastAndWest(readers, func(r string) proto.Message {
			return request(&api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte(r + "/k")}}})
		}),
		eastAndWest(readers, func(r string) proto.Message {
			return request(&api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: []byte("east/"), End: []byte(r + "0"), Reverse: true}}})
		}),
		eastAndWest(writers, func(r string) proto.Message { return request(put(r + "/k")) }),
		eastAndWest(writers, func(r string) proto.Message {
			return request(&api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte("east/~"), End: []byte(r + "/a")}}})
		}),
		eastAndWest(writers, func(r string) proto.Message {
			return request(&api.Op{Op: &api.Op_PutMany{PutMany: &api.PutMany{Pairs: []*api.Pair{{Key: []byte("east/a")}, {Key: []byte(r + "/b")}}}}})
		}),
		eastAndWest(writers, func(r string) proto.Message {
			parts := []*api.Part{{Batch: request(put("east/a")).Batch}, {Batch: request(put(r + "/b")).Batch}}
			return request(&api.Op{Op: &api.Op_Transaction{Transaction: &api.Transaction{Parts: parts}}})
		}),
	)
}

// naming returns a request to the ledger in which every account, and any prefix, is in the region.
func naming(m protoreflect.Message, region string) proto.Message {
	if account, ok := m.Interface().(*api.Merchant); ok {
		account.Region, account.Number = region, 1
	}
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.Name() == "prefix":
			m.Set(field, protoreflect.ValueOfString(region+"/"))
		case field.Message() == nil, field.IsMap():
		case field.IsList():
			naming(m.Mutable(field).List().AppendMutable().Message(), region)
		default:
			naming(m.Mutable(field).Message(), region)
		}
	}
	return m.Interface()
}

func methodOf(call string) protoreflect.MethodDescriptor {
	return value(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(call[1:], "/", ".")))).(protoreflect.MethodDescriptor)
}

func newMessage(of protoreflect.MessageDescriptor) protoreflect.Message {
	return value(protoregistry.GlobalTypes.FindMessageByName(of.FullName())).New()
}

// tableOfCalls has every call on the clients' port. It is written out here, and not taken from package auth.
func tableOfCalls() map[string][]attempt {
	table := map[string][]attempt{}
	add := func(service, methods string, attempts ...attempt) {
		for method := range strings.FieldsSeq(methods) {
			table["/"+service+"/"+method] = attempts
		}
	}
	// A call that would change the cluster gets a request that cannot be decoded, which is found only once it has been allowed.
	empty, garbled := &emptypb.Empty{}, &emptypb.Empty{}
	garbled.ProtoReflect().SetUnknown([]byte{0xff})
	const v1, etcd = "leasekeeper.v1.", "etcdserverpb."
	add(v1+"KV", "Do Stream", kvAttempts()...)
	add(v1+"KV", "Locate", attempt{clients, empty})
	feedOf := func(region string) *api.FeedRequest {
		return &api.FeedRequest{Start: []byte("east/"), End: []byte(region + "0"), Cursor: "ends an allowed feed at once"}
	}
	add(v1+"Feed", "Follow", append(eastAndWest(readers, func(r string) proto.Message { return feedOf(r) }), attempt{operators, &api.FeedRequest{Parts: true}})...)
	add(v1+"Ledger", "Feed", eastAndWest(clients, func(r string) proto.Message { return &api.LedgerFeedRequest{Prefix: r + "/", Cursor: feedOf(r).Cursor} })...)
	add(v1+"Ledger", "TrialBalance", eastAndWest(clients, func(r string) proto.Message { return &api.TrialBalanceRequest{Prefix: r + "/}is refused once allowed"} })...)
	add(v1+"Ledger", "Batch BatchStream", attempt{clients, empty}) // TestEachCallOfABatchNeedsItsOwnRights has their calls.
	add(v1+"Ledger", "TornTransfers SetBooks ClosePeriod", attempt{unrestricted, empty})
	add(v1+"Ledger", "GetBooks", attempt{clients, empty})
	add(v1+"Ledger", "SetRetention GetRetention", attempt{operators, empty})
	add(v1+"Feed", "Pull", eastAndWest(readers, func(r string) proto.Message { return &api.PullRequest{Feed: feedOf(r), Credit: 1} })...)
	for allowed, methods := range map[string]string{clients: "Balance List Lookup GetTransfer ListHolds Statement GetAccount ListAccounts Reconcile", ledgerWriters: "Post PostAll Transfer Reverse Hold AdjustHold Capture Void OpenAccount CloseAccount FreezeAccount UnfreezeAccount", writers: "LowerFloor"} {
		for method := range strings.FieldsSeq(methods) {
			request := methodOf("/" + v1 + "Ledger/" + method).Input()
			add(v1+"Ledger", method, eastAndWest(allowed, func(r string) proto.Message { return naming(newMessage(request), r) })...)
		}
	}
	add(v1+"Admin", "Status Ranges Explain Remaining SafeToStop ListPlacement PlacementProgress", attempt{operators, empty})
	add(v1+"Admin", "Init Split Merge Transfer MarkNode Confirm SetPlacement", attempt{operators, garbled})
	add(v1+"Upgrade", "Status Finalize", attempt{operators, empty})
	add(v1+"Backup", "Describe Identify Hold Resume ListPins ListUnmarked Release Export Checksum Load LastLoaded ChangeLoss FinishShard FinishRestore NoteBackup ForgetBackup", attempt{operators, garbled})
	add(v1+"Recovery", "ListCopies Enlist Bar ReadCopy MendCopy Rebuild Choose Settle", attempt{operators, garbled})
	add(v1+"Keys", "Status Rotate", attempt{operators, garbled})
	add(v1+"Scrub", "Inventory CheckTables CompareRange", attempt{operators, garbled})
	add(v1+"Security", "Revoke ListRevoked Audit Top", attempt{operators, empty})

	add(etcd+"KV", "Range RangeStream", eastAndWest(readers, func(r string) proto.Message { return &pb.RangeRequest{Key: []byte("east/"), RangeEnd: []byte(r + "0")} })...)
	add(etcd+"KV", "Put", eastAndWest(writers, func(r string) proto.Message { return &pb.PutRequest{Key: []byte(r + "/k")} })...)
	add(etcd+"KV", "DeleteRange", eastAndWest(writers, func(r string) proto.Message {
		return &pb.DeleteRangeRequest{Key: []byte(r + "/a"), RangeEnd: []byte(r + "/z"), PrevKv: true}
	})...)
	add(etcd+"KV", "Txn", eastAndWest(writers, func(r string) proto.Message {
		return &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(r + "/k")}}}}}
	})...)
	add(etcd+"Maintenance", "Alarm", attempt{clients, empty})
	add(etcd+"Watch", "Watch", eastAndWest(readers, func(r string) proto.Message {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("east/"), RangeEnd: []byte(r + "0")}}}
	})...)
	add(etcd+"KV", "Compact", attempt{clients, empty})
	add(etcd+"Lease", "LeaseGrant LeaseRevoke LeaseKeepAlive LeaseTimeToLive LeaseLeases", attempt{clients, empty})
	add(etcd+"Maintenance", "Status Defragment Hash HashKV Snapshot MoveLeader Downgrade", attempt{"", empty})

	add("grpc.health.v1.Health", "Check List Watch", attempt{clients, empty})
	add("grpc.reflection.v1.ServerReflection", "ServerReflectionInfo", attempt{clients, empty})
	add("grpc.reflection.v1alpha.ServerReflection", "ServerReflectionInfo", attempt{clients, empty})
	return table
}

// servedCalls asks a node which calls it has.
func servedCalls(t *testing.T, conn *grpc.ClientConn) (calls []string) {
	stream := value(reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context()))
	must(t, stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}))
	for _, service := range value(stream.Recv()).GetListServicesResponse().GetService() {
		methods := value(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.Name))).(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			calls = append(calls, fmt.Sprintf("/%s/%s", service.Name, methods.Get(i).Name()))
		}
	}
	return calls
}

func denialIn(resp *api.Response, err error) error {
	if resp.GetError().GetCode() == api.Code_CODE_DENIED {
		return status.Error(codes.PermissionDenied, resp.Error.Message)
	}
	return err
}

// kvStream is KV.Stream, on gRPC or in frames.
type kvStream interface {
	Send(*api.Requests) error
	Recv() (*api.Responses, error)
}

func sendOn(stream kvStream, req *api.Request) error {
	_ = stream.Send(&api.Requests{Requests: []*api.Request{{Batch: req.Batch, Forward: true, Unrouted: true}}}) // Recv reports its error.
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(frame.Responses) > 0 {
			return denialIn(frame.Responses[0], nil)
		}
	}
}

// invoke makes any call with one request, and returns the error of its first answer.
func invoke(ctx context.Context, conn *grpc.ClientConn, call string, req proto.Message) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if call == api.KV_Do_FullMethodName {
		return denialIn(api.NewKVClient(conn).Do(ctx, req.(*api.Request)))
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, call)
	if err != nil {
		return err
	}
	if call == api.KV_Stream_FullMethodName {
		return sendOn(&grpc.GenericClientStream[api.Requests, api.Responses]{ClientStream: stream}, req.(*api.Request))
	}
	_, _ = stream.SendMsg(req), stream.CloseSend() // RecvMsg reports their errors.
	if call == "/etcdserverpb.Watch/Watch" {
		var answer pb.WatchResponse
		if err = stream.RecvMsg(&answer); strings.Contains(answer.CancelReason, "permission denied") {
			return status.Error(codes.PermissionDenied, answer.CancelReason)
		}
		return err
	}
	return stream.RecvMsg(&emptypb.Empty{})
}

// postJSON returns an error only for a call that was refused or never answered.
func postJSON(security *tls.Config, url string, req proto.Message) error {
	caller := http.Client{Transport: &http.Transport{TLSClientConfig: security, DisableKeepAlives: true}}
	resp, err := caller.Post(url, "application/json", bytes.NewReader(value(protojson.Marshal(req))))
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusForbidden {
		return status.Error(codes.PermissionDenied, string(value(io.ReadAll(resp.Body))))
	}
	return nil
}

// judge checks a call's outcome. One that was allowed may have failed in any other way.
func judge(t *testing.T, what, kind, allowed string, err error) {
	t.Helper()
	refused := status.Code(err) == codes.PermissionDenied || strings.Contains(fmt.Sprint(err), auth.ErrUnlisted.Error())
	if hungUp := status.Code(err) == codes.Unavailable || errors.Is(err, kvframes.ErrTurnedAway); hungUp {
		if refused = true; slices.Contains(strings.Fields(clients), kind) {
			t.Errorf("%s, by %s, had no answer: %v", what, kind, err)
		}
	}
	if refused == slices.Contains(strings.Fields(allowed), kind) {
		t.Errorf("%s is for %q, and %s got: %v", what, allowed, kind, err)
	}
}

func TestEveryCallAgainstEveryKindOfCertificate(t *testing.T) {
	t.Parallel()
	s, table := newSecured(t), tableOfCalls()
	for _, call := range servedCalls(t, s.conn(s.admin.Dialing, 0)) {
		if table[call] == nil {
			t.Errorf("%s is new: give it a class in package auth, and a row in tableOfCalls", call)
		}
	}
	for kind, security := range s.everyKind() {
		// Of any two nodes, one must pass the requests on.
		for node, n := range s.nodes[:2] {
			conn := s.conn(security, node)
			for _, call := range slices.Sorted(maps.Keys(table)) {
				for _, a := range table[call] {
					judge(t, fmt.Sprint(call, " ", a.req), kind, a.allowed, invoke(t.Context(), conn, call, a.req))
					if strings.HasPrefix(call, web.LedgerPath) && !methodOf(call).IsStreamingServer() {
						judge(t, fmt.Sprint("in JSON, ", call, " ", a.req), kind, a.allowed, postJSON(security(), "https://"+n.cfg.HTTP+call, a.req))
					}
				}
			}
			tryFrames(t, n, kind, security)
			tryPages(t, n, kind, security)
		}
	}
}

func tryFrames(t *testing.T, n *testNode, kind string, security rpc.Security) {
	frames := kvframes.NewDialer(security, nil)
	defer frames.Close()
	judge(t, "a lookup in frames", kind, clients, second(frames.Locate(t.Context(), n.cfg.Addr, "", &api.LocateRequest{})))
	stream, openErr := frames.Open(t.Context(), n.cfg.Addr, "")
	for _, a := range kvAttempts() {
		err := openErr
		if err == nil {
			err = sendOn(stream, a.req.(*api.Request))
		}
		judge(t, fmt.Sprint("in frames, ", a.req), kind, a.allowed, err)
	}
}

func tryPages(t *testing.T, n *testNode, kind string, security rpc.Security) {
	for path, allowed := range map[string]string{
		"/livez": probes, "/readyz": probes, "/metrics": unrestricted + " monitor",
		"/": operators, "/assets/main.js": operators, "/console/live": operators, "/console/ranges?filter=all": operators, "/console/top": operators,
		"/v1/leases": operators, "/debug/pprof/": operators, "/livez/../v1/leases": operators, "/leasekeeper.v1.Ledger/../v1/leases": operators,
	} {
		got := page(security(), "https://"+n.cfg.HTTP+path)
		served := strings.HasPrefix(got, "200 ") || strings.HasPrefix(got, "503 ")
		if served != slices.Contains(strings.Fields(allowed), kind) {
			t.Errorf("%s is for %q, and %s got: %.200s", path, allowed, kind, got)
		}
	}
}

func TestARequestThatReachesOutsideItsRightsChangesNothing(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	dial := func(right auth.Right) (*client.Client, error) {
		return client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{Certs: s.issue("app", certs.Client, auth.Grant{Right: right, Prefix: "east/"}).dir, Timeout: time.Minute})
	}
	kv := value(dial(auth.Write))
	defer kv.Close()
	must(t, kv.Put(ctx, "east/k", []byte("kept")))
	_, err := kv.DeleteRange(ctx, client.Span{Start: "east/"})
	if !errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the delete gave %v", err)
	}
	must(t, mentions(fmt.Sprint(err), `"app" lacks the write right to all the keys in ["east/", end)`))
	must(t, second(kv.Get(ctx, "east/k")))
	if _, err := value(dial(auth.LedgerWrite)).Get(ctx, "east/k"); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a read with only the ledger's rights gave %v", err)
	}
}

func TestALedgerClientWorksWithinItsAccountsAndCanListNoOther(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	own := api.NewLedgerClient(s.conn(s.issue("checkout", certs.Client, auth.Grant{Right: auth.LedgerWrite, Prefix: "east/"}).Dialing, 0))
	all := api.NewLedgerClient(s.conn(s.admin.Dialing, 0))
	for region, books := range map[string]api.LedgerClient{"central": all, "east": own, "west": all} {
		eventually(t, func() error {
			return second(books.Post(ctx, &api.PostRequest{Merchant: &api.Merchant{Region: region, Number: 2}, Posting: &api.Posting{Id: "sale", Amount: 5}}))
		})
	}
	for after, want := range map[string]int{"": 1, "central/1": 1, "east/2": 0, "west/1": 0} {
		listed := value(own.ListAccounts(ctx, &api.ListAccountsRequest{Prefix: "east/", After: []byte(after), Limit: 10})).Merchants
		if len(listed) != want || want > 0 && listed[0].Region != "east" {
			t.Errorf("after %q it lists %v", after, listed)
		}
	}
}

func TestProbesNeedNoCertificateAndLearnAndLogNothing(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.cfg.Certs = issue(t, newAuthority(t), certs.Node)
	n.start()
	own, url := value(certs.Load(n.cfg.Certs, certs.Node, "")).Dialing(), "https://"+n.cfg.HTTP+"/readyz"
	eventually(t, func() error { return mentions(page(own, url), "not ready: ") })
	probe := value(net.Dial("tcp", n.cfg.HTTP)).(*net.TCPConn)
	must(t, errors.Join(probe.CloseWrite(), second(io.ReadAll(probe)), probe.Close()))
	if got := page(&tls.Config{RootCAs: own.RootCAs}, url); got != "503 Service Unavailable\nnot ready\n" {
		t.Errorf("a probe got %q", got)
	}
	if n.stop(); strings.Contains(n.logged(), "handshake") {
		t.Error("a probe was logged")
	}
}

func TestAnInventedRecoveryEpochStopsNoRange(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	app, invented := s.issue("app", certs.Client), uint64(time.Now().UnixMicro())
	eventually(t, func() error { return s.read(app, 0) })
	for node, n := range s.nodes {
		for _, proof := range []*api.EpochSpan{nil, {Epoch: invented}, {Epoch: invented, Seal: value(app.Sign(nil))}} {
			req := &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{getKey}}, RecoveryEpoch: invented, ProvedEpoch: proof}
			if resp := value(api.NewKVClient(s.conn(app.Dialing, node)).Do(t.Context(), req)); resp.Error.GetCode() != api.Code_CODE_OLDER_EPOCH {
				t.Fatalf("an invented epoch got %v", resp)
			}
		}
		eventually(t, func() error { return s.read(app, node) })
		if strings.Contains(n.logged(), "a replica has stopped") {
			t.Errorf("a replica on node %d has stopped", node)
		}
	}
}
