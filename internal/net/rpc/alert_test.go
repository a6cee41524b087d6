package rpc

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAWriteAfterARefusedCertificateSaysWhy(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	credentials := Security(func() *tls.Config {
		return &tls.Config{Certificates: lender.TLS.Certificates, ClientAuth: tls.RequireAndVerifyClientCert, InsecureSkipVerify: true} //nolint:gosec // Both ends are this test.
	}).Credentials()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	refused := make(chan struct{})
	go func() {
		defer close(refused)
		if conn, err := listener.Accept(); err == nil {
			_, _, _ = credentials.ServerHandshake(conn)
			conn.Close()
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err == nil {
		conn, _, err = credentials.ClientHandshake(t.Context(), "node", conn)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for <-refused; err == nil; {
		_, err = conn.Write(make([]byte, 64))
	}
	if !strings.Contains(err.Error(), "remote error: tls: ") {
		t.Errorf("got %v", err)
	}
}
