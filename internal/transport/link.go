package transport

import "net"

// WrapLink is called for each connection between this node and another, on both
// the dialling and the accepting side, before anything is sent on it. peer is
// the other node's advertised address. Connections from clients are not links.
//
// Everything that this node sends to peer is a Write on a returned connection:
// its own frames, snapshots and calls, and its answers to peer's calls. So a
// wrapper delays or cuts one direction by changing Write alone.
//
// A link is a byte stream, so a cut must not leave a hole in it. Either hold the
// bytes back until the heal, as TCP would, or discard them and Close the
// connection at the heal, after which nodes redial within a second. Close must
// unblock Write.
type WrapLink func(conn net.Conn, peer string) net.Conn
