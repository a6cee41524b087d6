// Package rebuild is a store's part in an operator's recovery. It lists the copies that the node
// has, and starts ranges afresh from them.
package rebuild
