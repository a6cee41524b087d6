package ledgerapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestSmallRequestsThatGiveNoLengthTakeLittleRoom(t *testing.T) {
	var caller admission.CallerID
	controller := admission.New(admission.Config{Memory: 16 << 20})
	for _, size := range append(slices.Repeat([]int{100}, 200), 0, usualJSONBytes, 5*usualJSONBytes+1) {
		text := strings.Repeat("x", size)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(text))
		request.ContentLength = -1
		call := &jsonCall{connection: http.NewResponseController(httptest.NewRecorder()), memory: controller.Arrive(caller)}
		err := call.admit(t.Context(), request)
		if body, _ := io.ReadAll(request.Body); err != nil || string(body) != text {
			t.Fatalf("a request of %d bytes came as %d: %v", size, len(body), err)
		}
	}
}
