package directory

import "context"

// Publish is publish.
var Publish = publish

// NewPublisher returns the function that runs one of a new publisher's rounds.
func NewPublisher(cfg Config) func(context.Context) (int, error) { return (&publisher{cfg: cfg}).round }

// Gossip runs one round.
func Gossip(ctx context.Context, cfg Config) error { return gossip{cfg}.rounds()(ctx) }
