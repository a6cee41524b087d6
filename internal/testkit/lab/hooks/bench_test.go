package hooks

import (
	"io"
	"net"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// BenchmarkRoundTrip shows what a link adds to an echo on loopback, beyond the
// delay that it was asked for.
func BenchmarkRoundTrip(b *testing.B) {
	delayed := calm()
	delayed.setLink(lab.Link{Delay: 15 * ms})
	for _, c := range []struct {
		name string
		wrap func(net.Conn, string) net.Conn
	}{
		{"bare", func(conn net.Conn, _ string) net.Conn { return conn }},
		{"rtt=0", calm().WrapLink},
		{"rtt=30ms", delayed.WrapLink},
	} {
		b.Run(c.name, func(b *testing.B) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer listener.Close()
			go func() {
				if conn, err := listener.Accept(); err == nil {
					far := struct{ io.ReadWriteCloser }{c.wrap(conn, "peer")} // keeps io.Copy from splicing
					_, _ = io.Copy(far, far)
					_ = far.Close()
				}
			}()
			conn, err := net.DialTimeout("tcp", listener.Addr().String(), time.Second)
			if err != nil {
				b.Fatal(err)
			}
			near, frame := c.wrap(conn, "peer"), make([]byte, 512)
			defer near.Close()
			b.ReportAllocs()
			for b.Loop() {
				if _, err := near.Write(frame); err != nil {
					b.Fatal(err)
				}
				if _, err := io.ReadFull(near, frame); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
