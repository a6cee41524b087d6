package ledgerapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// maxJSONBytes has room for the largest entry in base64, or for 10,000 usual postings.
	maxJSONBytes = 4 << 20
	// usualJSONBytes has room for most requests.
	usualJSONBytes = 4 << 10
	// objectBytes is more than any one of the service's messages takes once it is decoded, without its text.
	objectBytes = 256
	// slowBody is how long a caller may take to send a request or to read a response. Until then it holds memory.
	slowBody = 30 * time.Second
)

// Arrive begins to count the memory of a call.
type Arrive func(call context.Context) admission.Arrival

// JSON serves s at POST /leasekeeper.v1.Ledger/METHOD, by the Connect protocol. Each call goes through
// the same generated handler as on gRPC, and through intercept unless that is nil.
func JSON(s *Service, arrive Arrive, intercept grpc.UnaryServerInterceptor) http.Handler {
	mux := http.NewServeMux()
	for _, method := range api.Ledger_ServiceDesc.Methods {
		m := &jsonMethod{
			path:    "/" + api.Ledger_ServiceDesc.ServiceName + "/" + method.MethodName,
			service: s, handler: method.Handler, arrive: arrive, intercept: intercept,
		}
		// Most HTTP clients offer gzip unasked, and compressing their answers would take a fifth of the node's CPU.
		m.protocol = connect.NewUnaryHandlerSimple(m.path, m.call,
			connect.WithCodec(jsonCodec{}), connect.WithReadMaxBytes(maxJSONBytes), connect.WithCompression("gzip", nil, nil))
		mux.Handle("POST "+m.path, m)
	}
	return mux
}

// jsonMethod serves one of the service's methods.
type jsonMethod struct {
	path      string
	service   *Service
	handler   grpc.MethodHandler
	arrive    Arrive
	intercept grpc.UnaryServerInterceptor
	// protocol reads the request, passes it to call, and writes the answer.
	protocol http.Handler
}

func (m *jsonMethod) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Any page that an operator visits could otherwise post to a node on loopback, or with the certificate
	// that the browser has for the console. Browsers name an origin on every POST. It is refused even if it matches
	// the host, since a hostile site can point its own name at the node's address.
	if r.Header.Get("Origin") != "" || r.Header.Get("Sec-Fetch-Site") != "" {
		http.Error(w, "the ledger takes no calls from web pages", http.StatusForbidden)
		return
	}
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/json" || r.Header.Get("Content-Encoding") != "" {
		http.Error(w, "send the request uncompressed, with the header 'Content-Type: application/json'", http.StatusUnsupportedMediaType)
		return
	}

	call := &jsonCall{method: m.path, connection: http.NewResponseController(w)}
	ctx := grpc.NewContextWithServerTransportStream(r.Context(), call)
	if addr, err := netip.ParseAddrPort(r.RemoteAddr); err == nil {
		ctx = peer.NewContext(ctx, &peer.Peer{Addr: net.TCPAddrFromAddrPort(addr)}) // Admission shares the node out by address.
	}
	if given := r.Header.Get(rpc.ClockKey); given != "" {
		ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(rpc.ClockKey, given))
	}
	call.memory = m.arrive(ctx)
	defer call.memory.End()
	r = r.Clone(ctx)
	if err := call.admit(ctx, r); err != nil {
		_ = connect.NewErrorWriter().Write(w, r, call.failure(err)) // It fails only once the caller has gone.
		return
	}
	r.Header.Set("Content-Type", "application/json") // With a charset, Connect would choose its own codec.
	m.protocol.ServeHTTP(w, r)
}

func (m *jsonMethod) call(ctx context.Context, request *jsonText) (*jsonText, error) {
	call := grpc.ServerTransportStreamFromContext(ctx).(*jsonCall)
	_ = call.connection.SetReadDeadline(time.Time{})
	defer func() { _ = call.connection.SetWriteDeadline(time.Now().Add(slowBody)) }()
	resp, err := m.handler(m.service, ctx, func(into any) error { return call.decode(ctx, *request, into.(proto.Message)) }, m.intercept)
	if err != nil {
		return nil, call.failure(err)
	}
	// A balance of 0 must not be left out.
	text, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(resp.(proto.Message))
	// The call has had its effect, so it is answered whether or not there is room. This only holds later calls back.
	call.memory.Claim(len(text))
	return new(jsonText(text)), err
}

// jsonCall is one call. It stands in for gRPC's stream, and so learns the name of the call's error.
type jsonCall struct {
	method     string
	connection *http.ResponseController
	memory     admission.Arrival
	trailer    metadata.MD
}

func (c *jsonCall) Method() string             { return c.method }
func (*jsonCall) SetHeader(metadata.MD) error  { return nil }
func (*jsonCall) SendHeader(metadata.MD) error { return nil }

func (c *jsonCall) SetTrailer(trailer metadata.MD) error {
	c.trailer = metadata.Join(c.trailer, trailer)
	return nil
}

// admit finds room for a request before it is read. It reads one of unknown size itself, since Connect's refusal would have no name.
func (c *jsonCall) admit(ctx context.Context, r *http.Request) error {
	_ = c.connection.SetReadDeadline(time.Now().Add(slowBody)) // It fails only once the caller has gone.
	size := r.ContentLength
	if size > 0 && size <= maxJSONBytes && !c.memory.Claim(int(size)) {
		return Overloaded(ctx, admission.NoRoomToArrive)
	}
	if size < 0 {
		// Many clients of HTTP/2 give no size, so room is claimed as the request comes.
		var body bytes.Buffer
		for more, ended := int64(usualJSONBytes), false; !ended && size <= maxJSONBytes; more = min(size, maxJSONBytes+1-size) {
			if !c.memory.Claim(int(more)) {
				return Overloaded(ctx, admission.NoRoomToArrive)
			}
			n, err := body.ReadFrom(io.LimitReader(r.Body, more))
			if err != nil {
				return named(ctx, fmt.Errorf("%w: reading the request: %w", client.ErrUnavailable, err))
			}
			size, ended = int64(body.Len()), n < more
		}
		r.Body = io.NopCloser(&body)
	}
	if size > maxJSONBytes {
		return named(ctx, fmt.Errorf("%w: the request has at least %d bytes, and the limit for JSON is %d", ledger.ErrInvalid, size, maxJSONBytes))
	}
	return nil
}

// decode refuses unknown fields, since a misspelt floor would otherwise be no floor.
func (c *jsonCall) decode(ctx context.Context, text jsonText, into proto.Message) error {
	if !c.memory.Claim(2*len(text) + objectBytes*bytes.Count(text, []byte("{"))) {
		return Overloaded(ctx, admission.NoRoomToArrive)
	}
	if err := protojson.Unmarshal(text, into); err != nil {
		return named(ctx, fmt.Errorf("%w: cannot read the request: %.300s", ledger.ErrInvalid, err.Error()))
	}
	return nil
}

// failure returns a gRPC error as Connect's, which has the same codes. The trailer becomes headers.
func (c *jsonCall) failure(err error) error {
	s := status.Convert(err)
	failure := connect.NewError(connect.Code(s.Code()), errors.New(s.Message()))
	for name, values := range c.trailer {
		failure.Meta()[http.CanonicalHeaderKey(name)] = values
	}
	return failure
}

// jsonText is a message in JSON.
type jsonText []byte

// jsonCodec hands messages on as text. Connect's own codec would drop unknown fields, and would
// decode a request before its memory had been counted.
type jsonCodec struct{}

func (jsonCodec) Name() string                        { return "json" }
func (jsonCodec) Marshal(message any) ([]byte, error) { return *message.(*jsonText), nil }

func (jsonCodec) Unmarshal(data []byte, into any) error {
	*into.(*jsonText) = bytes.Clone(data) // Connect reuses data.
	return nil
}
