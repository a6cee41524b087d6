package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/test/compat/cluster"
)

// jsonLedger is ledgerService, in JSON over HTTP/1.1.
func jsonLedger(ctx context.Context, c *cluster.Cluster) (workload.Ledger, io.Closer, error) {
	auditor, kv, err := ourClient(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	s := &servedLedger{Ledger: auditor, conns: []io.Closer{kv}}
	for _, addr := range c.HTTP {
		// Each call in flight takes a connection, and all are kept for later calls.
		conn := jsonConn{&http.Transport{MaxIdleConnsPerHost: 512, MaxConnsPerHost: 512}, addr}
		s.nodes, s.conns = append(s.nodes, api.NewLedgerClient(conn)), append(s.conns, conn)
	}
	return s, s, nil
}

// jsonConn makes the calls of a generated gRPC client in JSON.
type jsonConn struct {
	transport *http.Transport
	addr      string
}

func (c jsonConn) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	text, err := protojson.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.addr+method, bytes.NewReader(text))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if text, err = io.ReadAll(resp.Body); err != nil {
		return err
	}
	if resp.StatusCode == http.StatusOK {
		return protojson.Unmarshal(text, reply.(proto.Message))
	}
	var failure struct{ Code, Message string }
	code := codes.Unknown
	if json.Unmarshal(text, &failure) == nil {
		_ = code.UnmarshalJSON([]byte(strconv.Quote(strings.ToUpper(failure.Code)))) // An unknown name leaves it so.
	}
	return status.Error(code, string(text))
}

func (jsonConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

func (c jsonConn) Close() error {
	c.transport.CloseIdleConnections()
	return nil
}
