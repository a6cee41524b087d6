// Package known marks the assertion that an open bug breaks as expected to fail.
//
// The test still runs and prints its result. The mark excuses that assertion alone,
// so a lost write or a wrong answer in the same test still fails it.
// Each bug's name must be listed in docs/known-issues.md, which this package's test checks.
package known

import "testing"

// Failure takes the result of an assertion that the named bug can break, and never fails the test.
func Failure(t testing.TB, bug string, err error) {
	t.Helper()
	if err == nil {
		t.Logf("known issue %s did not show", bug)
		return
	}
	t.Logf("EXPECTED FAILURE, known issue %s: %v", bug, err)
}
