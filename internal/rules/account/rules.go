package account

import (
	"math"

	"tallybrook.example/leasekeeper/api"
)

// RulesKey has "FLOOR TURNS". It is missing until the account has a floor or is frozen, and only a debit looks it up.
//
// Whoever changes it must overtake no leg, since a leg that has voted is not judged again.
const RulesKey = "}/rules"

// NoFloor is the floor of an account that has none.
const NoFloor = math.MinInt64

// Rules bind every debit of one account.
type Rules struct {
	Floor int64
	// Turns counts the times that the account has been frozen or unfrozen.
	Turns int64
}

// Frozen reports whether the account refuses debits.
func (r Rules) Frozen() bool { return r.Turns%2 != 0 }

// Value returns r as RulesKey has it.
func (r Rules) Value() []byte { return appendCounters(nil, r.Floor, r.Turns) }

// RulesIn reads what RulesKey has, and reports whether it could.
func RulesIn(found Stored) (Rules, bool) {
	fields := [2]int64{NoFloor, 0}
	sound := !found.Exists || parseCounters(found.Value, fields[:])
	return Rules{fields[0], fields[1]}, sound
}

// obey raises the floor of a post whose ID is unused to the account's, or returns the rule that stops it.
func (b *book) obey(n *newPost) (api.Obstacle, error) {
	switch {
	case b.at.Books.IsStrict() && n.leg == nil && !n.isHold():
		return api.Obstacle_OBSTACLE_STRICT, nil
	case n.leg.GetMends():
		return api.Obstacle_OBSTACLE_NONE, nil // Its transfer has met the rules once, and has happened.
	case n.Amount >= 0 && !n.isHold():
		return api.Obstacle_OBSTACLE_NONE, nil
	}
	found, err := b.Get(b.key(RulesKey, 0))
	rules, sound := RulesIn(found)
	switch {
	case err != nil || !sound:
		return api.Obstacle_OBSTACLE_DAMAGE, err
	case rules.Frozen():
		return api.Obstacle_OBSTACLE_FROZEN, nil
	// A capture takes only money that has been held, and so lowers nothing.
	case rules.Floor != NoFloor && n.change < 0 && (n.floor == nil || *n.floor < rules.Floor):
		n.floor = new(rules.Floor)
	}
	return api.Obstacle_OBSTACLE_NONE, nil
}

// ChangesRules reports whether call does more than read an account.
func ChangesRules(call *api.RulesCall) bool {
	return call != nil && (call.Currency != "" || call.Floor != nil || call.Turn != 0)
}
