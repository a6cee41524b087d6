// Package serve runs requests outside the loop. It answers reads under a published grant, and
// evaluates each range's writes in order before the loop proposes them.
package serve
