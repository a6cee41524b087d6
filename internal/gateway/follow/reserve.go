package follow

import "context"

// ReserveFunc waits for room for a response of the given size. The caller calls release once.
type ReserveFunc func(ctx context.Context, bytes int) (release func(), _ error)

// oneAtATime makes the calls of one feed take turns. A feed delivers one response at a time, so room
// for more would only be kept from other feeds. The wait for a turn has no limit, since the consumer sets it.
func (reserve ReserveFunc) oneAtATime() ReserveFunc {
	turn := make(chan struct{}, 1)
	return func(ctx context.Context, bytes int) (func(), error) {
		select {
		case turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		release, err := reserve(ctx, bytes)
		if err != nil {
			<-turn
			return nil, err
		}
		return func() {
			release()
			<-turn
		}, nil
	}
}
