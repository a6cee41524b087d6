// Package cuts is a store's part in a backup. It holds writes for a moment, and pins each range
// as it was then. The rules are in package cut.
package cuts
