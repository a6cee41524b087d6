package ledgerapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/admission"
)

func TestARequestThatIsTooLargeIsInvalidWhetherOrNotItGivesItsLength(t *testing.T) {
	var caller admission.CallerID
	handler := JSON(New("", nil, nil), func(context.Context) admission.Arrival { return admission.New(admission.Config{}).Arrive(caller) }, nil)
	for _, length := range []int64{maxJSONBytes + 1, -1} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/leasekeeper.v1.Ledger/PostAll", strings.NewReader(strings.Repeat(" ", maxJSONBytes+1)))
		request.ContentLength = length
		request.Header.Set("Content-Type", "application/json")
		answer := httptest.NewRecorder()
		if handler.ServeHTTP(answer, request); answer.Header().Get(ErrorTrailer) != "invalid" {
			t.Errorf("with the length %d, got %v %s", length, answer.Header(), answer.Body)
		}
	}
}
