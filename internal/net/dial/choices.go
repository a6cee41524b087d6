package dial

import (
	"cmp"
	"context"
	"net"
	"time"
)

// A name can stand for several nodes. The kernel of one that is paused still accepts connections,
// so only the caller can tell that it should try the next. Each place to start is a choice.

// maxChoices bounds the connections that one call opens. It outlasts a failed region of a small cluster.
const maxChoices = 4

type choiceKey struct{}

// WithChoice makes a dial start at that position among its name's addresses. The default is zero.
func WithChoice(ctx context.Context, choice int) context.Context {
	return context.WithValue(ctx, choiceKey{}, choice)
}

func choiceOf(ctx context.Context) int {
	choice, _ := ctx.Value(choiceKey{}).(int)
	return choice
}

// Choices returns how many are known for addr, which is at least one. It looks nothing up.
func Choices(addr string) int { return system.choices(addr) }

func (b *book) choices(addr string) int {
	host, _, _ := net.SplitHostPort(addr) // The dial will report a bad address.
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := b.names[host]; n != nil {
		return min(max(len(n.addrs), 1), maxChoices)
	}
	return 1
}

// Race runs call, which dials addr with the context that it is given and must be safe to repeat.
// While it has no answer, Race runs it for each further choice too. It returns the first
// success, or the first error once every call has failed.
func Race[T any](ctx context.Context, addr string, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		result T
		err    error
	}
	outcomes, started := make(chan outcome, maxChoices), 0
	start := func() {
		chosen := WithChoice(ctx, started)
		started++
		go func() {
			result, err := call(chosen)
			outcomes <- outcome{result, err}
		}()
	}
	next := time.NewTicker(nextAddressAfter)
	defer next.Stop()
	var firstErr error
	start()
	for failed := 0; failed < started; {
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.result, nil
			}
			firstErr, failed = cmp.Or(firstErr, o.err), failed+1
		case <-next.C:
			if started < Choices(addr) {
				start()
			}
		}
	}
	var none T
	return none, firstErr
}
