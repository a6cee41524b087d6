// Package known marks the assertion that an open bug breaks as expected to fail.
//
// The test still runs and prints its result. The mark excuses that assertion alone,
// so a lost write or a wrong answer in the same test still fails it.
// Each bug's name must be listed in docs/known-issues.md, and each limit's in docs/guarantees.md, which this package's test checks.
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

// Limit takes the result of an assertion that the named limit says must fail, and fails the test if it has held.
func Limit(t testing.TB, limit string, err error) {
	t.Helper()
	if err == nil {
		t.Errorf("the product does not behave as docs/guarantees.md says under %s", limit)
	}
}
