// Package peer keeps a node's links to other nodes. It sends and receives their frames, judges
// their health and its own, and exchanges the promises on which leases rest.
package peer
