package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// trickle delivers 64 kbit/s. Like a socket, it takes a long message at once.
type trickle struct{ net.Conn }

func (c trickle) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1000)])
	time.Sleep(time.Duration(n) * time.Second / 8000)
	return n, err
}

type trickleListener struct{ *bufconn.Listener }

func (l trickleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return trickle{conn}, err
}

func (l trickleListener) connect(ctx context.Context, _ string) (net.Conn, error) {
	conn, err := l.DialContext(ctx)
	return trickle{conn}, err
}

func echo(_ any, stream grpc.ServerStream) error {
	m := new(wrapperspb.BytesValue)
	if err := stream.RecvMsg(m); err != nil {
		return err
	}
	return stream.SendMsg(m)
}

// dialAsEtcd returns a stock client with the keepalive that docs/etcd.md recommends.
func dialAsEtcd(addr string, security Security, connect Connector, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
	creds := insecure.NewCredentials()
	if security != nil {
		creds = credentials.NewTLS(security())
	}
	return grpc.NewClient("passthrough:///"+addr, append(extra, grpc.WithContextDialer(connect), grpc.WithTransportCredentials(creds),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 2 * time.Second, PermitWithoutStream: true}))...)
}

// The message needs two minutes each way, and is too short to bring about a window update.
func TestKeepalivesSpareALongMessageOnASlowLink(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	secure := func() *tls.Config {
		return &tls.Config{Certificates: lender.TLS.Certificates, InsecureSkipVerify: true} //nolint:gosec // Both ends are this test.
	}
	for name, c := range map[string]struct {
		dial     dialer
		security Security
	}{
		"our client":             {DialPeer, nil},
		"our client with TLS":    {DialPeer, secure},
		"etcd's client":          {dialAsEtcd, nil},
		"etcd's client with TLS": {dialAsEtcd, secure},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := echoSlowly(t, c.dial, c.security); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// A client with wide windows and no filler says nothing while the reply arrives.
func TestTheNodesKeepaliveSparesALongReplyToAClientWithWideWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known.Failure(t, "keepalive-on-slow-links", echoSlowly(t, dialAsEtcd, nil,
			grpc.WithStaticStreamWindowSize(StreamWindow), grpc.WithStaticConnWindowSize(connWindow)))
	})
}

type dialer func(string, Security, Connector, ...grpc.DialOption) (*grpc.ClientConn, error)

// echoSlowly sends 1 MB there and back over a trickle, and reports a connection that did not last.
// The call itself must succeed.
func echoSlowly(t *testing.T, dial dialer, security Security, options ...grpc.DialOption) error {
	defer time.Sleep(time.Second) // A last read of the link may be asleep.
	link, server := trickleListener{bufconn.Listen(StreamWindow)}, NewServer(security, grpc.UnknownServiceHandler(echo))
	go server.Serve(link) //nolint:errcheck // It ends with Stop.
	defer server.Stop()
	conn, err := dial("127.0.0.1:1", security, link.connect, options...)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	sent, got := wrapperspb.Bytes(slices.Repeat([]byte("0123456789"), 100_000)), new(wrapperspb.BytesValue)
	if err := conn.Invoke(t.Context(), "/test/Echo", sent, got); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(got.Value, sent.Value) {
		t.Error("the message has changed")
	}
	// The link still delivers what was written before the server's keepalive gave up.
	time.Sleep(time.Second)
	if state := conn.GetState(); state != connectivity.Ready {
		return fmt.Errorf("the connection is %v", state)
	}
	return nil
}

// sink counts what is written to it.
type sink struct {
	net.Conn
	bytes int
}

func (s *sink) Write(p []byte) (int, error) {
	s.bytes += len(p)
	return len(p), nil
}

func frame(kind, flags byte, size int) []byte {
	return append([]byte{byte(size >> 16), byte(size >> 8), byte(size), kind, flags, 0, 0, 0, 1}, make([]byte, size)...)
}

func TestWhenAFillerIsSent(t *testing.T) {
	settings, data, open := frame(0x4, 0, 0), frame(0x0, 0, 70_000), frame(headersFrame, 0, 3)
	for name, c := range map[string]struct {
		written []byte
		quiet   time.Duration
		read    int
		want    bool
	}{
		"after an empty frame":        {settings, quietTime, quietBytes, true},
		"after a long frame":          {slices.Concat(settings, data), quietTime, quietBytes, true},
		"after whole headers":         {frame(headersFrame, endHeadersFlag, 3), quietTime, quietBytes, true},
		"after continued headers":     {slices.Concat(open, frame(continuationFrame, endHeadersFlag, 3)), quietTime, quietBytes, true},
		"soon after a write":          {settings, quietTime - 1, quietBytes, false},
		"for a short message":         {settings, quietTime, quietBytes - 1, false},
		"before the settings":         {nil, quietTime, quietBytes, false},
		"within a frame's header":     {slices.Concat(settings, data[:frameHeaderBytes-1]), quietTime, quietBytes, false},
		"within a frame":              {data[:len(data)-1], quietTime, quietBytes, false},
		"before a continuation":       {open, quietTime, quietBytes, false},
		"before another continuation": {slices.Concat(open, frame(continuationFrame, 0, 3)), quietTime, quietBytes, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{1, 7, 1 << 20} {
				synctest.Test(t, func(t *testing.T) {
					out := new(sink)
					s := &speaker{Conn: out}
					for piece := range slices.Chunk(c.written, size) {
						_, _ = s.Write(piece) // A sink takes everything.
					}
					time.Sleep(c.quiet)
					s.hear(c.read)
					synctest.Wait()
					if got := out.bytes > len(c.written); got != c.want {
						t.Errorf("with writes of %d bytes, a filler was sent: %v", size, got)
					}
				})
			}
		})
	}
}

// .NET closes a connection that carries a frame of an unknown type, although HTTP/2 says to discard it.
func TestTheFillerIsAnOrdinaryWindowUpdate(t *testing.T) {
	sent := bytes.NewReader(filler[:])
	read, err := http2.NewFramer(nil, sent).ReadFrame()
	update, ok := read.(*http2.WindowUpdateFrame)
	if err != nil || !ok || update.StreamID != 0 || update.Increment != 1 || sent.Len() > 0 {
		t.Errorf("the filler reads as %v and %d more bytes: %v", read, sent.Len(), err)
	}
}
