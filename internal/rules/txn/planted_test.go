package txn_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "plant bugs one at a time, and require a test to catch each, which takes minutes")

// These are the arguments of the tests that are to catch the bugs.
const (
	byModel      = "./rules/txn -run Model/messages -walks 5000"
	byAgeing     = "./rules/txn -run Model/ageing -walks 40000"
	byRecovery   = "./rules/txn -run Model/recovery -walks 40000"
	byLegs       = "./rules/txn -run ModelOfLegs$ -walks 4000"
	byRevivals   = "./rules/txn -run AfterARecovery|WithARecovery -walks 4000"
	byTwins      = "../ledger -run FuzzTheHolderAnswers"
	byCaptures   = "../ledger -run TakesNothingFromAHold"
	byEpochs     = "./rules/txn -run Rebuilt"
	byCrowds     = "./rules/txn -run Crowd"
	byLocks      = "./store/participant"
	bySimulation = "./testkit/sim -run Scripts/txn -script-seeds 3"
	byLedgers    = "./testkit/sim -run Scripts/ledger -script-seeds 6"
)

var plantedBugs = []struct{ name, file, right, wrong, caught string }{
	{"a commit needs only one vote", "rules/txn/poll.go", "p.all(heardPrepared)", "p.some&heardPrepared != 0", byModel},
	{"records are forgotten while a part is open", "rules/txn/poll.go", "p.all(heardFinished):", "p.some&heardCommitted != 0 && p.all(heardFinished|heardPrepared) || p.all(heardFinished):", byModel},
	{"parts are settled without a fence", "rules/txn/poll.go", "doubtful && p.all(heardStopped)", "doubtful && p.all(heardStopped|heardPrepared)", byRecovery},
	{"the commit time is the last vote's", "rules/txn/poll.go", "max(p.time, clock.Timestamp(vote.Time))", "clock.Timestamp(vote.Time)", byModel},
	{"a refusal is not logged", "rules/txn/step.go", "vote.Error = why\n\treturn Decision{Vote: vote, Remember: true}", "vote.Error = why\n\treturn Decision{Vote: vote}", byModel},
	{"an ID that is too old is taken for new", "rules/txn/step.go", "case memory.TooOld:", "case false:", byAgeing},
	{"a committed part keeps no record", "rules/txn/step.go", "Save: &done}", "Drop: []*Record{r}}", byAgeing},
	{"a rebuilt range takes a missing record for a no", "rules/txn/step.go", "case !s.inExpectedEpoch():", "case false:", byRecovery},
	{"a rebuilt range does not log that it has lost its vote", "rules/txn/step.go", "s.vote(Lost, 0), Remember: true", "s.vote(Lost, 0)", byEpochs},
	{"a no of the new epoch counts in the old", "rules/txn/step.go", " || !s.inExpectedEpoch()", "", byEpochs},
	{"a part obeys a driver that expects other epochs", "rules/txn/step.go", "if !settles && ", "if false && !settles && ", byRecovery},
	{"one refusal is reported without the other votes", "gateway/transact/outcome.go", "case r.hadNoEffect():", "case r.hadNoEffect() || r.ended && r.parts[0].standing() == txn.Refused && r.torn() == nil:", byEpochs},
	{"a driver that had not heard of a recovery gives up", "gateway/transact/outcome.go", " && r.missedAnEpoch()", " && false", "./rules/txn -run HadNotHeard"},
	{"a rebuilt range's open parts are not fenced", "rules/txn/step.go", "if r.Epoch != s.Epoch {", "if false {", byEpochs},
	{"a rebuilt range believes its votes of no", "rules/txn/step.go", "vote.RecoveryEpoch != uint64(s.Epoch)", "false", byEpochs},
	{"a fenced part heeds a commit", "rules/txn/step.go", "verb == api.Verb_VERB_COMMIT && standing == Prepared", "verb == api.Verb_VERB_COMMIT", byRecovery},
	{"nothing is escrowed", "rules/txn/prepare.go", "case r.locked():", "case true:", byModel},
	{"legs are forgotten once they have all voted", "gateway/transact/run.go", "if !resolved {", "if !resolved && !r.ofLegs {\n\t\treturn\n\t}\n\tif verdict = api.Verb_VERB_FORGET; false {", byLegs},
	{"an overdue leg is left to a driver that has ended", "gateway/transact/adopt.go", "step.Digest}] == nil", "step.Digest}] == nil && false", byLegs},
	{"a revived yes gives the commit its time", "rules/txn/poll.go", "switch {\n\tcase p.some&heardConfirmed != 0:", "switch {\n\tcase false:", byRevivals},
	{"a recovery posts the legs that have voted yes", "rules/txn/step.go", "standing = Fenced //", "return s.commit(r) //", byRevivals},
	{"legs are forgotten in passing below another's commit", "gateway/transact/forget.go", "req.After = max(req.After, d.forgets.resolvedBy)", "", byLegs},
	{"a leg's floor is not escrowed", "rules/txn/prepare.go", "case len(open) == 0:", "case true:", byLegs},
	{"a leg does not lock its ID", "rules/account/outline.go", "\to.put(id)\n", "", byLegs},
	{"a capture does not lock its hold", "rules/account/outline.go", "case terms.GetHeld() > 0:\n\t\to.put(o.withID(OpenHolds, leg.Hold), o.due(terms.ExpiresUnixMilli, leg.Hold))", "case terms.GetHeld() > 0:", byLegs},
	{"a read passes a resolution that has not applied", "rules/txn/queue.go", "c.reads && (!c.shares || q.exclusive > 0)", "false", byLocks},
	{"a read does not look again", "store/participant/read.go", "conflict == nil && l.cameAndWent(r, &claim)", "false", byLocks},
	{"a prepare passes the queue", "rules/txn/queue.go", "if p.holdsBack(c) &&", "if false &&", byLocks},
	{"credits always pass a debit", "rules/txn/queue.go", "passes := false", "passes := true", byLocks},
	{"credits never pass a debit", "rules/txn/queue.go", "if c.credit && p.isDebit() {", "if false {", byLocks},
	{"a debit that is awake holds no credit back", "rules/txn/queue.go", "p.covers(c.group) && !passes", "p.covers(c.group) && !passes && !p.Awake", byLocks},
	{"a debit wounds no credit", "rules/txn/queue.go", "if c.age.Compare(r.Age) < 0 {", "if c.age.Compare(r.Age) < 0 && (r.locked() || !r.footprint.credit) {", byLocks},
	{"a crowd keeps the parts that have ended", "rules/txn/table.go", "c.change(r.reach(), -1)", "_ = c", byCrowds},
	{"a write overtakes whatever it changes", "store/participant/evaluate.go", "err == nil && !may", "err == nil && !may && false", byLocks},
	{"a new holder loads no locks", "store/serve/pipeline.go", "NewLocks(st.Parts > 0,", "NewLocks(false,", bySimulation},
	{"a split's right half forgets its parts", "rules/replica/apply.go", "half.Born = s.Head", "half.Born, half.Parts = s.Head, 0", bySimulation},
	{"no holder finishes a transaction", "store/participant/set.go", "w.due != unset && w.due <= now", "false", bySimulation},
	{"a commit is sent without every vote", "rules/txn/poll.go", "p.all(heardPrepared)", "p.some&heardPrepared != 0", bySimulation},
	{"a transfer commits without every vote", "rules/txn/poll.go", "p.all(heardPrepared)", "p.some&heardPrepared != 0", byLedgers},
	{"a transfer's floor is not escrowed", "rules/txn/prepare.go", "case len(open) == 0:", "case true:", byLedgers},
	{"a capture tests the clock again when it commits", "rules/txn/prepare.go", "batch.FixClock(c, s.Now)", "_ = c", "./rules/txn -run TestAConditionOnTheClockIsJudgedWhenThePartVotes"},
	{"a capture takes more than its hold", "rules/account/leg.go", "leg.Post.Amount < -terms.Held && !leg.Mends || ", "", byTwins},
	{"a capture does not test its hold's expiry", "rules/account/leg.go", " || terms.ExpiresUnixMilli <= b.at.UnixMilli", "", byCaptures},
	{"a void or an expiry does not test its hold", "../ledger/hold_keys.go", "k.stillOpen(h), expires.Is(client.Equal, h.expires)", "expires.Is(client.NotEqual, -1)", byLedgers},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("run with -plant")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs("../../" + bug.file)
			check(err)
			source, err := os.ReadFile(path)
			if check(err); !strings.Contains(string(source), bug.right) {
				t.Fatalf("%s no longer has %q", bug.file, bug.right)
			}
			spoiled, overlay := filepath.Join(t.TempDir(), "spoiled.go"), filepath.Join(t.TempDir(), "overlay.json")
			replacing, err := json.Marshal(map[string]map[string]string{"Replace": {path: spoiled}})
			check(err)
			check(os.WriteFile(overlay, replacing, 0o600))
			check(os.WriteFile(spoiled, []byte(strings.Replace(string(source), bug.right, bug.wrong, 1)), 0o600))

			cmd := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-overlay", overlay}, strings.Fields(bug.caught)...)...)
			cmd.Dir = "../.."
			out, _ := cmd.CombinedOutput()
			_, failure, caught := strings.Cut(string(out), "--- FAIL")
			if !caught {
				t.Fatalf("no test failed:\n%s", out)
			}
			t.Log(failure[max(len(failure)-400, 0):])
		})
	}
}
