package transport

import "net"

// WrapLink stands for the network link between this node and another. It is called
// for each peer connection, on both the dialling and the accepting side, before
// anything is sent on it. peer is the other node's advertised address.
//
// Everything that this node sends to peer is a Write on a returned connection:
// its own frames, snapshots and calls, and its answers to peer's calls. So a
// wrapper delays or cuts one direction by changing Write alone.
//
// A connection is a byte stream, so a cut must not leave a hole in it. Either hold
// the bytes back until the heal, as TCP would, or discard them and Close the
// connection at the heal, after which nodes redial within a second. Close must
// unblock Write. A wrapper should pass on framed.TryWriter and framed.Lender,
// or each frame wakes a goroutine.
type WrapLink func(conn net.Conn, peer string) net.Conn
