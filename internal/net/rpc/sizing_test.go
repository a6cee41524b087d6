package rpc

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// recordingConn keeps what is written to it.
type recordingConn struct {
	net.Conn
	sent *[]byte
}

func (c recordingConn) Write(p []byte) (int, error) {
	*c.sent = append(*c.sent, p...)
	return len(p), nil
}

func TestOnlyTheAnswerToASizingPingIsDelayed(t *testing.T) {
	keepalive := []byte{2: 8, 3: pingFrame, 4: ackFlag, 16: 0}
	data := append([]byte{2: byte(len(sizingAnswer)), 8: 1}, sizingAnswer...)
	for name, test := range map[string]struct{ before, after, want []byte }{
		"alone":               {sizingAnswer, nil, sizingAnswer},
		"between frames":      {slices.Concat(data, sizingAnswer, keepalive), data, slices.Concat(data, keepalive, sizingAnswer, data)},
		"inside a message":    {slices.Concat(data, keepalive), nil, slices.Concat(data, keepalive)},
		"due within a frame":  {slices.Concat(sizingAnswer, data[:12]), data[12:], slices.Concat(data, sizingAnswer)},
		"due within a header": {slices.Concat(sizingAnswer, data[:4]), data[4:], slices.Concat(data, sizingAnswer)},
		"a second one":        {slices.Concat(sizingAnswer, sizingAnswer, data), nil, slices.Concat(sizingAnswer, data, sizingAnswer)},
		"cut by two writes":   {sizingAnswer[:10], sizingAnswer[10:], sizingAnswer},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent []byte
			s := &speaker{Conn: recordingConn{sent: &sent}, serving: true, written: framePosition{followable: true}}
			for _, p := range [][]byte{test.before, test.after} {
				if n, err := s.Write(p); n != len(p) || err != nil {
					t.Errorf("%s: wrote %d of %d bytes: %v", name, n, len(p), err)
				}
				time.Sleep(2 * sizingDelay)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			if !bytes.Equal(sent, test.want) {
				t.Errorf("%s: sent %v, want %v", name, sent, test.want)
			}
		})
	}
}
