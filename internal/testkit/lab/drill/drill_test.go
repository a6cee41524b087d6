package drill

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestLimits(t *testing.T) {
	for _, c := range []struct {
		name string
		err  error
		held bool
	}{
		{"both at their limits", Failure{Recovery: lab.Recovery{System: SystemLimit, User: UserLimit}}.Err(), true},
		{"system late", Failure{Recovery: lab.Recovery{System: SystemLimit + 1}}.Err(), false},
		{"user late", Failure{Recovery: lab.Recovery{User: UserLimit + 1}}.Err(), false},
		{"home at its limit", Return{Home: HomeLimit}.Err(), true},
		{"home late", Return{Home: HomeLimit + 1}.Err(), false},
	} {
		if (c.err == nil) != c.held {
			t.Errorf("%s: got %v", c.name, c.err)
		}
	}
}
